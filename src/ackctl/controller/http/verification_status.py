"""Conversion of what a record knows about rows to the API's status types."""

from ackctl.api.types import ComparisonStatus, VerificationStatus
from ackctl.protocol.observation import Observation
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.verification import VerificationProgress


def create_verification_status(record: ClusterRecord) -> VerificationStatus | None:
    if (verification := record.verification) is None:
        return None
    return VerificationStatus(
        requested_at=verification.requested_at,
        finished_at=verification.finished_at,
        tables=tuple(sorted(verification.tables)),
        differences=verification.differences,
        error=verification.error,
    )


def get_verification_time(record: ClusterRecord) -> float | None:
    """Return the oldest `verified_at` of the replicas that have data, or None if one has none."""
    times = [
        instance.rows.verified_at or 0.0
        for instance in record.instances.values()
        if instance.has_data and not (instance.is_removed or instance is record.primary_instance)
    ]
    return min(times, default=None) or None


def create_comparison_status(instance: InstanceRecord, observation: Observation) -> ComparisonStatus | None:
    order, comparison = instance.configuration.verification, instance.rows.comparison
    if not order or comparison is None:
        return None
    is_reported = observation.verification is not None and observation.verification.number == order.number
    progress = (observation.verification_progress if is_reported else None) or VerificationProgress()
    remaining_bytes = max(0, progress.total_bytes - progress.compared_bytes)
    return ComparisonStatus(
        reference=order.reference.instance,
        cause=comparison.check.cause,
        tables=order.tables,
        compared_bytes=progress.compared_bytes,
        total_bytes=progress.total_bytes,
        rate=progress.rate,
        remaining_seconds=remaining_bytes / progress.rate if progress.rate and not progress.blocker else None,
        blocker=progress.blocker,
    )
