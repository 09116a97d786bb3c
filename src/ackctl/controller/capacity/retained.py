"""Describes retained copies for `status` and `plan`."""

from ackctl.api.types import RetainedCopyStatus
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.capacity.status import create_instance_disk_status
from ackctl.protocol.resources import get_retention_deadline
from ackctl.protocol.reuse import ReuseIsFaster, assess_copy, list_retained_copies, may_reuse_win
from ackctl.protocol.view import ClusterView


def create_retained_statuses(view: ClusterView, resources: FleetResources) -> tuple[RetainedCopyStatus, ...]:
    statuses = []
    for copy in list_retained_copies(view):
        reason, disk = assess_copy(view, copy, resources), create_instance_disk_status(resources, copy)
        expires_at = get_retention_deadline(view.record, copy.stopped_at, view.now, resources)
        status = RetainedCopyStatus(
            instance=copy.name,
            host=copy.placement.host,
            size=disk.total_size if disk else None,
            remaining_seconds=max(0, round(expires_at - view.now)),
            holds_log=may_reuse_win(view, copy),
            is_reusable=isinstance(reason, ReuseIsFaster),
            reason=reason.describe(),
            reason_code=reason.code,
        )
        statuses.append(status)
    return tuple(statuses)
