"""A deletion and a release wait until the log archive has the acknowledged transactions."""

from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.reasons import Blocked, Reason, Wait
from ackctl.protocol.view import ClusterView

POLL_INTERVAL = 1.0
"""`Observation.archive` is a statistic, whose change does not start the planner."""


class AwaitingArchive(Reason, frozen=True):
    message_template = "waiting until {instance} has archived the last acknowledged transactions"
    instance: str


class ArchiveIncomplete(Reason, frozen=True):
    message_template = "the log archive can lack acknowledged transactions, so the data is kept: {cause}"
    action_template = (
        "{remedy}; to proceed without those transactions, run `ackctl cancel {cluster}`, "
        "apply the fleet file without the cluster's `backup` table, and repeat the command"
    )
    cluster: str
    cause: str
    remedy: str


def check_archive_for_deletion(view: ClusterView) -> Wait | Blocked | None:
    """Every observed instance has stopped. Without any, all hosts are retired and no data is left to keep."""
    record, primary = view.record, view.primary
    if not (primary and record.spec.backup and primary.configuration.backup and record.established_ack_count):
        return None
    if not any(item.has_data and item.name in view.observations for item in view.instances):
        return None
    observation = view.get_current_observation(primary)
    if observation and observation.archive and observation.archive.is_complete is not None:
        is_complete = observation.archive.is_complete
        return None if is_complete else _explain_wait(view, primary.name, observation.archive)
    host = primary.placement.host
    remedy = f"run `ackctl cancel {record.name}`, and repeat the deletion once the cluster accepts writes"
    if observation:
        cause = "has stopped without a known last acknowledged commit"
    elif record.decommission and host in record.decommission.retired_hosts:
        cause = f"is on the retired host {host}, so a replica must become the primary and archive its log"
    else:
        cause, remedy = "is unreachable", f"start the agent on {host}, or {remedy}"
    return Blocked(ArchiveIncomplete(record.name, f"the primary {primary.name} {cause}", remedy))


def check_archive_for_release(view: ClusterView) -> Wait | Blocked | None:
    """Commits after the command stay in the logs of the released servers."""
    if not (view.record.spec.backup and (observation := view.primary_observation)):
        return None
    archive = observation.archive or ArchiveStatus()
    return None if archive.is_complete else _explain_wait(view, observation.instance, archive)


def _explain_wait(view: ClusterView, instance: str, archive: ArchiveStatus) -> Wait | Blocked:
    deadline = view.now + POLL_INTERVAL
    if archive.error:
        return Blocked(ArchiveIncomplete(view.record.name, archive.error, "correct that error"), deadline)
    return Wait(AwaitingArchive(instance), deadline)
