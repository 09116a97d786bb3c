"""Finds the intervals in which faults left nothing able to close a deposed primary's gate."""

from collections.abc import Iterator, Sequence

from ackctl.lab.checker.evidence import FencingGap
from ackctl.lab.faults.base import ActiveFault
from ackctl.lab.faults.network import NetworkFault
from ackctl.lab.faults.process import Kill, Pause, Terminate

AGENT_START_DURATION = 5.0


def _can_isolate_database(active: ActiveFault, agent_name: str) -> bool:
    if isinstance(active.fault, NetworkFault):
        return agent_name in active.targets.node_names | active.targets.peer_names
    return isinstance(active.fault, Pause) and any(
        instance.host == agent_name for instance in active.targets.instances
    )


def find_fencing_gaps(faults: Sequence[ActiveFault]) -> Iterator[FencingGap]:
    """An agent did not run, while a database on its host was paused or the host had a network fault."""
    for outage in faults:
        if not isinstance(outage.fault, Kill | Pause | Terminate):
            continue
        start, end = outage.injected_at, outage.healed_at + AGENT_START_DURATION
        yield from (
            FencingGap(node.host, max(start, other.injected_at), end)
            for other in faults
            if other.injected_at < end and other.healed_at > start
            for node in outage.targets.nodes
            if node.kind == "agent" and _can_isolate_database(other, node.name)
        )
