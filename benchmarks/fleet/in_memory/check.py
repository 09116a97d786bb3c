"""Checks a cluster by the state of its engines, not by what the controllers report."""

from collections.abc import Iterator, Sequence

from ackctl.config.spec import ClusterSpec
from ackctl.protocol.configuration import Version
from ackctl.protocol.observation import Observation
from benchmarks.fleet.in_memory.state import EngineState


class VersionMonitor:
    """Follows the observations of one agent, which reports every change of a version."""

    def __init__(self) -> None:
        self._versions: dict[tuple[str, str], Version] = {}

    def find_regression(self, observation: Observation) -> str | None:
        for field in ("accepted_version", "confirmed_version"):
            if (version := getattr(observation, field)) is not None:
                previous = self._versions.get((observation.instance, field), version)
                if version < previous:
                    return f"{field} fell from {tuple(previous)} to {tuple(version)}"
                self._versions[observation.instance, field] = version
        return None


def find_cluster_problems(
    spec: ClusterSpec, members: Sequence[str], states: Sequence[EngineState]
) -> Iterator[str]:
    """`members` are the instances in the cluster's status. No fault is injected, so no primary may change."""
    for state in states:
        if state.version_regression:
            yield f"{state.instance}: {state.version_regression}"
        if state.min_ack_count is not None and state.min_ack_count < spec.ack_floor:
            yield (
                f"{state.instance} was writable at ack_count={state.min_ack_count}, "
                f"below ack_floor={spec.ack_floor}"
            )
    running = [state for state in states if state.incarnation]
    names = sorted(state.instance for state in running)
    if names != sorted(members) or len(names) != spec.replicas + 1:
        yield f"the running instances are {names}; members={sorted(members)}, replicas={spec.replicas}"
    primaries = [state for state in states if state.min_ack_count is not None or not state.is_read_only]
    if len(primaries) != 1:
        yield f"the past and present primaries are {[state.instance for state in primaries]}; expected one"
        return
    (primary,) = primaries
    if not primary.is_writable:
        yield f"the primary {primary.instance} is not writable"
    if primary.ack_count != spec.ack_count:
        yield f"{primary.instance} has ack_count={primary.ack_count}; expected {spec.ack_count}"
    ackers = {state.instance for state in running if state.is_acking and state.is_connected_to(primary)}
    replicas = set(names) - {primary.instance}
    if not ackers == replicas == primary.allowed_replicas:
        yield (
            f"ackers={sorted(ackers)} and allowed_replicas={sorted(primary.allowed_replicas)}; "
            f"expected {sorted(replicas)}"
        )
