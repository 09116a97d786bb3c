"""What observations prove about a record (rule 2). No predicate here reads a clock or judges health."""

from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.protocol.configuration import FENCED_ROLE, WriteMode
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.record import (
    UNKNOWN_INCARNATION,
    ClusterRecord,
    InstanceRecord,
    RestartPhase,
)
from ackctl.protocol.safety.invariant import Member


def _omit_no_ops(observation: Observation, no_op_set: GtidSet) -> Observation:
    """Move the accepted no-ops to `no_op_set`. They stay in `purged_set`, because a source requires them."""
    return replace(
        observation,
        held_set=observation.held_set - no_op_set,
        applied_set=observation.applied_set - no_op_set,
        no_op_set=observation.no_op_set | (observation.held_set & no_op_set),
        unapplied_no_op_set=(observation.held_set - observation.applied_set) & no_op_set,
        barrier_set=observation.barrier_set and observation.barrier_set - no_op_set,
    )


class ClusterEvidence:
    def __init__(self, record: ClusterRecord, observations: Mapping[str, Observation]) -> None:
        self.record = record
        self.observations = observations
        if no_op_set := record.no_op_set - record.durability.checkpoint:
            self.observations = {name: _omit_no_ops(item, no_op_set) for name, item in observations.items()}
        self.primary = record.primary_instance
        self.active_members = record.durability.active_members
        self.instances = [instance for instance in record.instances.values() if not instance.is_removed]
        self.replicas = [instance for instance in self.instances if instance is not self.primary]
        self.primary_observation = (
            self.get_live_observation(self.primary) if self._is_primary_current() else None
        )

    def _is_primary_current(self) -> bool:
        return self.primary is not None and self.primary.member == self.record.primary

    def get_current_observation(self, instance: InstanceRecord) -> Observation | None:
        """Return the observation if the agent made it after it had accepted the recorded configuration."""
        observation = self.observations.get(instance.name)
        is_current = observation and observation.accepted_version == instance.configuration.version
        return observation if is_current else None

    def get_live_observation(self, instance: InstanceRecord | None) -> Observation | None:
        """Return the observation if it shows the recorded incarnation running, at any version."""
        observation = self.observations.get(instance.name) if instance else None
        if instance is None or observation is None or observation.state is not InstanceState.RUNNING:
            return None
        return observation if observation.incarnation == instance.configuration.incarnation else None

    def get_evidence(self, instance: InstanceRecord | None) -> Observation | None:
        """Return the observation if its incarnation and confirmed version both match the record."""
        observation = self.get_live_observation(instance)
        if instance is None or observation is None or instance.configuration.is_restart_ordered:
            return None
        return observation if observation.confirmed_version == instance.configuration.version else None

    def get_fenced_evidence(self, instance: InstanceRecord | None) -> Observation | None:
        return (
            self.get_evidence(instance) if instance and instance.configuration.role == FENCED_ROLE else None
        )

    def has_table_scan(self, name: str) -> bool:
        observation = self.observations.get(name)
        return observation is not None and observation.table_scan_number is not None

    def is_table_scan_pending(self) -> bool:
        """Return whether the primary's `nondeterministic_tables` may precede the last requested scan."""
        if self.primary is None or not (number := self.primary.configuration.table_scan_number):
            return False
        return self.primary_observation is None or self.primary_observation.table_scan_number != number

    def get_activity(self, instance: InstanceRecord, kind: ActivityKind) -> Activity | None:
        observation = self.observations.get(instance.name)
        return observation.activities.get(kind) if observation else None

    def is_starting(self, instance: InstanceRecord) -> bool:
        """Return whether a start, a crash recovery or the shutdown before them makes progress."""
        activity = self.get_activity(instance, ActivityKind.START)
        return activity is not None and activity.state is ActivityState.PROGRESSING

    def may_primary_serve(self) -> bool:
        """Return whether the primary is known neither to be fenced nor to have exited."""
        if self.primary is None or self.get_fenced_evidence(self.primary):
            return False
        observation = self.get_current_observation(self.primary)
        if observation is None or observation.is_unknown:
            return True
        return observation.state not in (InstanceState.DOWN, InstanceState.WIPED)

    def may_primary_shut_down_unobserved(self) -> bool:
        """Return whether a signal may have released the primary's waiting commits, with no report of it."""
        return self.primary is not None and self.primary.lacks_shutdown_guard and self.may_primary_serve()

    def may_primary_hold_lease(self) -> bool:
        """Return whether the primary may serve, and a fenced acker's grant still runs."""
        return self.may_primary_serve() and any(
            (evidence := self.get_fenced_evidence(replica)) and evidence.is_lease_granted
            for replica in self.replicas
        )

    def get_unaccounted_members(self) -> list[Member]:
        """Return the members of `ack_set` whose log no fenced incarnation holds or continues."""
        return [
            member
            for member in self.record.durability.ack_set
            if (evidence := self.get_fenced_evidence(self.record.instances.get(member.instance))) is None
            or member.incarnation not in (evidence.incarnation, *evidence.continued_incarnations)
        ]

    def find_continued_quorum(self) -> list[InstanceRecord]:
        """Return the instances of `ack_set` if they meet rule 9 with their restarted members, or else none.

        A working primary is one of them. All must be fenced, so that a wrong claim of continuity loses no
        write that any of them still holds.
        """
        durability = self.record.durability
        names = durability.instance_names
        if self.primary and self.primary.name in names:
            return []
        observation = self.get_live_observation(self.primary)
        if self.primary and observation and not (observation.is_log_failed or self.primary.is_defective):
            names |= {self.primary.name}
        holders = [item for item in self.instances if item.name in names and self.get_fenced_evidence(item)]
        is_quorum = (
            len(holders) == len(names) and len(self.get_unaccounted_members()) < durability.min_ack_count
        )
        return holders if is_quorum and durability.ack_set else []

    def get_barrier(self) -> GtidSet | None:
        """Return the barrier that follows the primary's recorded configuration, once it is written."""
        evidence = self.get_evidence(self.primary) if self.record.primary_role else None
        return evidence.barrier_set if evidence else None

    def has_received(self, instance: InstanceRecord, gtid_set: GtidSet) -> bool:
        evidence = self.get_evidence(instance)
        return evidence is not None and gtid_set <= evidence.held_set

    def has_applied(self, instance: InstanceRecord, gtid_set: GtidSet) -> bool:
        evidence = self.get_evidence(instance)
        return evidence is not None and gtid_set <= evidence.applied_set

    def find_unprovable_copy(self) -> Observation | None:
        """Rule 10: any other copy may be the last one with the data that a clone omits."""
        observations = map(self.get_live_observation, self.instances)
        return next((item for item in observations if item and item.may_omit_data), None)

    def has_barrier_passed(self) -> bool:
        primary = self.primary
        return primary is not None and self.record.durability.passed_barrier == primary.configuration.version

    def get_proved_no_ops(self, observation: Observation) -> GtidSet:
        """A primary's transactions are history, whatever they change."""
        primary = self.record.primary
        return observation.no_op_set.exclude_uuid(primary.incarnation) if primary else EMPTY_GTID_SET

    def select_foreign(self, gtid_set: GtidSet) -> GtidSet:
        """Return the GTIDs that neither the checkpoint nor their UUID assigns to the primary's history."""
        primary = self.record.primary
        foreign_set = gtid_set.exclude_uuid(primary.incarnation) if primary else EMPTY_GTID_SET
        return foreign_set and foreign_set - self.record.durability.checkpoint

    def get_errant_set(self, observation: Observation) -> GtidSet:
        """Return what the instance holds outside the primary's history (rule 19).

        A client can commit under any UUID, so a replica may have received a foreign GTID after the primary's
        last report. That counts as history until it is disproved. A client can also repeat a GTID that a
        failover has dropped. A copy that has it from before that failover has it in another order.
        """
        instance, durability = self.record.instances[observation.instance], self.record.durability
        if self._is_history_unknown():
            return instance.configuration.errant_set
        unknown_set = self.select_foreign(observation.held_set)
        if unknown_set and self.primary_observation:
            unknown_set -= self.primary_observation.held_set
        # The primary can have used its UUID in an earlier term too.
        if (checkpoint := instance.failover_checkpoint) is not None and not (
            instance.follows_primary
            or self._get_log_position(observation.held_set) > self._get_log_position(checkpoint)
        ):
            unknown_set |= observation.held_set - checkpoint - self.record.no_op_set
        if not unknown_set or not self._may_exceed_known_history(observation):
            return unknown_set
        received_set = unknown_set - instance.configuration.errant_set
        incarnations = {item.incarnation for item in durability.ack_set if item.instance == instance.name}
        for incarnation in incarnations | {instance.configuration.incarnation, observation.incarnation}:
            received_set = received_set.exclude_uuid(str(incarnation))
        if (difference := instance.gtid_difference) and durability.passed_barrier > difference.version:
            received_set -= difference.gtid_set
        return unknown_set - received_set

    def _may_exceed_known_history(self, observation: Observation) -> bool:
        """Return whether it may have received more than the checkpoint and the primary's report show."""
        position = self._get_log_position(observation.held_set)
        # A recovery does not know which replicas were attached, but the primary's own GTIDs show it.
        is_recovered = Member(observation.instance, UNKNOWN_INCARNATION) in self.record.durability.ack_set
        checkpoint = self.record.instances[observation.instance].failover_checkpoint or EMPTY_GTID_SET
        was_attached = is_recovered and position > self._get_log_position(checkpoint)
        if not (self.record.has_current_history(observation.instance) or was_attached):
            return False
        known_set, role = self.record.durability.checkpoint, self.record.primary_role
        if self.primary_observation:
            if self.get_evidence(self.primary) and (role is None or role.write_mode is WriteMode.READ_ONLY):
                return False
            known_set |= self.primary_observation.applied_set
        return position >= self._get_log_position(known_set)

    def _get_log_position(self, gtid_set: GtidSet) -> int:
        """The primary numbers its own transactions in the order of its log."""
        return gtid_set.get_last_number(self.record.primary.incarnation) if self.record.primary else 0

    def _get_gap_set(self, observation: Observation) -> GtidSet:
        """Return the gaps in the primary's GTIDs, except those that the primary's own set has too."""
        if (primary := self.record.primary) is None:
            return EMPTY_GTID_SET
        if not (gaps := list(observation.held_set.select_uuid(primary.incarnation).iterate_gaps())):
            return EMPTY_GTID_SET
        report = self.observations.get(primary.instance)
        known_sets = self.record.durability.checkpoint, report.held_set if report else EMPTY_GTID_SET
        unused = {(origin, last) for item in known_sets for origin, _, last in item.iterate_gaps()}
        return GtidSet.from_intervals(gap for gap in gaps if (gap[0], gap[2]) not in unused)

    def get_unlogged_set(self, primary: Observation) -> GtidSet:
        """Return the foreign GTIDs that the primary cannot send, such as those of an imported dump."""
        return self.select_foreign(primary.purged_set) - self.record.no_op_set

    def get_missing_set(self, observation: Observation) -> GtidSet:
        """Return the history that the instance lacks, and that does not follow its position (rule 19)."""
        missing_set, position = self._get_gap_set(observation), self._get_log_position(observation.held_set)
        prefixes = [self.record.durability.checkpoint]
        if primary := self.primary_observation:
            prefixes.append(primary.barrier_set or EMPTY_GTID_SET)
            missing_set |= self.get_unlogged_set(primary) - observation.held_set
        for prefix in prefixes:
            if self._get_log_position(prefix) < position:
                missing_set |= prefix - observation.held_set
        return missing_set

    def get_skipped_set(self, replica: InstanceRecord) -> GtidSet:
        """Return the missing set of a replica that is connected, and so will not request it again.

        An unsynced copy applies out of order, so only what the primary cannot send counts for it.
        """
        observation, primary = self.get_live_observation(replica), self.primary_observation
        if observation is None or not observation.is_source_connected:
            return EMPTY_GTID_SET
        missing_set = self.get_missing_set(observation)
        if replica.is_durable:
            return missing_set
        return missing_set & primary.purged_set if primary else EMPTY_GTID_SET

    def get_valid_set(self, observation: Observation) -> GtidSet:
        """Return the history that the instance may have acknowledged.

        An errant acker keeps what it acked. An ack names a log position, so it also covers what was skipped.
        """
        return (observation.held_set - self.get_errant_set(observation)) | self.get_missing_set(observation)

    def has_deposed_history(self, instance: InstanceRecord) -> bool:
        """Return whether the fenced instance is errant only by the tail of the primary that was just deposed.

        That tail is as valid as the one with which a restarted primary resumes, unless its successor has
        committed. It has not if the instance holds all that a quorum holds.
        A `WIPED` instance that runs again has only lacked its volume, so it meets the same conditions.
        """
        record, evidence = self.record, self.get_fenced_evidence(instance)
        if (
            evidence is None
            or record.primary is None
            or not instance.is_defective
            or instance.defect_kind not in (DefectKind.ERRANT, DefectKind.WIPED)
        ):
            return False
        if record.durability.passed_barrier != record.term or record.durability.is_exposed:
            return False
        origins = dict(record.durability.checkpoint.entries).keys() - {record.primary.incarnation}
        return dict((evidence.held_set | instance.configuration.errant_set).entries).keys() <= origins

    def _is_history_unknown(self) -> bool:
        """A recovery without a manifest found no running primary, so the checkpoint may be incomplete.

        Another copy can hold acknowledged writes beyond it. Marking that copy errant would discard them.
        """
        if self.primary is None or self.primary_observation:
            return False
        return Member(self.primary.name, UNKNOWN_INCARNATION) in self.record.durability.ack_set

    def is_acker(self, instance: InstanceRecord) -> bool:
        return instance.member in self.active_members

    def is_errant_acker(self, instance: InstanceRecord) -> bool:
        if instance.defect is None or not self.is_acker(instance):
            return False
        observation = self.get_live_observation(instance)
        return observation is not None and bool(self.get_errant_set(observation))

    def is_outpaced(self, replica: InstanceRecord) -> bool:
        """Return whether it lags only because the primary commits faster than its applier can follow."""
        observation, primary = self.get_evidence(replica), self.get_evidence(self.primary)
        if observation is None or primary is None or observation.get_apply_detail():
            return False
        is_lagging = (observation.lag_seconds or 0.0) > self.record.spec.max_replica_lag
        return is_lagging and 0 < observation.apply_rate <= primary.apply_rate

    def has_confirmed_syncs(self, instance: InstanceRecord) -> bool:
        return not instance.skips_fsync and self.get_evidence(instance) is not None

    def counts_as_copy(self, instance: InstanceRecord) -> bool:
        """Return whether it is the primary, may ack or serve, or is a donor."""
        return (
            instance is self.primary
            or instance.is_caught_up
            or instance.name in self.record.durability.instance_names
            or any(
                item.clone_order and item.clone_order.donor.instance == instance.name
                for item in self.instances
            )
        )

    def get_unconfirmed_stops(self) -> tuple[str, ...]:
        """Rule 17: an unreachable member is exempt if nothing can commit, or if its host is retired."""
        retired_hosts = self.record.decommission.retired_hosts if self.record.decommission else ()
        observed = [instance for instance in self.instances if instance.name in self.observations]
        durability = self.record.durability
        may_commit = (
            self.primary not in observed
            and sum(member.instance not in self.observations for member in durability.ack_set)
            >= durability.min_ack_count
        )
        return tuple(
            instance.name
            for instance in (observed if observed and not may_commit else self.instances)
            if instance.name in self.observations or instance.placement.host not in retired_hosts
            if (observation := self.get_current_observation(instance)) is None
            or observation.state not in (InstanceState.STOPPED, InstanceState.DELETED)
        )

    def is_detached_for_restart(self, replica: InstanceRecord) -> bool:
        restart = self.record.restart
        return restart is not None and restart.phases.get(replica.name) is RestartPhase.DETACHED

    def get_attachable_replicas(self) -> list[InstanceRecord]:
        return [
            replica
            for replica in self.replicas
            if replica.has_data
            and not replica.is_leaving
            and not replica.is_defective
            and not self.is_detached_for_restart(replica)
        ]

    def get_possible_holders(self) -> list[InstanceRecord]:
        """Return the replicas that may hold an acknowledged write. An errant acker keeps what it acked."""
        acker_names = self.record.durability.instance_names

        def is_wiped(replica: InstanceRecord) -> bool:
            observation = self.get_current_observation(replica)
            is_observed_wiped = observation is not None and observation.state is InstanceState.WIPED
            return is_observed_wiped or replica.defect_kind is DefectKind.WIPED

        return [
            replica
            for replica in self.replicas
            if (replica.has_data or self.may_clone_exceed_donor(replica))
            and (not replica.is_defective or (replica.name in acker_names and not is_wiped(replica)))
        ]

    def is_in_first_recovery(self, instance: InstanceRecord) -> bool:
        """Return whether the instance holds a complete copy from which no process has answered yet."""
        observation = self.observations.get(instance.name)
        return observation is not None and observation.provisioning_phase is ProvisioningPhase.RECOVERING

    def may_have_usable_clone(self, instance: InstanceRecord) -> bool:
        """A clone can finish at any time, also without its agent, until that reports its end.

        `accepted_version` does not show that: the agent reports it before it acts on a withdrawal.
        """
        start = self.get_activity(instance, ActivityKind.START)
        if instance.has_data or self.primary is None or (start and start.state is ActivityState.FAILED):
            return False
        if instance.clone_order or self.is_in_first_recovery(instance):
            return True
        if (observation := self.observations.get(instance.name)) and (
            observation.provisioning_phase in (ProvisioningPhase.INITIALIZING, ProvisioningPhase.COPYING)
            or observation.state in (InstanceState.RUNNING, InstanceState.UNRESPONSIVE, InstanceState.DOWN)
        ):
            return True
        was_ordered = bool(instance.failed_donors) or instance.may_have_unknown_clone
        return was_ordered and self.get_current_observation(instance) is None

    def may_clone_exceed_donor(self, recipient: InstanceRecord) -> bool:
        """Return whether the clone has not failed, and its donor may have restarted with an older disk."""
        observation = self.observations.get(recipient.name)
        if (order := recipient.clone_order) is None:
            if recipient.may_have_unknown_clone and observation is None:
                return True
            donor = self.record.instances.get(recipient.cloned_from or "")
            return self.may_have_usable_clone(recipient) and not (donor and donor.is_caught_up)
        progress = observation.clone if observation else None
        donor = self.record.instances.get(order.donor.instance)
        has_failed = progress is not None and progress.attempt == order.attempt and progress.error is not None
        return not has_failed and not (donor and donor.is_caught_up)
