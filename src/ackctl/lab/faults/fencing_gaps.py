"""Finds the intervals in which faults left nothing able to close a deposed primary's gate."""

from collections.abc import Iterator, Sequence

from ackctl.lab.checker.evidence import FencingGap
from ackctl.lab.faults.base import ActiveFault
from ackctl.lab.faults.process import Kill, Pause, Terminate

AGENT_START_DURATION = 5.0


def find_fencing_gaps(faults: Sequence[ActiveFault]) -> Iterator[FencingGap]:
    """An agent did not run, while a pause or a second fault may have kept a successor from its database."""
    for outage in faults:
        if not isinstance(outage.fault, Kill | Pause | Terminate):
            continue
        start, end = outage.injected_at, outage.healed_at + AGENT_START_DURATION
        is_host_paused = isinstance(outage.fault, Pause) and outage.targets.instances
        if is_host_paused or any(
            other is not outage and other.injected_at < end and other.healed_at > start for other in faults
        ):
            yield from (
                FencingGap(node.host, start, end) for node in outage.targets.nodes if node.kind == "agent"
            )
