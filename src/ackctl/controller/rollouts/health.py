"""The conditions of a changed cluster that halt its rollout. No I/O."""

from collections.abc import Iterable, Mapping

from ackctl.api.types import ClusterStatus, Event
from ackctl.config.units import format_duration
from ackctl.controller.rollouts.state import Halt, HaltCode, Rollout

LATENCY_FACTOR = 2.0
MIN_LATENCY_BOUND_SHARE = 0.02
"""Of `commit_timeout`. A wait of a millisecond doubles with the time of day, or with a higher K."""
TOLERATED_DURATIONS: dict[HaltCode, float] = {"gate_closed": 10.0, "blocked": 5.0, "latency_exceeded": 10.0}
"""A switchover closes the gate, and a restart of an agent blocks a cluster, for less than this."""
OUTAGE_EVENT_KINDS = frozenset({"gate_closed", "start_failover"})
"""No planned step causes these, and a poll of the status can miss the outage."""


def find_problem(rollout: Rollout, status: ClusterStatus) -> Halt | None:
    name = status.name
    if status.state == "blocked":
        return Halt("blocked", name, f"{name} is blocked: {status.reason}")
    if status.is_gate_open is False:
        return Halt("gate_closed", name, f"{name} refuses writes: {status.reason}")
    bound = rollout.max_latency or max(
        LATENCY_FACTOR * (rollout.entries[name].baseline_latency or 0.0),
        MIN_LATENCY_BOUND_SHARE * status.spec.commit_timeout,
    )
    if status.commit_latency and status.commit_latency > bound:
        latency = format_duration(status.commit_latency)
        detail = f"{name} has commit_latency={latency}, above its bound of {format_duration(bound)}"
        return Halt("latency_exceeded", name, detail)
    return None


def find_halt(
    rollout: Rollout, problems: Mapping[str, Halt], durations: Mapping[str, float], events: Iterable[Event]
) -> Halt | None:
    """`durations` has the seconds for which each cluster in `problems` has been unhealthy."""
    changed_names = set(rollout.list_clusters("changing", "done"))
    for event in events:
        is_new = event.sequence > rollout.event_cursor
        if is_new and event.kind in OUTAGE_EVENT_KINDS and event.cluster in changed_names:
            return Halt("gate_closed", event.cluster, f"{event.cluster} refused writes: {event.message}")
    return next(
        (halt for name, halt in problems.items() if durations[name] >= TOLERATED_DURATIONS[halt.code]), None
    )
