"""A record joined with observations. It defines what counts as evidence (rule 2) and as healthy."""

import functools
from collections.abc import Mapping

from ackctl.protocol.configuration import Peer, ReplicaRole
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.record import (
    UNKNOWN_INCARNATION,
    ClusterRecord,
    InstanceRecord,
    Member,
    ReplacementCause,
)

FAILURE_GRACE_PERIOD = 3.0
"""Seconds for which a replica may be disconnected or unreachable before it counts as failed."""
ACK_RETRY_DELAYS = (0.0, 10.0, 60.0, 300.0)
"""Seconds from each consecutive failure of an acker to its next attempt. After one more it is unhealthy."""


def _is_configuration_failing(instance: InstanceRecord, observation: Observation) -> bool:
    """The agent cannot store the recorded configuration, or cannot apply it."""
    return observation.error is not None and observation.confirmed_version != instance.configuration.version


def get_peer(instance: InstanceRecord) -> Peer:
    return Peer(instance.name, instance.peer_address, instance.placement.agent_address)


class ClusterView:
    def __init__(self, record: ClusterRecord, observations: Mapping[str, Observation], now: float) -> None:
        self.record = record
        self.observations = observations
        self.now = now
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
        if instance is None or observation is None:
            return None
        return observation if observation.confirmed_version == instance.configuration.version else None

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

    def has_barrier_passed(self) -> bool:
        primary = self.primary
        return primary is not None and self.record.durability.passed_barrier == primary.configuration.version

    def get_errant_set(self, observation: Observation) -> GtidSet:
        """Return what the instance holds outside the primary's history.

        That history is the checkpoint, which includes all that the primary held at its promotion, plus all
        GTIDs with the primary's UUID. The result is therefore independent of the order of observations.
        """
        if self.record.primary is None:
            return EMPTY_GTID_SET
        if self._is_history_unknown():
            return self.record.instances[observation.instance].configuration.errant_set
        foreign_set = observation.held_set.exclude_uuid(self.record.primary.incarnation)
        errant_set = foreign_set - self.record.durability.checkpoint if foreign_set else foreign_set
        if errant_set and self.primary_observation:
            return errant_set - self.primary_observation.held_set
        return errant_set

    def _is_history_unknown(self) -> bool:
        """An adoption found no serving primary, so the checkpoint covers only the copies that answered.

        Another copy can hold acknowledged writes beyond it. Marking that copy errant would discard them.
        """
        if self.primary is None or self.primary_observation:
            return False
        return Member(self.primary.name, UNKNOWN_INCARNATION) in self.record.durability.ack_set

    def get_problem(self, instance: InstanceRecord) -> str | None:
        """Return why the instance is unhealthy, or None."""
        observation = self.observations.get(instance.name)
        if observation is None:
            return "its agent is unreachable"
        if not instance.has_data and observation.state not in (
            InstanceState.DOWN,
            InstanceState.UNRESPONSIVE,
        ):
            return observation.error
        detail = f" ({observation.error})" if observation.error else ""
        if observation.state is not InstanceState.RUNNING:
            return f"it is {observation.state}{detail}"
        if observation.is_log_failed:
            return "it cannot write its log"
        if instance is self.primary or instance.is_leaving:
            return None
        if _is_configuration_failing(instance, observation):
            return f"its agent cannot apply its configuration{detail}"
        if instance.ack_failure_count > len(ACK_RETRY_DELAYS):
            return f"it has failed as an acker {instance.ack_failure_count} times; restart it to retry"
        if observation.is_applier_failed:
            return f"its applier makes no progress{detail}"
        return None if observation.is_source_connected else f"it is not connected to the primary{detail}"

    def is_past_grace_period(self, instance: InstanceRecord) -> bool:
        since = instance.unhealthy_since
        return since is not None and self.now >= since + FAILURE_GRACE_PERIOD

    def is_acker(self, instance: InstanceRecord) -> bool:
        return instance.member in self.active_members

    def has_acker_failed(self, instance: InstanceRecord) -> bool:
        observation = self.observations.get(instance.name)
        if observation is None:
            # The instance outlives its agent, and the primary knows whether it still replicates.
            primary = self.primary_observation
            can_ack = (
                primary is not None and primary.is_gate_open and instance.name in primary.connected_replicas
            )
        elif observation.state is InstanceState.DOWN and self.get_current_observation(instance):
            return True
        else:
            is_live = self.get_live_observation(instance) is not None
            is_faulty = observation.is_log_failed or _is_configuration_failing(instance, observation)
            can_ack = is_live and observation.is_source_connected and not is_faulty
        return not can_ack and self.is_past_grace_period(instance)

    @functools.cached_property
    def working_acker_count(self) -> int:
        return sum(self.is_acker(replica) and not self.has_acker_failed(replica) for replica in self.replicas)

    def has_ack_quorum(self) -> bool:
        return self.working_acker_count >= self.record.ack_count

    def count_available_ackers(self) -> int:
        """Count the working ackers that are connected. The primary's count can include a silent one."""
        primary = self.primary_observation
        return min(primary.connected_acker_count, self.working_acker_count) if primary else 0

    def is_ack_eligible(self, instance: InstanceRecord) -> bool:
        if not self.record.spec.cross_zone_acks or self.primary is None:
            return True
        return instance.placement.zone != self.primary.placement.zone

    def is_ready(self, replica: InstanceRecord) -> bool:
        """Return whether the replica is healthy and caught up, and acks if it is eligible to."""
        role = replica.configuration.role
        return (
            replica.is_caught_up
            and isinstance(role, ReplicaRole)
            and role.source is not None
            and (role.acking or not self.is_ack_eligible(replica))
            and self.get_evidence(replica) is not None
            and self.get_problem(replica) is None
        )

    def get_ready_ackers(self) -> list[InstanceRecord]:
        return [
            replica
            for replica in self.replicas
            if self.is_acker(replica) and self.is_ack_eligible(replica) and self.is_ready(replica)
        ]

    def count_synchronized_replicas(self) -> int:
        """Count the attached replicas that may ack and have applied all that a read-only primary holds."""
        if (primary_evidence := self.get_evidence(self.primary)) is None:
            return 0
        return sum(
            self.is_ack_eligible(replica)
            and self.has_applied(replica, primary_evidence.held_set)
            and self.get_problem(replica) is None
            for replica in self.get_attachable_replicas()
        )

    def get_attachable_replicas(self) -> list[InstanceRecord]:
        return [
            replica
            for replica in self.replicas
            if replica.has_data and not replica.is_leaving and not replica.is_defective
        ]

    def get_possible_holders(self) -> list[InstanceRecord]:
        """Return the replicas that may hold an acknowledged write. An errant acker keeps what it acked."""
        acker_names = {member.instance for member in self.record.durability.ack_set}

        def is_wiped(replica: InstanceRecord) -> bool:
            observation = self.get_current_observation(replica)
            is_observed_wiped = observation is not None and observation.state is InstanceState.WIPED
            return is_observed_wiped or replica.replacement_cause is ReplacementCause.WIPED

        return [
            replica
            for replica in self.replicas
            if replica.has_data
            and (not replica.is_defective or (replica.name in acker_names and not is_wiped(replica)))
        ]

    def get_retained_instances(self) -> list[InstanceRecord]:
        """Return the instances, the primary included, that count toward the declared size."""
        return [
            instance
            for instance in self.instances
            if not instance.is_leaving and not instance.replacement_cause
        ]

    def get_donor_names(self) -> set[str]:
        return {order.donor.instance for instance in self.instances if (order := instance.clone_order)}
