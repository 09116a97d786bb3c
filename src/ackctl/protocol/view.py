"""The evidence of a cluster together with the time."""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from ackctl.protocol import eligibility
from ackctl.protocol.configuration import Peer, ReplicaRole
from ackctl.protocol.instance.health import (
    Health,
    HealthState,
    assess_health,
    is_configuration_failing,
)
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.record import (
    ClusterRecord,
    InstanceRecord,
)
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.timeouts import TIMEOUTS


def get_peer(instance: InstanceRecord) -> Peer:
    return Peer(instance.name, instance.peer_address, instance.placement.agent_address)


class SlowCommit(NamedTuple):
    """While the store commits a pass, the controller sends no order to the cluster and checks no report."""

    planned_at: float
    duration: float


class ClusterView(ClusterEvidence):
    def __init__(
        self,
        record: ClusterRecord,
        observations: Mapping[str, Observation],
        now: float,
        slow_commits: Sequence[SlowCommit] = (),
    ) -> None:
        super().__init__(record, observations)
        self.now = now
        self._slow_commits = slow_commits
        self._health_by_name: dict[str, Health] = {}

    def is_recovery_deferred(self, instance: InstanceRecord) -> bool:
        observation = self.observations.get(instance.name)
        return observation is not None and observation.is_recovery_deferred

    def has_complete_copy(self, instance: InstanceRecord) -> bool:
        """Before the first promotion, an instance that has never answered can be replaced without a loss."""
        return instance.has_data or (self.primary is not None and self.is_in_first_recovery(instance))

    def get_health(self, instance: InstanceRecord) -> Health:
        """Cached, because it compares GTID sets and most operations ask for it."""
        if (health := self._health_by_name.get(instance.name)) is None:
            health = self._health_by_name[instance.name] = assess_health(self, instance)
        return health

    def is_healthy(self, instance: InstanceRecord) -> bool:
        return self.get_health(instance).state is HealthState.HEALTHY

    def get_lag(self, replica: InstanceRecord) -> float:
        """Return 0 if the lag is unknown, which `get_health` reports."""
        observation = self.get_live_observation(replica)
        return (observation.lag_seconds or 0.0) if observation else 0.0

    def is_lagging(self, replica: InstanceRecord) -> bool:
        return self.get_lag(replica) > self.record.spec.max_replica_lag

    def get_store_delay(self, since: float) -> float:
        """Return the total duration of the recent slow commits that were planned at `since` or later."""
        return sum(commit.duration for commit in self._slow_commits if commit.planned_at >= since)

    def get_unhealthy_deadline(self, instance: InstanceRecord, timeout: float) -> float:
        """Return when `instance` has been unhealthy for `timeout`, or infinity if it is recorded as healthy.

        A first connection needs stored orders, so the timeout then excludes the store's delay.
        """
        if (since := instance.unhealthy_since) is None:
            return math.inf
        delay = self.get_store_delay(since)
        is_connecting = delay and self.get_health(instance).state is HealthState.CONNECTING
        return since + timeout + (delay if is_connecting else 0.0)

    def is_past_grace_period(self, instance: InstanceRecord) -> bool:
        return self.now >= self.get_unhealthy_deadline(instance, TIMEOUTS.failure_grace_period)

    def has_lost_applier(self, replica: InstanceRecord) -> bool:
        """Return whether its applier has failed for so long that the replica is being replaced."""
        observation = self.get_live_observation(replica)
        is_failed = observation is not None and observation.is_applier_failed
        return is_failed and replica.needs_repair

    def has_acker_failed(self, instance: InstanceRecord) -> bool:
        return instance.name in self.late_acker_names or self._is_acker_lost(instance)

    @functools.cached_property
    def late_acker_names(self) -> frozenset[str]:
        """The ackers that keep the gate closed. If too few others remain, the cause may be the primary."""
        primary = self.primary_observation
        if primary is None or primary.is_gate_open or not primary.late_replicas:
            return frozenset()
        timely_count = sum(
            self.is_acker(replica)
            and replica.name not in primary.late_replicas
            and not self._is_acker_lost(replica)
            for replica in self.replicas
        )
        return primary.late_replicas if timely_count >= self.record.spec.ack_floor else frozenset()

    def _is_acker_lost(self, instance: InstanceRecord) -> bool:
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
            is_faulty = observation.is_log_failed or is_configuration_failing(instance, observation)
            can_ack = is_live and observation.is_source_connected and not is_faulty
        return not can_ack and self.is_past_grace_period(instance)

    @functools.cached_property
    def working_acker_count(self) -> int:
        return sum(self.is_acker(replica) and not self.has_acker_failed(replica) for replica in self.replicas)

    def is_ack_eligible(self, instance: InstanceRecord) -> bool:
        if instance.name in self.standby_names:
            return False
        return eligibility.may_ack(self.record, instance, self.sound_acker_count if instance.defect else 0)

    @functools.cached_property
    def sound_acker_count(self) -> int:
        """The working ackers that have no defect."""
        return sum(
            self.is_acker(replica) and not (replica.defect or self.has_acker_failed(replica))
            for replica in self.replicas
        )

    @functools.cached_property
    def standby_names(self) -> frozenset[str]:
        """The replicas in the primary's zone that do not ack, because rule 9 tolerates K - 1 lost ackers."""
        local_replicas = self._list_local_replicas()
        if len(local_replicas) <= self._max_local_acker_count or not self.has_remote_spare_acker:
            return frozenset()
        local_replicas.sort(
            key=lambda item: (not self._is_expected_to_ack(item), not self.is_acker(item), item.name)
        )
        acker_count = max(self._max_local_acker_count, self.record.ack_count - self._remote_acker_count)
        standbys, listed_names = local_replicas[acker_count:], self.record.durability.instance_names
        # A member that has stopped acking stays in `ack_set` until a barrier passes.
        if self.has_ack_quorum() and sum(item.name in listed_names for item in local_replicas) >= acker_count:
            standbys += (replica for replica in local_replicas if not self.is_acker(replica))
        return frozenset(replica.name for replica in standbys)

    @property
    def has_remote_spare_acker(self) -> bool:
        """Whether there is a spare acker with only K - 1 ackers in the primary's zone."""
        max_count = self._max_local_acker_count
        local_count = min(max_count, sum(map(self._is_expected_to_ack, self._list_local_replicas())))
        return self._remote_acker_count + local_count > max_count + 1

    @property
    def _max_local_acker_count(self) -> int:
        return min(self.record.durability.min_ack_count, self.record.spec.ack_count) - 1

    def _list_local_replicas(self) -> list[InstanceRecord]:
        """With `cross_zone_acks`, `may_ack` excludes them all."""
        if self.primary is None or self.record.spec.cross_zone_acks:
            return []
        zone = self.primary.placement.zone
        return [replica for replica in self.replicas if replica.placement.zone == zone]

    @functools.cached_property
    def _remote_acker_count(self) -> int:
        zone = self.primary.placement.zone if self.primary else None
        return sum(item.placement.zone != zone and self._is_expected_to_ack(item) for item in self.replicas)

    def _is_expected_to_ack(self, replica: InstanceRecord) -> bool:
        """Return whether `replica` is a healthy acker, or becomes one without a catch-up."""
        is_late = self.primary_observation and replica.name in self.primary_observation.late_replicas
        if replica.defect or is_late or self.is_past_grace_period(replica):
            return False
        if self.is_acker(replica):
            return not self.has_acker_failed(replica)
        is_rejoining = 0 <= self.now - self.record.promoted_at < TIMEOUTS.failure_grace_period
        return (
            (replica.is_caught_up or is_rejoining)
            and replica.is_durable
            and not replica.ack_failure_count
            and self.get_live_observation(replica) is not None
            and replica in self.get_attachable_replicas()
        )

    def has_ack_quorum(self) -> bool:
        return self.working_acker_count >= self.record.ack_count

    def count_available_ackers(self) -> int:
        """Count the working ackers that are connected. The primary's count can include a silent one."""
        primary = self.primary_observation
        connected_count = sum(
            self.is_acker(replica)
            and not self.has_acker_failed(replica)
            and (
                (observation := self.get_live_observation(replica)) is None or observation.is_source_connected
            )
            for replica in self.replicas
        )
        return min(primary.connected_acker_count, connected_count) if primary else 0

    def can_discard(self, recipient: InstanceRecord) -> bool:
        """Until K ackers hold every write, a clone can be the only other copy."""
        return not self.may_have_usable_clone(recipient) or (
            self.has_barrier_passed() and self.count_available_ackers() >= self.record.ack_count
        )

    def is_ready(self, replica: InstanceRecord) -> bool:
        """Return whether the replica is healthy and caught up, and acks if it is eligible to."""
        role = replica.configuration.role
        return (
            replica.is_caught_up
            and not eligibility.has_lasting_defect(replica)
            and isinstance(role, ReplicaRole)
            and role.source is not None
            and (role.acking or not self.is_ack_eligible(replica))
            and self.get_evidence(replica) is not None
            and self.is_healthy(replica)
        )

    def get_ready_ackers(self) -> list[InstanceRecord]:
        return [
            replica
            for replica in self.replicas
            if self.is_acker(replica) and self.is_ack_eligible(replica) and self.is_ready(replica)
        ]

    def count_connected_ackers(self, excluded: InstanceRecord | None = None) -> int:
        """Count the ready ackers other than `excluded`, up to the number of ackers that the primary reports.

        A replica reports its connection several round trips before the primary counts its acks.
        """
        if (primary := self.primary_observation) is None:
            return 0
        # The report can precede the denial of another acker.
        retiring_names = {member.instance for member in self.record.durability.retiring}
        connected_count = primary.connected_acker_count - len(retiring_names & primary.connected_replicas)
        # One without evidence may never have begun to ack, and its removal must not wait for its agent.
        if excluded and self.is_acker(excluded) and self.get_evidence(excluded):
            connected_count -= excluded.name in primary.connected_replicas
        return min(max(connected_count, 0), sum(acker is not excluded for acker in self.get_ready_ackers()))

    def count_synchronized_replicas(self) -> int:
        """Count the attached replicas that may ack and have applied all that a read-only primary holds."""
        if (primary_evidence := self.get_evidence(self.primary)) is None:
            return 0
        return sum(
            self.is_ack_eligible(replica)
            and self.has_applied(replica, primary_evidence.held_set)
            and self.is_healthy(replica)
            for replica in self.get_attachable_replicas()
        )

    def get_retained_instances(self) -> list[InstanceRecord]:
        """Return the instances, the primary included, that count toward the declared size."""
        return [
            instance
            for instance in self.instances
            if not instance.is_leaving and not instance.replacement_cause
        ]

    def get_valid_copy(self, name: str) -> InstanceRecord | None:
        instance = self.record.instances.get(name)
        return instance if instance and eligibility.has_valid_data(self, instance, self.now) else None

    def get_donor_names(self) -> set[str]:
        return {order.donor.instance for instance in self.instances if (order := instance.clone_order)}
