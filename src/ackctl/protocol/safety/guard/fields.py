"""Which kind of transition may change which field of a record. A field that is not listed never changes.

Each comment names the rule whose check governs a step's change of the field. "Policy" marks a field that
decides only when a step is tried, so that no value of it can break a promise.
"""

import functools
from collections.abc import Callable
from enum import Flag, auto
from operator import attrgetter

from msgspec import Struct

from ackctl.protocol.configuration import Configuration, PrimaryRole, ReplicaRole
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.safety.guard.errors import UnsafeTransitionError
from ackctl.protocol.safety.invariant import Durability


class TransitionKind(Flag):
    STEP = auto()
    COMMAND = auto()
    SUSPENSION = auto()
    ORPHAN = auto()
    REBUILD = auto()
    """It replaces `instances` and `durability` whole, so only the fields of `ClusterRecord` list it."""


STEP, COMMAND, SUSPENSION, ORPHAN, REBUILD = TransitionKind
IMMUTABLE = TransitionKind(0)

PERMITTED_KINDS: dict[type[Struct], dict[str, TransitionKind]] = {
    ClusterRecord: {
        "name": IMMUTABLE,
        "spec": COMMAND | REBUILD,
        "previous_spec": COMMAND | REBUILD,
        "generation": COMMAND | REBUILD,
        "completed_generation": STEP,  # Intent
        "is_paused": COMMAND | REBUILD,
        "cluster_secret": REBUILD,
        "account_secrets": STEP | COMMAND | REBUILD,  # Policy
        "version": STEP | REBUILD,  # Rule 1
        "last_instance_number": STEP | REBUILD,  # Rule 3
        "provisioning_failure_count": STEP,  # Policy
        "clone_timing": STEP,  # Policy
        "instances": STEP | COMMAND | REBUILD,  # Rules 3 and 10
        "primary": STEP | REBUILD,  # Rules 9 and 11
        "term": STEP | REBUILD,  # Rule R1
        "earlier_terms": REBUILD,
        "forced_epoch": STEP | REBUILD,  # Rule R1
        "given_up_hosts": REBUILD,
        "promoted_at": STEP,  # Policy
        "ack_count": STEP | REBUILD,  # Rules 6, 7 and 12
        "established_ack_count": STEP | COMMAND | REBUILD,  # Rule 6
        "durability": STEP | REBUILD,
        "no_op_set": STEP | REBUILD,  # Rule 2
        "failover_marks": STEP | REBUILD,  # Rule 21
        "resumed_reader_count": COMMAND,
        "barrier_requested_at": STEP | REBUILD,  # Policy
        "barrier_generation": STEP,  # Policy
        "failover": STEP | COMMAND | REBUILD,  # Intent
        "switchover": STEP | COMMAND | REBUILD,  # Policy
        "slow_disk_switchover_at": STEP,  # Policy
        "primary_return_at": STEP,  # Policy
        "primary_return_count": STEP,  # Policy
        "holds": STEP | COMMAND | REBUILD,  # Policy
        "waits_skipped_at": COMMAND,
        "throttle": STEP | COMMAND,  # Policy
        "rebalance": COMMAND,
        "primary_drain_generation": COMMAND,
        "restart": STEP | COMMAND | REBUILD,  # Policy
        "decommission": STEP | COMMAND | REBUILD,  # Rules 17 and 18
        "mode": COMMAND | SUSPENSION | REBUILD,
        "abandoned_cluster_ids": REBUILD,
        "orphans": COMMAND | ORPHAN | REBUILD,
        "is_imported": REBUILD,
        "verification": STEP | COMMAND,  # Policy
        "backups": STEP | COMMAND,  # Policy
        "restore": REBUILD,
        "verification_error": STEP,  # Policy
        "verification_due_at": STEP,  # Policy
        "is_verification_waived": STEP | COMMAND,  # Rule 20
    },
    Durability: {
        "ack_set": STEP,  # Rules 4 and 5
        "min_ack_count": STEP,  # Rules 6 and 7
        "checkpoint": STEP,  # Rules 5 and 9
        "retiring": STEP,  # Rule 5
        "passed_barrier": STEP,  # Rules 2 and 5
        "is_exposed": STEP,  # Rules 5 and 9
        "degradation": STEP,  # Rule 7
        "unacknowledged_set": STEP,  # Rule 9
    },
    InstanceRecord: {
        "placement": IMMUTABLE,
        "configuration": STEP,
        "is_repair": IMMUTABLE,
        "added_generation": STEP,  # Policy
        "has_data": STEP,  # Rule 10
        "peer_address": STEP,  # Policy
        "failed_donors": STEP,  # Policy
        "partial_copy": STEP,  # Policy
        "cloned_from": STEP,  # Policy
        "clone_failed_at": STEP,  # Policy
        "clone_error": STEP,  # Policy
        "clone_started_at": STEP,  # Policy
        "may_have_unknown_clone": STEP,  # Rule 9
        "clone_base_set": STEP,  # Policy
        "clone_stalled_since": STEP,  # Policy
        "needs_settings_check": STEP,  # Policy
        "is_caught_up": STEP,  # Rule 3
        "has_caught_up_unsynced": STEP,  # Policy
        "is_timing_recorded": STEP,  # Policy
        "is_unsynced": STEP,  # Rule 14
        "has_followed_primary": STEP,  # Rule 19
        "failover_checkpoint": STEP,  # Rule 19
        "gtid_difference": STEP,  # Rule 19
        "required_barrier": STEP,  # Rule 2
        "unhealthy_since": STEP,  # Policy
        "restart_times": STEP,  # Policy
        "ack_failure_count": STEP,  # Policy
        "ack_failed_at": STEP,  # Policy
        "acking_started_at": STEP,  # Policy
        "isolation_count": STEP,  # Policy
        "request": STEP | COMMAND,  # Intent
        "detected_cause": STEP,  # Policy
        "defect": STEP,  # Rule 9
        "rows": STEP,  # Rule 20
        "is_difference_accepted": STEP | COMMAND,  # Rule 20
        "is_leaving": STEP,  # Rule 20
        "stopped_at": STEP,  # Policy
        "retained_set": STEP,  # Policy
        "reuse": STEP,  # Policy
        "pending_fence": STEP,  # Rule 13
        "lost_set": STEP,  # Rule 15
        "has_unread_log": STEP,  # Rule 15
        "is_loss_accepted": COMMAND,
        "lacks_shutdown_guard": STEP,  # Rule 9
        "notice_sequence": STEP,  # Policy
    },
    Configuration: {
        "cluster": IMMUTABLE,
        "instance": IMMUTABLE,
        "instance_id": IMMUTABLE,
        "version": STEP,  # Rule 1
        "engine_settings": STEP,  # Policy
        "stores_password": IMMUTABLE,
        "account_secrets": STEP,  # Policy
        "cluster_secret": IMMUTABLE,
        "lifecycle": STEP,  # Rule 10
        "is_reusable": STEP,  # Policy
        "provisioning": STEP,  # Rule 10
        "clones_abandoned_at": STEP,  # Policy
        "incarnation": STEP,  # Rule 3
        "role": STEP,  # Rule 9
        "errant_set": STEP,  # Rule 9
        "tail_order": STEP,  # Rule 15
        "preparation": STEP,  # Policy
        "withholds_key_rotation": STEP,  # Policy
        "backup": STEP,  # Policy
        "backup_order": STEP,  # Policy
        "is_held": STEP,  # Policy
        "is_hold_strict": STEP,  # Policy
        "pacing_override": STEP,  # Policy
        "restarted_incarnation": STEP,  # Rule 16
        "disposition": STEP,  # Rule 17
        "verification": STEP,  # Rule 20
        "table_scan_number": STEP,  # Rule 20
        "manifest": IMMUTABLE,
    },
    PrimaryRole: {
        "ack_count": STEP,  # Rule 7
        "commit_timeout": STEP,  # Policy
        "max_failover_lag": STEP,  # Policy
        "unpromotable_replicas": STEP,  # Policy
        "write_mode": STEP,  # Rule 12
        "allowed_replicas": STEP,  # Rule 8
        "retains_logs": STEP,  # Policy
        "is_donor": STEP,  # Policy
        "predecessor": STEP,  # Rule 13
        "no_op_set": STEP,  # Rule 2
        "abandoned_set": STEP,  # Rule 9
        "passed_barrier": STEP,  # Rule 2
    },
    ReplicaRole: {
        "source": STEP,  # Rule 8
        "acking": STEP,  # Rule 4
        "serving": STEP,  # Rule 3
        "draining": STEP,  # Policy
        "max_lag": STEP,  # Policy
        "skips_fsync": STEP,  # Rule 14
    },
}


def check_changed_fields(before: ClusterRecord, after: ClusterRecord, kind: TransitionKind) -> None:
    """Compare the records and the instances that both list."""
    check_struct_fields(before.name, before, after, kind)
    check_struct_fields(before.name, before.durability, after.durability, kind)
    for name, old in before.instances.items():
        if (new := after.instances.get(name, old)) is not old:
            check_struct_fields(name, old, new, kind)
            check_struct_fields(name, old.configuration, new.configuration, kind)
            check_struct_fields(name, old.configuration.role, new.configuration.role, kind)


def check_struct_fields(owner: str, old: Struct, new: Struct, kind: TransitionKind) -> None:
    if old is new or type(old) is not type(new):
        return
    names, get_values = _get_protected_fields(old.__class__, kind)
    if get_values(old) != get_values(new):
        # The values are left out, because some hold the cluster's secret.
        changed_names = ", ".join(name for name in names if getattr(old, name) != getattr(new, name))
        raise UnsafeTransitionError(f"a transition of kind={kind.name} changes {changed_names} of {owner}")


@functools.cache
def _get_protected_fields(
    struct_type: type[Struct], kind: TransitionKind
) -> tuple[list[str], Callable[[Struct], object]]:
    permitted_kinds = PERMITTED_KINDS[struct_type]
    names = [
        name for name in struct_type.__struct_fields__ if kind not in permitted_kinds.get(name, IMMUTABLE)
    ]
    return names, attrgetter(*names) if names else lambda _: None
