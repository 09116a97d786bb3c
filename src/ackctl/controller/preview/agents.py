"""A model of a cluster's agents: healthy instances obey at once, and failed ones stay as observed."""

from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.core.configuration import CloneOrder, Lifecycle, PrimaryRole, ReplicaRole, WriteMode
from ackctl.core.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.core.observation import InstanceState, Observation
from ackctl.core.record import ClusterRecord, InstanceRecord
from ackctl.core.spec import SimSettings
from ackctl.core.validation import ENGINE_CAPABILITIES

_STATES_BY_LIFECYCLE = {Lifecycle.STOPPED: InstanceState.STOPPED, Lifecycle.DELETED: InstanceState.DELETED}


class ModeledAgents:
    def __init__(self, record: ClusterRecord, observations: Mapping[str, Observation]) -> None:
        self._observed = observations
        self._unreachable_names = {
            name
            for name, instance in record.instances.items()
            if instance.has_data and name not in observations
        }
        self._completion_times: dict[tuple[str, int], float] = {}
        """By instance and clone attempt."""
        settings = record.spec.engine_settings
        initial_size = settings.data_size if isinstance(settings, SimSettings) else 0
        self._data_size = max((item.data_size for item in observations.values()), default=0) or initial_size

    def get_next_completion(self, now: float) -> float | None:
        return min((time for time in self._completion_times.values() if time > now), default=None)

    def create_observations(self, record: ClusterRecord, now: float) -> dict[str, Observation]:
        history = record.durability.checkpoint
        if record.primary:
            history |= GtidSet.from_intervals([(record.primary.incarnation, 1, 1)])
        observations = {
            name: self._observe_instance(record, instance, history, now)
            for name, instance in record.instances.items()
            if name not in self._unreachable_names
        }
        _connect_replicas(record, observations)
        return observations

    def _observe_instance(
        self, record: ClusterRecord, instance: InstanceRecord, history: GtidSet, now: float
    ) -> Observation:
        configuration, observed = instance.configuration, self._observed.get(instance.name)
        observation = Observation(
            cluster=record.name,
            instance=instance.name,
            state=_STATES_BY_LIFECYCLE.get(configuration.lifecycle, InstanceState.PROVISIONING),
            # A version above the record's shows that the record is outdated, which blocks the plan too.
            accepted_version=max(
                configuration.version, observed.accepted_version if observed else configuration.version
            ),
        )
        if instance.is_removed or not (instance.has_data or self._is_provisioned(record, instance, now)):
            return observation
        if (
            observed
            and instance.has_data
            and observed.state not in (InstanceState.RUNNING, InstanceState.PROVISIONING)
        ):
            return replace(observation, state=observed.state, error=observed.error)
        incarnation = (
            (observed and observed.incarnation) or configuration.incarnation or f"new-{instance.name}"
        )
        held_set = EMPTY_GTID_SET if instance.is_defective else history
        return replace(
            observation,
            state=InstanceState.RUNNING,
            confirmed_version=configuration.version,
            incarnation=incarnation,
            peer_address=instance.peer_address or instance.name,
            held_set=held_set,
            applied_set=held_set,
        )

    def _is_provisioned(self, record: ClusterRecord, instance: InstanceRecord, now: float) -> bool:
        if instance.configuration.provisioning is None:
            return False
        order = instance.clone_order
        key = instance.name, order.attempt if order else 0
        if key not in self._completion_times:
            duration = ENGINE_CAPABILITIES[record.spec.engine].provisioning_seconds
            self._completion_times[key] = (
                now + duration + (self._estimate_copy(record, instance, order) if order else 0)
            )
        return now >= self._completion_times[key]

    def _estimate_copy(self, record: ClusterRecord, instance: InstanceRecord, order: CloneOrder) -> float:
        """Return seconds, at the measured rate for a running clone and otherwise at the cap."""
        rate: float = record.spec.max_clone_rate
        if isinstance(settings := record.spec.engine_settings, SimSettings):
            rate = min(rate, settings.link_bandwidth)
        progress = observed.clone if (observed := self._observed.get(instance.name)) else None
        if progress is None or progress.attempt != order.attempt or not progress.total_bytes:
            return self._data_size / rate
        return max(0, progress.total_bytes - progress.copied_bytes) / (
            min(rate, progress.rate) if progress.rate else rate
        )


def _connect_replicas(record: ClusterRecord, observations: dict[str, Observation]) -> None:
    """Add what depends on both ends of a replication connection."""
    if record.primary is None or (primary := observations.get(record.primary.instance)) is None:
        return
    primary_role = record.primary_role
    if not isinstance(primary_role, PrimaryRole) or primary.incarnation != record.primary.incarnation:
        return
    acking_by_replica = {
        name: role.acking
        for name in primary_role.allowed_replicas & observations.keys()
        if isinstance(role := record.instances[name].configuration.role, ReplicaRole)
        and role.source is not None
        and role.source.instance == primary.instance
        and observations[name].state is InstanceState.RUNNING
    }
    for name in acking_by_replica:
        observations[name] = replace(observations[name], is_source_connected=True, lag_seconds=0.0)
    acker_count = sum(acking_by_replica.values())
    has_quorum = acker_count >= primary_role.ack_count
    observations[primary.instance] = replace(
        primary,
        barrier_set=primary.held_set
        if has_quorum and primary_role.write_mode is not WriteMode.READ_ONLY
        else None,
        connected_replicas=frozenset(acking_by_replica),
        connected_acker_count=acker_count,
        is_gate_open=has_quorum and primary_role.write_mode is WriteMode.WRITABLE,
    )
