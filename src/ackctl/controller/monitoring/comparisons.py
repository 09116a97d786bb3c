"""How long a comparison of rows takes."""

from collections.abc import Mapping

from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord

ASSUMED_COMPARISON_RATE = 200 * 1000**2
"""Bytes per second, while no comparison of the cluster reports its rate."""


def estimate_comparison(
    observations: Mapping[str, Observation], record: ClusterRecord, name: str, number: int | None = None
) -> float:
    """Return the seconds until the instance `name` completes the order `number`, or a new one."""
    reports = {key: item.verification_progress for key, item in observations.items()}
    rate = max((progress.rate for progress in reports.values() if progress), default=0.0)
    primary = observations.get(record.primary.instance) if record.primary else None
    remaining_size = primary.data_size if primary else 0
    if (progress := reports.get(name)) and progress.total_bytes:
        report = observations[name].verification
        if report and number in (None, report.number):
            remaining_size = max(0, progress.total_bytes - progress.compared_bytes)
    return remaining_size / (rate or ASSUMED_COMPARISON_RATE)
