"""Schedule base backups, and report a restore. A backup yields to all other work, and is never a wait."""

from msgspec.structs import replace

from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.backup import UNUSABLE_BACKUP_PREFIX, BackupOrder, BackupReport
from ackctl.protocol.eligibility import may_donate
from ackctl.protocol.instance.activity import ActivityKind
from ackctl.protocol.planner.decisions import Decisions, Timer
from ackctl.protocol.reasons import Blocked, Reason, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.steps.backup import (
    CompleteBackup,
    FailBackup,
    InterruptBackup,
    StartBackup,
    UpdateBackup,
)
from ackctl.protocol.view import ClusterView

MAX_RETRY_DELAY = 600.0
FAILURES_PER_REPLICA = 2
MANIFEST_DELAY = 600.0


class Restoring(Reason, frozen=True):
    message_template = "restoring backup {backup_id} of {source} on {instance}: {detail}"
    backup_id: str
    source: str
    instance: str
    detail: str


class RestoreFailed(Reason, frozen=True):
    message_template = "the restore of backup {backup_id} failed: {error}"
    action_template = "run `ackctl delete {cluster}`; then correct the cause, or restore to an earlier time"
    cluster: str
    backup_id: str
    error: str


def plan_backup(view: ClusterView) -> Decisions:
    running = [(item, order) for item in view.instances if (order := item.configuration.backup_order)]
    for instance, order in running:
        yield from _supervise_backup(view, instance, order)
    record, schedule = view.record, view.record.backup_schedule
    if running or not record.spec.backup or not record.established_ack_count:
        return
    if not (schedule.is_requested or _has_archive_begun(view)):
        return
    start_at, cause = get_next_start(view)
    if schedule.failure_count:
        start_at = max(
            start_at, schedule.failed_at + min(2.0 ** min(schedule.failure_count, 16), MAX_RETRY_DELAY)
        )
    if view.now < start_at:
        yield Timer(start_at)
    elif replica := _choose_replica(view):
        yield StartBackup(replica.name, record.spec.backup.url, cause)


def _get_archive_status(view: ClusterView) -> ArchiveStatus | None:
    return view.primary_observation.archive if view.primary_observation else None


def _has_archive_begun(view: ClusterView) -> bool:
    """The archive cannot continue a backup that precedes its first segment."""
    archive = _get_archive_status(view)
    return archive is not None and bool(
        archive.archived_set or archive.error or view.record.backup_schedule.last
    )


def get_next_start(view: ClusterView) -> tuple[float, str]:
    """Return when a backup is due, and why."""
    spec, schedule, archive = view.record.spec.backup, view.record.backup_schedule, _get_archive_status(view)
    assert spec
    if schedule.unfinished:
        return 0.0, "the last backup is unfinished"
    if schedule.is_requested:
        return 0.0, "an operator has requested it"
    if schedule.last is None or schedule.last.url != spec.url:
        return 0.0, "no backup is known at backup.url"
    # An agent with another `last_backup_id` has not read the last manifest yet, or has found it unusable.
    is_current = archive and (
        archive.last_backup_id == schedule.last.backup_id
        or view.now >= schedule.last.finished_at + MANIFEST_DELAY
    )
    if archive and archive.needs_backup and is_current:
        return 0.0, "the log archive continues no backup"
    return schedule.last.started_at + spec.interval, "backup.interval has passed"


def get_backup_report(view: ClusterView, instance: InstanceRecord) -> BackupReport | None:
    """Return the report about the current order of `instance`."""
    order, observation = instance.configuration.backup_order, view.observations.get(instance.name)
    report = observation.backup if observation else None
    is_current = order and report and (report.backup_id, report.attempt) == (order.backup_id, order.attempt)
    return report if is_current else None


def _supervise_backup(view: ClusterView, instance: InstanceRecord, order: BackupOrder) -> Decisions:
    record, report = view.record, get_backup_report(view, instance)
    schedule = record.backup_schedule
    if not schedule.unfinished or (schedule.unfinished.backup_id, schedule.attempt) != (
        order.backup_id,
        order.attempt,
    ):
        yield InterruptBackup(instance.name, "the store has lost its state")
    elif report and report.is_complete:
        yield CompleteBackup(instance.name, report)
    elif not record.spec.backup or record.spec.backup.url != order.url:
        yield InterruptBackup(instance.name, "backup.url has changed")
    elif order.term != record.term:
        yield InterruptBackup(instance.name, "the primary has changed")
    elif cause := _find_obstacle(view, instance):
        yield InterruptBackup(instance.name, cause)
    elif report and report.error:
        yield FailBackup(instance.name, report.error)
    elif order.spec != record.spec:
        yield UpdateBackup(instance.name, replace(order, spec=record.spec))


def _find_obstacle(view: ClusterView, replica: InstanceRecord) -> str | None:
    if replica.name in view.get_donor_names():
        return "a clone needs it as the donor"
    if (
        replica is view.primary
        or replica.is_leaving
        or replica.is_removed
        or replica.configuration.preparation
    ):
        return "its role changes"
    if replica.defect or replica.rows.suspicions or replica.rows.unproved_since:
        return "its rows may differ from the primary's"
    if not (replica.is_caught_up and replica.is_durable) or view.is_past_grace_period(replica):
        return "it does not follow the primary"
    return None


def _choose_replica(view: ClusterView) -> InstanceRecord | None:
    """Prefer the replica of the last attempt, and then one that commits do not need."""
    record, schedule = view.record, view.record.backup_schedule
    if record.switchover or any(not (item.has_data or item.clone_order) for item in view.replicas):
        return None
    previous_name = schedule.unfinished.instance if schedule.unfinished else None
    avoids_previous = schedule.failure_count > 0 and schedule.failure_count % FAILURES_PER_REPLICA == 0
    return min(
        (
            replica
            for replica in view.replicas
            if not (_find_obstacle(view, replica) or replica.configuration.is_held)
            and may_donate(view, replica, view.now)
        ),
        key=lambda replica: (
            (replica.name == previous_name) == avoids_previous,
            replica.replacement_cause is not None,
            view.is_lagging(replica),
            view.is_acker(replica),
        ),
        default=None,
    )


def explain_restore(view: ClusterView) -> Wait | Blocked | None:
    """For a cluster without a primary. `Blocked` means that another host would fail too."""
    for instance in view.instances:
        if (order := view.record.restore) and (observation := view.observations.get(instance.name)):
            if str(observation.error).startswith(UNUSABLE_BACKUP_PREFIX):
                return Blocked(RestoreFailed(view.record.name, order.plan.backup_id, str(observation.error)))
            if (activity := observation.activities.get(ActivityKind.CLONE)) and activity.detail:
                return Wait(Restoring(order.plan.backup_id, order.cluster, instance.name, activity.detail))
    return None
