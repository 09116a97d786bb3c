"""The phases in which an instance obtains its data. The agent stores the phase before it acts on it."""

from enum import StrEnum

from msgspec import Struct


class ProvisioningPhase(StrEnum):
    EMPTY = "empty"
    INITIALIZING = "initializing"
    """The files of an earlier attempt are deleted, and the data directory is created."""
    COPYING = "copying"
    RECOVERING = "recovering"
    """The copy is complete, and no process has answered from it yet."""
    CATCHING_UP = "catching_up"
    READY = "ready"
    """The instance has served clients, as a replica or as the primary."""
    FAILED = "failed"
    """The attempt cannot continue. Its files stay until the planner withdraws or supersedes the order."""


class ProvisioningEvent(StrEnum):
    INITIALIZED = "initialized"
    COPY_COMPLETED = "copy_completed"
    PROCESS_ANSWERED = "process_answered"
    SERVICE_STARTED = "service_started"
    ORDER_WITHDRAWN = "order_withdrawn"
    COPY_REUSED = "copy_reused"


class AttemptOrdered(Struct, frozen=True):
    attempt: int


class AttemptFailed(Struct, frozen=True):
    error: str


class ProvisioningState(Struct, frozen=True, omit_defaults=True):
    phase: ProvisioningPhase = ProvisioningPhase.EMPTY
    attempt: int | None = None
    """The last `CloneOrder.attempt`, 0 for a bootstrap, or None if the agent has never created files."""
    error: str | None = None

    @property
    def has_had_data(self) -> bool:
        """No transition leads out of these phases, so nothing overwrites a complete copy."""
        return self.phase in (
            ProvisioningPhase.RECOVERING,
            ProvisioningPhase.CATCHING_UP,
            ProvisioningPhase.READY,
        )


Event = ProvisioningEvent | AttemptOrdered | AttemptFailed

_TRANSITIONS = {
    # The agent's state was lost, but the copy was not.
    (ProvisioningPhase.EMPTY, ProvisioningEvent.COPY_COMPLETED): ProvisioningPhase.RECOVERING,
    (ProvisioningPhase.INITIALIZING, ProvisioningEvent.INITIALIZED): ProvisioningPhase.COPYING,
    (ProvisioningPhase.INITIALIZING, ProvisioningEvent.COPY_COMPLETED): ProvisioningPhase.RECOVERING,
    (ProvisioningPhase.INITIALIZING, ProvisioningEvent.ORDER_WITHDRAWN): ProvisioningPhase.EMPTY,
    (ProvisioningPhase.COPYING, ProvisioningEvent.COPY_COMPLETED): ProvisioningPhase.RECOVERING,
    (ProvisioningPhase.COPYING, ProvisioningEvent.ORDER_WITHDRAWN): ProvisioningPhase.EMPTY,
    (ProvisioningPhase.FAILED, ProvisioningEvent.ORDER_WITHDRAWN): ProvisioningPhase.EMPTY,
    (ProvisioningPhase.RECOVERING, ProvisioningEvent.PROCESS_ANSWERED): ProvisioningPhase.CATCHING_UP,
    (ProvisioningPhase.CATCHING_UP, ProvisioningEvent.SERVICE_STARTED): ProvisioningPhase.READY,
    (ProvisioningPhase.READY, ProvisioningEvent.COPY_REUSED): ProvisioningPhase.CATCHING_UP,
}


def advance_provisioning(state: ProvisioningState, event: Event) -> ProvisioningState:
    """Return `state` itself for an event that does not apply to its phase."""
    if isinstance(event, AttemptOrdered):
        return (
            state if state.has_had_data else ProvisioningState(ProvisioningPhase.INITIALIZING, event.attempt)
        )
    if isinstance(event, AttemptFailed):
        is_running = state.phase in (ProvisioningPhase.INITIALIZING, ProvisioningPhase.COPYING)
        return (
            ProvisioningState(ProvisioningPhase.FAILED, state.attempt, event.error) if is_running else state
        )
    phase = _TRANSITIONS.get((state.phase, event))
    return ProvisioningState(phase, state.attempt) if phase else state
