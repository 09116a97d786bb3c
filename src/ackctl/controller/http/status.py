"""Conversion of records and observations to the API's status types."""

import time
from collections.abc import Mapping
from types import MappingProxyType
from typing import NamedTuple

from msgspec import UNSET

from ackctl.api.types import (
    CONVERGED_STATES,
    CloneStatus,
    ClusterStateName,
    ClusterStatus,
    InstanceDiskStatus,
    InstanceStatus,
    LimitStatus,
    OrphanStatus,
)
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.capacity.retained import create_retained_statuses
from ackctl.controller.capacity.status import create_instance_disk_status
from ackctl.controller.http.backup_status import (
    create_archive_summary,
    create_backup_status,
    create_restore_status,
)
from ackctl.controller.http.pacing_status import create_limit_status, create_throttle_status
from ackctl.controller.http.verification_status import (
    create_comparison_status,
    create_verification_status,
    get_verification_time,
)
from ackctl.controller.monitoring.failover_time import estimate_failover_seconds
from ackctl.controller.monitoring.progress import PhaseStart, estimate_remaining_seconds
from ackctl.controller.monitoring.reports import is_held
from ackctl.controller.monitoring.switchover import is_switching_over
from ackctl.controller.monitoring.writes import count_working_ackers, get_confirmed_ack_count, get_write_state
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol.configuration import Lifecycle, ReplicaRole
from ackctl.protocol.instance.provisioning import ProvisioningPhase
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.pacing import LimitKind
from ackctl.protocol.planner import Progress
from ackctl.protocol.planner.throttle import is_throttle_confirmed
from ackctl.protocol.record import ClusterRecord, InstanceRecord
from ackctl.protocol.settings import describe_differences
from ackctl.protocol.status import get_cluster_state, get_instance_state
from ackctl.protocol.view import ClusterView
from ackctl.protocol.zone_loss import list_critical_zones

UNOBSERVED_CODE = "unobserved"
STEP_CODE = "storing_step"
SWITCHOVER_CODE = "switching_over"
_UNSUPERVISED_STATES = InstanceState.STOPPED, InstanceState.RELEASED


class Assessment(NamedTuple):
    state: ClusterStateName
    reason: str
    reason_code: str
    next_action: str | None = None


def is_settled(status: Assessment | ClusterStatus) -> bool:
    """Whether only an operator or a fault changes the state."""
    return (
        status.state in (*CONVERGED_STATES, "blocked", "paused") or status.reason_code == "servers_unguarded"
    )


def assess_unobserved(record: ClusterRecord, reason: str) -> Assessment:
    is_resizing = record.generation > record.completed_generation
    state: ClusterStateName = "paused" if record.is_paused else "resizing" if is_resizing else "degraded"
    return Assessment(state, reason, UNOBSERVED_CODE)


def assess_progress(
    record: ClusterRecord, observations: Mapping[str, Observation], progress: Progress
) -> Assessment:
    """Assess the stored `record`. It is not ready while `progress` holds steps that are not stored yet."""
    state: ClusterStateName = get_cluster_state(progress.record, observations, progress.outcome).value
    if state in CONVERGED_STATES and progress.steps:
        return assess_unobserved(record, progress.steps[0].describe())._replace(reason_code=STEP_CODE)
    reason = progress.outcome.reason
    return Assessment(state, reason.describe(), reason.code, reason.next_action)


def _may_be_switchover(assessment: Assessment) -> bool:
    if assessment.state == "degraded":
        return assessment.reason_code not in (
            UNOBSERVED_CODE,
            "replica_lagging",
            "xa_transactions_unresolved",
            "servers_unguarded",
        )
    return assessment.reason_code == "gate_closed"


def create_cluster_status(
    cluster: StoredCluster,
    observations: Mapping[str, Observation],
    assessment: Assessment,
    resources: FleetResources,
    controller: str | None,
    stall_durations: Mapping[str, float],
    phase_starts: Mapping[str, PhaseStart] = MappingProxyType({}),
) -> ClusterStatus:
    record = cluster.record
    primary = observations.get(record.primary.instance) if record.primary else None
    queued_clones = {
        clone.instance: CloneStatus(
            queue_position=resources.get_position(clone), queue_budget=resources.find_exhausted_budget(clone)
        )
        for clone in cluster.queued_clones
    }
    view = ClusterView(record, observations, time.time())
    if _may_be_switchover(assessment) and is_switching_over(view, cluster.incident_times or {}):
        state: ClusterStateName = "paused" if record.is_paused else "resizing"
        assessment = Assessment(state, "a switchover is in progress", SWITCHOVER_CODE)
    writes = get_write_state(view)
    statistics = primary.commit_statistics if primary and writes == "accepted" else None
    if record.throttle and record.throttle.is_suspending(view.now):
        stall_durations = {}
    is_progressing = not (stall_durations or is_held(cluster))
    is_rate_known = writes != "unknown" and not (
        view.primary and view.primary.configuration.lifecycle is Lifecycle.RELEASED
    )
    critical_zones = list_critical_zones(view)
    return ClusterStatus(
        name=record.name,
        state=assessment.state,
        reason=assessment.reason,
        reason_code=assessment.reason_code,
        next_action=_get_next_action(record, assessment),
        is_paused=record.is_paused,
        generation=record.generation,
        completed_generation=record.completed_generation,
        spec=record.spec,
        primary=record.primary.instance if record.primary else None,
        ack_count=get_confirmed_ack_count(view),
        connected_acker_count=primary.connected_acker_count if primary else 0,
        is_gate_open=primary.is_gate_open if primary and primary.state not in _UNSUPERVISED_STATES else None,
        working_acker_count=count_working_ackers(view),
        writes=writes,
        commit_latency=primary.commit_latency if primary and writes == "accepted" else None,
        commit_p99=statistics.recent_p99 if statistics else None,
        commit_rate=(primary.apply_rate if primary else 0.0) if is_rate_known else UNSET,
        remaining_seconds=estimate_remaining_seconds(view, queued_clones, resources, phase_starts)
        if is_progressing
        else None,
        estimated_failover_seconds=estimate_failover_seconds(view) if writes == "accepted" else None,
        survives_zone_loss=None if critical_zones is None else not critical_zones,
        critical_zones=tuple(critical_zones or ()),
        commit_delay=primary.commit_delay if primary and writes == "accepted" else 0.0,
        discard_count=cluster.discard_count,
        failed_over_at=cluster.failed_over_at,
        incident_times=cluster.incident_times or {},
        queue_position=min(map(resources.get_position, cluster.queued_clones), default=None),
        controller=controller,
        verified_at=get_verification_time(record),
        verification=create_verification_status(record),
        verification_error=record.verification_error,
        archive=create_archive_summary(view),
        backup=create_backup_status(view),
        throttle=create_throttle_status(view),
        is_throttle_confirmed=is_throttle_confirmed(view),
        retained_copies=create_retained_statuses(ClusterView(record, observations, time.time()), resources),
        orphans=tuple(OrphanStatus(orphan.instance, orphan.host) for orphan in record.orphans),
        instances=tuple(
            _create_instance_status(
                record,
                instance,
                observations,
                queued_clones.get(name),
                stall_durations.get(name),
                create_instance_disk_status(resources, instance),
            )
            for name, instance in record.instances.items()
            if not instance.is_removed or instance.configuration.lifecycle is Lifecycle.RELEASED
        ),
    )


def _get_next_action(record: ClusterRecord, assessment: Assessment) -> str | None:
    if not (record.is_paused and assessment.state == "degraded") or assessment.reason_code == "paused":
        return assessment.next_action
    advice = f"the cluster is paused, so no instance is added until `ackctl resume {record.name}`"
    return "; ".join(filter(None, (assessment.next_action, advice)))


def _create_instance_status(
    record: ClusterRecord,
    instance: InstanceRecord,
    observations: Mapping[str, Observation],
    queued_clone: CloneStatus | None,
    stalled_seconds: float | None,
    disk: InstanceDiskStatus | None,
) -> InstanceStatus:
    observation = observations.get(instance.name) or Observation(
        cluster=record.name, instance=instance.name, state=InstanceState.DOWN
    )
    role = instance.configuration.role
    is_configured_incarnation = observation.incarnation == instance.configuration.incarnation
    is_receiving = is_configured_incarnation and observation.is_source_connected
    limit = create_limit_status(record, instance, observation)
    clone = _create_clone_status(instance, observation, queued_clone, stalled_seconds, limit)
    return InstanceStatus(
        name=instance.name,
        role="primary" if record.primary and record.primary.instance == instance.name else "replica",
        state=get_instance_state(record, instance.name, observations),
        acking=isinstance(role, ReplicaRole) and role.acking and is_receiving,
        host=instance.placement.host,
        zone=instance.placement.zone,
        address=observation.client_address,
        agent_address=instance.placement.agent_address,
        engine_version=observation.engine_version,
        pending_options=observation.settings.pending_options if observation.settings else (),
        differing_settings=describe_differences(
            observation, observations.get(record.primary.instance) if record.primary else None
        ),
        warnings=observation.warnings,
        lag_seconds=observation.lag_seconds,
        is_draining=(isinstance(role, ReplicaRole) and role.draining) or observation.refuses_readers,
        is_held=instance.configuration.is_held and not observation.is_hold_ended
        if observation.confirmed_version == instance.configuration.version
        else None,
        busy_with=observation.get_apply_detail(),
        apply_rate=observation.apply_rate,
        data_size=observation.data_size or (_estimate_data_size(disk) if disk and instance.has_data else 0),
        clone=clone,
        limited_by=None if clone else limit,
        disk=disk,
        replacement_cause=instance.replacement_cause,
        verified_at=instance.rows.verified_at,
        comparison=create_comparison_status(instance, observation),
        difference=instance.rows.difference.detail if instance.rows.difference else None,
        error=observation.error
        or (observation.clone.error if observation.clone else None)
        or instance.clone_error,
    )


def _estimate_data_size(disk: InstanceDiskStatus) -> int:
    """The agent measures the files also while the engine does not answer."""
    return max(0, disk.total_size - disk.log_size - disk.relay_log_size)


def _create_clone_status(
    instance: InstanceRecord,
    observation: Observation,
    queued_clone: CloneStatus | None,
    stalled_seconds: float | None,
    limit: LimitStatus | None,
) -> CloneStatus | None:
    order, progress = instance.clone_order, observation.clone
    if observation.provisioning_phase is ProvisioningPhase.RECOVERING:
        return None
    if order is None:
        return create_restore_status(instance, progress, limit) or queued_clone
    chain = tuple(member.instance for member in order.chain.members) if order.chain else (instance.name,)
    if progress is None or progress.attempt != order.attempt:
        return CloneStatus(donor=order.donor.instance, chain=chain, attempt=order.attempt)
    rate = 0.0 if stalled_seconds else progress.rate
    is_suspended = limit is not None and limit.kind == LimitKind.SUSPENSION
    remaining_bytes = max(0, progress.total_bytes - progress.copied_bytes)
    return CloneStatus(
        donor=order.donor.instance,
        chain=chain,
        attempt=order.attempt,
        copied_bytes=progress.copied_bytes,
        total_bytes=progress.total_bytes,
        rate=rate,
        link_bytes=progress.link_bytes,
        link_rate=0.0 if stalled_seconds else progress.link_rate,
        has_basis=progress.has_basis,
        rate_limit=progress.rate_limit,
        limited_by=limit,
        remaining_seconds=remaining_bytes / rate
        if rate and progress.total_bytes and not is_suspended
        else None,
        stalled_seconds=stalled_seconds,
    )
