"""Steps of failovers and switchovers."""

from msgspec import UNSET
from msgspec.structs import replace

from ackctl.protocol import record_updates
from ackctl.protocol.configuration import FENCED_ROLE, Predecessor, PrimaryRole, ReplicaRole, WriteMode
from ackctl.protocol.failover_marks import add_failover_mark
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.tail import CutTail, HoldTail, KeepTail
from ackctl.protocol.record import ClusterRecord, Failover, Switchover
from ackctl.protocol.rows import CheckCause, RowCheck
from ackctl.protocol.safety.invariant import Durability, Member
from ackctl.protocol.steps.base import Step


def _assign_primary_role(record: ClusterRecord, name: str, now: float) -> ClusterRecord:
    """End a failover or switchover. A raise of K that no barrier has confirmed is taken again later.

    That raise may have been in effect, so K stays at a floor that it has reached. It may also not have been,
    so the primary is then read-only until `EnableWrites` (rule 12). So is an unproved copy (rule 20).
    """
    confirmed_ack_count = record.durability.min_ack_count
    ack_count = max(confirmed_ack_count, min(record.ack_count, record.spec.ack_floor))
    is_unproved = record.instances[name].rows.unproved_since is not None
    role = PrimaryRole(
        ack_count=ack_count,
        commit_timeout=record.spec.commit_timeout,
        write_mode=WriteMode.READ_ONLY
        if ack_count > confirmed_ack_count or is_unproved
        else WriteMode.WRITABLE,
        allowed_replicas=frozenset(member.instance for member in record.durability.active_members),
        passed_barrier=record.durability.passed_barrier,
    )
    record = record_updates.configure_instance(record, name, role=role, tail_order=None, verification=UNSET)
    return replace(record, ack_count=ack_count, barrier_requested_at=now, failover=None, switchover=None)


def _find_unfenced_predecessor(record: ClusterRecord, may_primary_serve: bool) -> Predecessor | None:
    """Return the primary if a failover has found no agent to fence it."""
    failover, primary = record.failover, record.primary
    if primary and failover and (record.primary_role or may_primary_serve):
        address = record.instances[primary.instance].peer_address
        may_be_reachable = failover.is_primary_running or failover.is_ordered
        return Predecessor(*primary, address, may_be_reachable) if address else None
    return None


def _order_tail_cut(record: ClusterRecord, checkpoint: GtidSet) -> ClusterRecord:
    """Rule 15. After an accepted data loss, the tail may hold acknowledged writes."""
    failover, primary = record.failover, record.primary
    if primary is None or failover is None or failover.accepts_data_loss:
        return record
    instance = record.instances[primary.instance]
    may_be_committed = record.primary_role is None and instance.configuration.tail_order != HoldTail()
    if may_be_committed or instance.member != primary:
        return record
    order = CutTail.from_checkpoint(primary.incarnation, checkpoint)
    return record_updates.configure_instance(record, primary.instance, tail_order=order)


def _rebase_row_checks(record: ClusterRecord, primary_name: str) -> ClusterRecord:
    """Rule 20: what was open between the new primary and the old one is now open on every replica."""
    rows = record.instances[primary_name].rows
    checks = [replace(check, since=record.version, blocks_promotion=False) for check in rows.checks]
    if rows.difference:
        checks.append(RowCheck(CheckCause.DIFFERENCE, record.version, rows.difference.tables))
    record = record_updates.update_instance(
        record, primary_name, rows=replace(rows, checks=(), difference=None)
    )
    for check in checks:
        record = record_updates.add_row_check(record, check)
    for name, instance in record.instances.items():
        if instance.rows.comparison or instance.rows.matches:
            rows = replace(instance.rows, comparison=None, matches=())
            record = record_updates.update_instance(record, name, rows=rows)
    return replace(record, verification_error=None)


def _keep_former_primary(record: ClusterRecord, former_name: str, name: str) -> ClusterRecord:
    """Rule 20: the new primary `name` may have computed other values than `former_name`."""
    record = record_updates.update_rows(record, name, awaits_table_scan=False, recomputed_tables=None)
    record = record_updates.update_rows(record, former_name, awaits_table_scan=True)
    return record_updates.request_table_scan(record)


class StartFailover(Step, frozen=True):
    cause: str
    is_primary_running: bool = False
    is_host_lost: bool = False
    """The primary's agent is unreachable too. A rollout reads this from the event."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        failover = Failover(started_at=now, cause=self.cause, is_primary_running=self.is_primary_running)
        return replace(record, failover=failover)

    def describe(self) -> str:
        return f"failover starts: {self.cause}"


class ReplaceIsolatedPrimary(Step, frozen=True):
    """Start a failover from a healthy primary from which too few replicas can replicate."""

    instance: str
    target: str
    replicas: tuple[str, ...]

    @property
    def kind(self) -> str:
        return "start_failover"

    @property
    def cause(self) -> str:
        return f"writes are refused, and {', '.join(self.replicas)} cannot replicate from {self.instance}"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        count = record.instances[self.instance].isolation_count + 1
        record = record_updates.update_instance(record, self.instance, isolation_count=count)
        return replace(record, failover=Failover(started_at=now, cause=self.cause, target=self.target))

    def describe(self) -> str:
        return StartFailover(self.cause).describe()


class ReplaceUnprovedPrimary(ReplaceIsolatedPrimary, frozen=True):
    """Start a failover to a proved replica that has applied the whole log of a read-only primary."""

    @property
    def cause(self) -> str:
        return f"{self.instance} is unproved, and the proved {self.target} has applied all that it holds"


class FenceInstance(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.fence_instance(record, self.instance)

    def describe(self) -> str:
        return f"fence {self.instance}"


class FenceIsolatedPrimary(FenceInstance, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = super().apply(record, now)
        return record_updates.configure_instance(record, self.instance, tail_order=HoldTail())

    def describe(self) -> str:
        return f"fence {self.instance} without committing the transactions that no replica holds"


class RecoverPrimary(Step, frozen=True):
    instance: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_instance(record, self.instance, tail_order=KeepTail())

    def describe(self) -> str:
        return f"the failover needs {self.instance}, so it recovers with its unacknowledged transactions"


class AbortFailover(Step, frozen=True):
    """Continue with the same primary incarnation and the same `ack_set`."""

    instance: str
    cause: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        for name, instance in record.instances.items():
            if instance.member in record.durability.active_members:
                record = record_updates.update_instance(record, name, unhealthy_since=None)
            elif name != self.instance:
                record = record_updates.detach_instance(record, name, now)
        return _assign_primary_role(record, self.instance, now)

    def describe(self) -> str:
        return f"failover ends and {self.instance} stays primary: {self.cause}"


class Promote(Step, frozen=True):
    """The end of rules 9 and 11. `ack_set` and the allow list start empty."""

    member: Member
    held_set: GtidSet
    may_primary_serve: bool = False
    """The old primary's agent has reported neither its fence nor its exit."""
    unacknowledged_set: GtidSet = EMPTY_GTID_SET
    has_final_log: bool = False
    """In a failover: `held_set` has all that the old primary can have sent to a reader of its log."""
    has_table_scan: bool = False
    """The engine of `member` can have nondeterministic tables."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        before = record
        if record.instances[name := self.member.instance].defect:
            record = record_updates.update_instance(record, name, defect=None, is_difference_accepted=False)
            record = record_updates.configure_instance(record, name, errant_set=EMPTY_GTID_SET)
        if predecessor := _find_unfenced_predecessor(record, self.may_primary_serve):
            record = record_updates.update_instance(record, predecessor.instance, pending_fence=predecessor)
        record = _order_tail_cut(record, self.held_set)
        if record.failover and not self.has_final_log:
            marks = add_failover_mark(record.failover_marks, record.cluster_id, record.version.epoch)
            record = replace(record, failover_marks=marks)
        if record.primary and record.failover:
            # Also for a fenced primary: only a new version brings its agent the manifest with the successor.
            record = record_updates.configure_instance(record, record.primary.instance, role=FENCED_ROLE)
        elif record.primary:
            # After a switchover every instance holds a prefix of the history, so readers stay.
            name = record.primary.instance
            record = record_updates.update_instance(record, name, is_caught_up=True)
            record = record_updates.configure_instance(record, name, role=ReplicaRole(serving=True))
        for name, instance in record.instances.items():
            is_caught_up = instance.is_caught_up and not record.failover and name != self.member.instance
            record = record_updates.update_instance(
                record,
                name,
                is_caught_up=is_caught_up,
                required_barrier=None,
                has_followed_primary=instance.has_followed_primary and not record.failover,
                gtid_difference=None,
            )
            record = record_updates.clear_ack_failures(record, name)
            if record.failover and name != self.member.instance:
                checkpoint = before.get_failover_checkpoint(name, self.member, self.held_set)
                record = record_updates.update_instance(record, name, failover_checkpoint=checkpoint)
        record = record_updates.update_instance(
            record,
            self.member.instance,
            is_leaving=False,
            unhealthy_since=None,
            restart_times=(),
            needs_settings_check=False,
            pending_fence=None,
            failover_checkpoint=None,
        )
        record = record_updates.issue_version(record)
        durability = Durability(
            min_ack_count=record.durability.min_ack_count,
            checkpoint=self.held_set,
            passed_barrier=record.version,
            unacknowledged_set=self.unacknowledged_set,
        )
        record = replace(
            record, primary=self.member, term=record.version, promoted_at=now, durability=durability
        )
        record = _rebase_row_checks(record, self.member.instance)
        if self.has_table_scan and before.primary and before.primary.instance != self.member.instance:
            record = _keep_former_primary(record, before.primary.instance, self.member.instance)
        record = _assign_primary_role(record, self.member.instance, now)
        return (
            record_updates.configure_primary(record, now, predecessor=predecessor) if predecessor else record
        )

    def describe(self) -> str:
        return f"promote {self.member.instance}, which holds {self.held_set}"


class ResumePrimary(Promote, frozen=True):
    """Too few ackers survived for rule 9, but every instance is back and none is ahead of the primary."""

    def describe(self) -> str:
        return (
            f"{self.member.instance} resumes as primary: every instance is reachable, "
            f"and it holds the checkpoint and all that the others hold"
        )


class PromoteWithDataLoss(Promote, frozen=True):
    """Every lost write is in `lost_set`, or was received only by `missing_instances`."""

    missing_instances: tuple[str, ...] = ()
    lost_set: GtidSet = EMPTY_GTID_SET
    abandoned_set: GtidSet = EMPTY_GTID_SET
    """The backlog that `member` cannot read from its damaged relay log."""

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = record_updates.update_rows(record, self.member.instance, unproved_since=None)
        record = super().apply(replace(record, forced_epoch=record.version.epoch), now)
        for name in self.missing_instances:
            if record.instances[name].has_data:
                record = record_updates.update_instance(record, name, has_unread_log=True)
        if self.abandoned_set:
            record = record_updates.configure_primary(record, now, abandoned_set=self.abandoned_set)
        return record

    def describe(self) -> str:
        lost_count = len(self.lost_set)
        known = f"at most {lost_count:,} known transactions ({self.lost_set})" if lost_count else ""
        unknown = (
            self.missing_instances and f"any writes that only {', '.join(self.missing_instances)} received"
        )
        losses = " and ".join(part for part in (known, unknown) if part) or "no acknowledged write"
        return f"promote {self.member.instance} with accepted data loss: this loses {losses}"


class EnableWrites(Step, frozen=True):
    """The end of rule 12."""

    ack_count: int

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_primary(record, now, write_mode=WriteMode.WRITABLE)

    def describe(self) -> str:
        return f"make the primary writable at ack_count={self.ack_count}"


class StartSwitchover(Step, frozen=True):
    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return replace(record, switchover=Switchover(requested_at=now, is_automatic=True))

    def describe(self) -> str:
        return "switchover starts, because the primary is being replaced"


class StartSlowDiskSwitchover(Step, frozen=True):
    instance: str

    @property
    def kind(self) -> str:
        return "start_switchover"

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        switchover = Switchover(requested_at=now, is_for_slow_disk=True)
        return replace(record, switchover=switchover, slow_disk_switchover_at=now)

    def describe(self) -> str:
        return f"switchover starts, because the disk of {self.instance} is slow"


class GateWrites(Step, frozen=True):
    target: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        switchover = replace(
            record.switchover or Switchover(requested_at=now), target=self.target, gated_at=now
        )
        return record_updates.configure_primary(
            replace(record, switchover=switchover), now, write_mode=WriteMode.READ_ONLY
        )

    def describe(self) -> str:
        return f"make the primary read-only for the switchover to {self.target}"


class PostponeSwitchover(Step, frozen=True):
    cause: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        record = replace(record, switchover=record.switchover and replace(record.switchover, gated_at=None))
        return record_updates.configure_primary(record, now, write_mode=WriteMode.WRITABLE)

    def describe(self) -> str:
        return f"switchover is postponed: {self.cause}"


class AbortSwitchover(Step, frozen=True):
    cause: str

    def apply(self, record: ClusterRecord, now: float) -> ClusterRecord:
        return record_updates.configure_primary(
            replace(record, switchover=None), now, write_mode=WriteMode.WRITABLE
        )

    def describe(self) -> str:
        return f"switchover is rolled back: {self.cause}"
