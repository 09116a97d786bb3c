"""A model of a cluster's agents: healthy instances obey at once, and failed ones stay as observed."""

import functools
from collections.abc import Mapping

from msgspec.structs import replace

from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.monitoring.comparisons import estimate_comparison
from ackctl.protocol import reuse
from ackctl.protocol.archive_status import ArchiveStatus
from ackctl.protocol.basis import has_basis
from ackctl.protocol.configuration import (
    ChainMember,
    CloneChain,
    CloneOrder,
    Disposition,
    Lifecycle,
    PrimaryRole,
    ReplicaRole,
    WriteMode,
)
from ackctl.protocol.durations import CloneDurations, PageCopy
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.instance.activity import Activity, ActivityKind, ActivityState
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import InstanceState, Observation, SettingsReport
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.verification import Difference, VerificationReport, VerificationState
from ackctl.protocol.view import ClusterView

_STATES_BY_LIFECYCLE = {
    Lifecycle.STOPPED: InstanceState.STOPPED,
    Lifecycle.DELETED: InstanceState.DELETED,
    Lifecycle.RELEASED: InstanceState.RELEASED,
}


class ModeledAgents:
    def __init__(
        self,
        record: ClusterRecord,
        observations: Mapping[str, Observation],
        resources: FleetResources | None = None,
    ) -> None:
        self._observed = observations
        self._initial_record = record
        self._unreachable_names = {
            name
            for name, instance in record.instances.items()
            if instance.has_data and name not in observations
        }
        self._completion_times: dict[tuple[str, int], float] = {}
        """By instance and clone attempt."""
        self._catch_up_times: dict[str, float] = {}
        self._comparison_times: dict[int, float] = {}
        """By the number of the order."""
        primary = observations.get(record.primary.instance) if record.primary else None
        commit_rate = primary.apply_rate if primary else 0.0
        self._resources = resources or FleetResources()
        fleet_timings = self._resources.list_clone_timings(record.spec.engine)
        inputs = record.spec, list(observations.values()), commit_rate, record.clone_timing, fleet_timings
        self._create_durations = functools.partial(CloneDurations, *inputs)
        self._durations = self._create_durations()
        """Of the last modeled clone, or without any host's limits."""
        self.link_size = 0
        """What the donors send for the modeled clones."""
        self._chain_ids: set[str] = set()

    @property
    def page_copy(self) -> PageCopy:
        return self._durations.page_copy

    @property
    def is_copy_rate_assumed(self) -> bool:
        return self._durations.is_copy_rate_assumed

    def get_next_completion(self, now: float) -> float | None:
        times = (
            *self._completion_times.values(),
            *self._catch_up_times.values(),
            *self._comparison_times.values(),
        )
        return min((time for time in times if time > now), default=None)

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
        if configuration.is_final or (instance.is_removed and configuration.errant_set):
            return replace(observation, confirmed_version=configuration.version)
        if configuration.disposition:
            observation = replace(observation, archive=ArchiveStatus(is_complete=True))
        if configuration.disposition is Disposition.DELETION:
            return replace(observation, state=InstanceState.STOPPED)
        if configuration.lifecycle is Lifecycle.STOPPED and self._is_reusable(instance.name, now):
            # Modeled GTIDs have no backlog, so the planner repeats the choice that the real ones imply.
            return replace(observation, has_fingerprint=True, applied_set=history)
        if instance.reuse and instance.name not in self._catch_up_times:
            self._catch_up_times[instance.name] = now + self._estimate_reuse(instance, now)
        if instance.is_removed or not (instance.has_data or self._is_provisioned(record, instance, now)):
            return observation
        if (
            observed
            and instance.has_data
            and observed.state not in (InstanceState.RUNNING, InstanceState.PROVISIONING)
            and not observed.has_fingerprint
            and not ClusterView(record, self._observed, now).is_starting(instance)
        ):
            return replace(observation, state=observed.state, error=observed.error)
        if instance.reuse and now < self._catch_up_times[instance.name]:
            start = {ActivityKind.START: Activity(ActivityState.PROGRESSING)}
            return replace(observation, state=InstanceState.DOWN, activities=start)
        incarnation = (
            (observed and observed.incarnation) or configuration.incarnation or f"new-{instance.name}"
        )
        if incarnation == configuration.restarted_incarnation:
            incarnation = f"restarted-{incarnation}"
        held_set = EMPTY_GTID_SET if instance.is_defective else history
        observation = replace(
            observation,
            state=InstanceState.RUNNING,
            confirmed_version=configuration.version,
            incarnation=incarnation,
            peer_address=instance.peer_address or instance.name,
            engine_version=observed.engine_version if observed else "",
            data_size=observed.data_size if observed else 0,
            compressed_share=observed.compressed_share if observed else 1.0,
            clone_precondition_error=observed.clone_precondition_error if observed else None,
            may_omit_data=observed is not None and observed.may_omit_data,
            settings=self._predict_settings(instance.name, incarnation),
            verification=self._observe_comparison(instance, now),
            nondeterministic_tables=observed.nondeterministic_tables if observed else frozenset(),
            table_scan_number=configuration.table_scan_number or None,
            held_set=held_set,
            applied_set=held_set if now >= self._catch_up_times.get(instance.name, now) else EMPTY_GTID_SET,
        )
        if observed and observed.incarnation == incarnation and self._uses_observed_logs(record):
            return _copy_log(observed, observation)
        return observation

    def _observe_comparison(self, instance: InstanceRecord, now: float) -> VerificationReport | None:
        """Rows are assumed to be equal, unless they are known to differ."""
        if not (order := instance.configuration.verification):
            return None
        if order.number not in self._comparison_times:
            seconds = estimate_comparison(self._observed, self._initial_record, instance.name, order.number)
            self._comparison_times[order.number] = now + seconds
        if now < self._comparison_times[order.number]:
            return VerificationReport(number=order.number)
        if instance.rows.difference is None:
            return VerificationReport(number=order.number, state=VerificationState.EQUAL)
        tables = sorted(instance.rows.difference.tables) or [""]
        differences = tuple(Difference(table=table, reference=order.reference.instance) for table in tables)
        return VerificationReport(
            number=order.number, state=VerificationState.DIFFERENT, differences=differences
        )

    def _uses_observed_logs(self, record: ClusterRecord) -> bool:
        """An election depends on the real logs. While a primary takes writes, their reports are outdated."""
        initial = self._initial_record
        primary = self._observed.get(initial.primary.instance) if initial.primary else None
        is_writing = primary is not None and primary.is_gate_open
        return initial.failover is not None and record.term == initial.term and not is_writing

    def _predict_settings(self, name: str, incarnation: str) -> SettingsReport | None:
        """Return None, which differs from no other report, if a start or new options may change them."""
        observed, initial = self._observed.get(name), self._initial_record.instances.get(name)
        if observed is None or observed.settings is None or initial is None:
            return None
        if initial.configuration.engine_settings != self._initial_record.spec.engine_settings:
            return None
        # An instance that has not served since its start has the values with which it would start again.
        has_start_values = initial.needs_settings_check and not observed.settings.pending_options
        return observed.settings if incarnation == observed.incarnation or has_start_values else None

    def _is_reusable(self, name: str, now: float) -> bool:
        copy, view = (
            self._initial_record.instances.get(name),
            ClusterView(self._initial_record, self._observed, now),
        )
        return (
            copy is None
            or not copy.is_removed
            or isinstance(reuse.assess_data(view, copy), reuse.ReuseIsFaster)
        )

    def _estimate_reuse(self, copy: InstanceRecord, now: float) -> float:
        view, observed = ClusterView(self._initial_record, self._observed, now), self._observed.get(copy.name)
        if view.primary_observation is None or observed is None:
            return self._durations.restart_seconds
        applied_set = observed.applied_set | (copy.retained_set or EMPTY_GTID_SET)
        return reuse.estimate_reuse(view, view.primary_observation, applied_set).reuse_seconds

    def _is_provisioned(self, record: ClusterRecord, instance: InstanceRecord, now: float) -> bool:
        if instance.configuration.provisioning is None:
            return False
        order = instance.clone_order
        key = instance.name, order.attempt if order else 0
        if key not in self._completion_times:
            completion_time = now + self._estimate_provisioning(record, instance.name, order, now)
            self._completion_times[key] = completion_time
            self._catch_up_times[instance.name] = (
                completion_time + self._durations.catch_up_seconds + self._durations.warm_up_seconds
            )
        return now >= self._completion_times[key]

    def _estimate_provisioning(
        self, record: ClusterRecord, name: str, order: CloneOrder | None, now: float
    ) -> float:
        if order is None:
            return self._durations.setup_seconds
        observed = self._observed.get(name)
        if observed and observed.provisioning_phase is ProvisioningPhase.RECOVERING:
            return self._durations.restart_seconds
        progress = observed.clone if observed else None
        chain = order.chain or CloneChain.from_members((ChainMember(name, order.attempt),))
        # A chain omits only the pages that all its members have.
        members = filter(None, (record.instances.get(member.instance) for member in chain.members))
        is_delta = bool(order.seed) or all(has_basis(self._initial_record, member) for member in members)
        limits = self._resources.get_copy_limits(record, record.instances[name])
        self._durations = durations = self._create_durations(has_basis=is_delta, limits=limits)
        if chain.chain_id not in self._chain_ids:
            self._chain_ids.add(chain.chain_id)
            self.link_size += durations.link_size
        progress = progress if progress and progress.attempt == order.attempt else None
        return durations.estimate_clone(progress, record.throttle or None, now)


def _copy_log(observed: Observation, modeled: Observation) -> Observation:
    """A working applier is assumed to finish its backlog at once."""
    return replace(
        modeled,
        held_set=observed.held_set,
        applied_set=observed.applied_set if observed.is_applier_failed else observed.held_set,
        purged_set=observed.purged_set,
        no_op_set=observed.no_op_set,
        continued_incarnations=observed.continued_incarnations,
        exposure=observed.exposure,
        is_applier_failed=observed.is_applier_failed,
        is_relay_log_damaged=observed.is_relay_log_damaged,
        is_log_failed=observed.is_log_failed,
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
