"""Reports the start, crash recovery or shutdown of a process as the activity `START`."""

from msgspec.structs import replace

from ackctl.agent.instance.activities import ActivityTracker
from ackctl.engines.interface import Engine, ProcessState
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import InstanceState, Observation

MAX_STARTUP_EXIT_COUNT = 3
"""After this many consecutive exits before a first answer, the progress of the next start proves nothing."""
MAX_START_GAP = 10.0
"""Seconds. The engine has no sample between two runs of one start, nor just before its first status."""


def _is_start_pending(observation: Observation, engine: Engine) -> bool:
    return observation.error is None or engine.get_process_state() is ProcessState.RUNNING


def _create_setup_sample(observation: Observation, engine: Engine) -> ActivitySample | None:
    """A new or reused copy's start includes the agent's steps before and after the engine's own."""
    is_new = observation.provisioning_phase in (ProvisioningPhase.RECOVERING, ProvisioningPhase.CATCHING_UP)
    if not (is_new and observation.state is InstanceState.DOWN):
        return None
    return ActivitySample(detail="start") if _is_start_pending(observation, engine) else None


class StartTracker:
    def __init__(self) -> None:
        self._activity_tracker = ActivityTracker()
        self._exit_count = 0
        self.exit_error: str | None = None
        self._last_sample: tuple[ActivitySample, float] | None = None
        """The engine's last sample of the current start, and its time."""

    def record_startup_exit(self, logged_error: str) -> None:
        self._exit_count += 1
        self.exit_error = f"the process exited during startup: {logged_error}"

    def annotate_observation(self, observation: Observation, engine: Engine, now: float) -> Observation:
        if observation.state is InstanceState.RUNNING:
            self._exit_count, self.exit_error = 0, None
        sample = self._read_sample(observation.state, engine)
        if observation.state is not InstanceState.DOWN or self.exit_error or (sample and sample.error):
            self._last_sample = None
        elif sample:
            self._last_sample = sample, now
        sample = (
            sample
            or _create_setup_sample(observation, engine)
            or self._repeat_sample(observation, engine, now)
        )
        activities = self._activity_tracker.add_samples({ActivityKind.START: sample} if sample else {}, now)
        if sample is None:
            return observation
        # The agent's failure to connect to such a process is no error.
        return replace(observation, activities=activities, error=sample.error or self.exit_error)

    def _repeat_sample(self, observation: Observation, engine: Engine, now: float) -> ActivitySample | None:
        """A failover that awaits this copy would take one report without an activity for a failed start."""
        if self._last_sample is None or not _is_start_pending(observation, engine):
            return None
        sample, sampled_at = self._last_sample
        return sample if now - sampled_at < MAX_START_GAP else None

    def _read_sample(self, state: InstanceState, engine: Engine) -> ActivitySample | None:
        if state is InstanceState.DOWN:
            has_failed = self._exit_count >= MAX_STARTUP_EXIT_COUNT
            return ActivitySample(error=self.exit_error) if has_failed else engine.read_start_sample()
        if state is InstanceState.UNRESPONSIVE and engine.get_process_state() is ProcessState.SHUTTING_DOWN:
            return engine.read_start_sample()
        return None
