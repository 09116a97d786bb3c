"""The part of the log that a change takes out of a cluster. The log of a new instance starts at its clone."""

from collections.abc import Iterable

from ackctl.config.units import format_duration
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.capacity.status import create_instance_disk_status
from ackctl.protocol.archive import MAX_ARCHIVE_AGE, format_time
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.view import ClusterView

MAX_GTID_TEXT_LENGTH = 200


def describe_lost_history(view: ClusterView, final: ClusterRecord, resources: FleetResources) -> str | None:
    """Return a warning if only members of `view` that `final` lacks have some transactions in their logs."""
    observations = {
        member.name: observation
        for member in view.instances
        if not member.is_defective and (observation := view.get_live_observation(member))
    }
    remaining_names = {
        name for name in observations if name in final.instances and not final.instances[name].is_removed
    }
    lost_sets = {}
    for name in sorted(observations.keys() - remaining_names):
        lost_set = observations[name].applied_set - observations[name].purged_set
        for remaining_name in remaining_names:
            # A remaining member logs whatever it has yet to apply.
            lost_set &= observations[remaining_name].purged_set
        if lost_set := lost_set - view.record.no_op_set:
            lost_sets[name] = lost_set
    if not lost_sets or final.decommission:
        return None

    def format_age(names: Iterable[str]) -> str:
        instances: Iterable[InstanceRecord] = (view.record.instances[name] for name in names)
        disks = filter(None, (create_instance_disk_status(resources, instance) for instance in instances))
        return format_duration(max((disk.log_seconds for disk in disks), default=0))

    lost_set = EMPTY_GTID_SET
    for item in lost_sets.values():
        lost_set |= item
    gtid_text = str(lost_set)
    if len(gtid_text) > MAX_GTID_TEXT_LENGTH:
        gtid_text = f"{gtid_text[:MAX_GTID_TEXT_LENGTH]}..."
    remainder = (
        f"the remaining logs reach back at least {format_age(remaining_names)}"
        if remaining_names
        else "every remaining log starts at its clone"
    )
    facts = (
        f"{len(lost_set):,} transactions ({gtid_text}) are only in the logs of "
        f"{', '.join(lost_sets)}, which reach back at least {format_age(lost_sets)}; {remainder}"
    )
    archive = view.primary_observation.archive if view.primary_observation else None
    if not final.spec.backup:
        remedy = "first declare backup.url, or copy what a point-in-time restore needs"
    elif not (archive and archive.restorable_since and archive.archived_until) or archive.error:
        remedy = f"first wait until `ackctl backups {final.name}` can restore the present"
    elif archive.archived_until < view.now - MAX_ARCHIVE_AGE:
        remedy = f"first wait for the log archive, which ends at {format_time(archive.archived_until)}"
    else:
        return (
            f"log history leaves the cluster: {facts}; the log archive restores any time since "
            f"{format_time(archive.restorable_since)}, but first let every log reader catch up"
        )
    return f"log history is lost: {facts}; {remedy}, and let every log reader catch up"
