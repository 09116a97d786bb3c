"""Which transactions the members of a cluster may still need from each other's logs.

Any member can become the source of any other, so the answer holds for the log of each of them. No safety
rule depends on it: a purge can cost a clone, but never a transaction.
"""

import functools
import math
import operator

from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.disk import InstanceDisk
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.log.purge import LogHold
from ackctl.protocol.log.replication import get_applied_position
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.reuse import list_retained_copies, may_reuse_win
from ackctl.protocol.view import ClusterView

ARCHIVE_HOLD_DURATION = 20.0
"""It covers one segment and its report. A hung bucket delays a deletion no longer."""


def _needs_log(view: ClusterView, instance: InstanceRecord) -> bool:
    """The hold of an unhealthy instance ends after `replace_after`, also if no host can replace it."""
    may_have_copy = instance.has_data or instance.clone_order or view.may_have_usable_clone(instance)
    if instance.is_leaving or instance.is_defective or not may_have_copy:
        return False
    # The position of a failed applier never advances. An acker needs the log to ack again after a restart.
    if view.has_lost_applier(instance) and not view.is_acker(instance):
        return False
    if view.primary_observation and instance.name in view.primary_observation.connected_replicas:
        return True
    if instance.clone_order and not instance.replacement_cause:
        return True  # The planner waits longer than `replace_after` for a clone's recipient.
    since = instance.unhealthy_since
    return since is None or view.now < since + view.record.spec.replace_after


def _get_position(view: ClusterView, instance: InstanceRecord) -> GtidSet | None:
    """Return transactions that the instance has applied, or will have when it first starts."""
    if observation := view.get_live_observation(instance):
        return get_applied_position(observation)
    return instance.retained_set if instance.has_data else instance.clone_base_set


def get_purgeable_set(view: ClusterView) -> GtidSet | None:
    """Return what all members, reusable copies and the archive have, or None while a position is unknown.

    A restart can lose received transactions, so only applied ones count.
    """
    positions = [
        copy.retained_set
        for copy in list_retained_copies(view)
        if copy.retained_set is not None and may_reuse_win(view, copy)
    ]
    for instance in view.instances:
        position = _get_position(view, instance)
        if _needs_log(view, instance):
            if position is None:
                return None
            positions.append(position)
        elif position is not None and instance.is_leaving and not instance.is_defective:
            # It is about to become a retained copy, and agents keep the last hold.
            positions.append(position)
    if view.record.spec.backup:
        # After a failover, any member's log can be the only one with what is not archived.
        archive = view.primary_observation.archive if view.primary_observation else None
        if archive is None or archive.archived_set is None:
            return None
        positions.append(archive.archived_set)
    return functools.reduce(operator.and_, positions) if positions else None


def get_archive_deadline(view: ClusterView, copy: InstanceRecord) -> float:
    """Return until when the stopped `copy` stays, because the primary's log lacks what is not archived."""
    observation = view.primary_observation
    if not view.record.spec.backup or copy.stopped_at is None or observation is None:
        return -math.inf
    archive = observation.archive or ArchiveStatus()
    is_needed = not archive.error and not observation.purged_set <= (archive.archived_set or GtidSet())
    return copy.stopped_at + ARCHIVE_HOLD_DURATION if is_needed else -math.inf


def create_log_hold(view: ClusterView, instance: InstanceRecord, usage: InstanceDisk) -> LogHold | None:
    """Return the answer to an instance that awaits a newer hold or has another size limit."""
    max_size = view.record.spec.get_max_log_size()
    is_outdated = usage.max_log_size != max_size
    if not (is_outdated or usage.awaits_log_hold) or view.get_live_observation(instance) is None:
        return None
    purgeable_set = get_purgeable_set(view) if usage.awaits_log_hold else None
    is_needed = is_outdated or purgeable_set is not None
    return LogHold(instance.name, max_size, purgeable_set, view.record.version) if is_needed else None
