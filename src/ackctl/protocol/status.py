"""The states that operators see."""

from collections.abc import Mapping
from enum import StrEnum

from ackctl.protocol.configuration import FENCED_ROLE, Disposition, PreparationKind, ReplicaRole
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.eligibility import is_withheld_from_clients
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.instance.health import HealthState
from ackctl.protocol.lifecycle_reasons import Decommissioned, ServersUnguarded
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.planner.lag import is_draining
from ackctl.protocol.reasons import Blocked, Converged, ReplicaLagging, Wait, XaTransactionsUnresolved
from ackctl.protocol.record import VOLUNTARY_CAUSES, ClusterRecord, InstanceRecord
from ackctl.protocol.verification_reasons import VerifyingSuspectTables
from ackctl.protocol.view import ClusterView


class ClusterState(StrEnum):
    READY = "ready"
    RESIZING = "resizing"
    DEGRADED = "degraded"
    BLOCKED = "blocked"
    PAUSED = "paused"
    DELETED = "deleted"
    RELEASED = "released"


def get_cluster_state(
    record: ClusterRecord, observations: Mapping[str, Observation], outcome: Wait | Blocked
) -> ClusterState:
    """`outcome` is the planner's result for `record` and `observations`."""
    if isinstance(outcome, Blocked):
        return ClusterState.BLOCKED
    if isinstance(outcome.reason, Decommissioned):
        return ClusterState.RELEASED if record.disposition is Disposition.RELEASE else ClusterState.DELETED
    if isinstance(outcome.reason, Converged):
        return ClusterState.DEGRADED if isinstance(outcome.reason, ServersUnguarded) else ClusterState.READY
    if isinstance(outcome.reason, ReplicaLagging | XaTransactionsUnresolved | VerifyingSuspectTables):
        return ClusterState.DEGRADED
    is_in_service = not record.is_ended and record.disposition is not Disposition.DELETION
    if (
        is_in_service
        and record.established_ack_count
        and _is_degraded(ClusterView(record, observations, now=0.0))
    ):
        return ClusterState.DEGRADED
    return ClusterState.PAUSED if record.is_paused else ClusterState.RESIZING


def _is_degraded(view: ClusterView) -> bool:
    record, primary = view.record, view.primary_observation
    if record.failover or primary is None or not (primary.is_gate_open or record.switchover):
        return True
    if primary.is_disk_slow or record.ack_count < min(record.established_ack_count, record.spec.ack_count):
        return True
    # An added replica or a successor is disconnected until it attaches, which is no degradation.
    is_resizing = record.completed_generation < record.generation or any(
        instance.replacement_cause in VOLUNTARY_CAUSES
        for instance in record.instances.values()
        if not instance.is_removed
    )
    return any(
        replica.needs_repair
        or replica.ack_failure_count
        or view.get_live_observation(replica) is None
        or (_has_failed_in_resize(view, replica) if is_resizing else not view.is_healthy(replica))
        for replica in view.replicas
        if replica.has_data
        and not replica.is_leaving
        and not record.is_restarting(replica.name)
        and not (replica.reuse and is_resizing)
    )


def _has_failed_in_resize(view: ClusterView, replica: InstanceRecord) -> bool:
    """A replica reconnects when it starts to ack. If that takes long, it gets an `ack_failure_count`."""
    health = view.get_health(replica)
    is_reconnecting = health.state in (HealthState.CONNECTING, HealthState.DISCONNECTED) and not health.detail
    return view.is_acker(replica) and health.state is not HealthState.HEALTHY and not is_reconnecting


def get_instance_state(
    record: ClusterRecord, instance_name: str, observations: Mapping[str, Observation]
) -> str:
    instance, observation = record.instances[instance_name], observations.get(instance_name)
    if instance.is_removed:
        return instance.configuration.lifecycle.value
    if instance.rows.difference:
        return str(DefectKind.DIVERGED)
    if instance.is_defective:
        return str(instance.replacement_cause)
    if instance.is_leaving:
        return "removing"
    if observation is None:
        return "unreachable" if instance.has_data else "provisioning"
    if not record.is_managed and observation.incarnation != instance.configuration.incarnation:
        return "unverified"
    if observation.state is InstanceState.STOPPED:
        return "recovering" if instance.configuration.is_supervised else "stopped"
    if not instance.configuration.is_supervised:
        return "stopping"
    if (
        record.is_restarting(instance_name)
        and instance.configuration.role == FENCED_ROLE
        and not observation.error
    ):
        return "restarting"
    if observation.state is InstanceState.DOWN:
        start = observation.activities.get(ActivityKind.START)
        return "recovering" if start and start.state is ActivityState.PROGRESSING else "down"
    if not instance.has_data and observation.state is not InstanceState.RUNNING:
        return "cloning" if instance.clone_order else "provisioning"
    if observation.state is not InstanceState.RUNNING:
        return observation.state.value
    if (
        instance.configuration.role == FENCED_ROLE
        or observation.incarnation != instance.configuration.incarnation
    ):
        return "fenced"
    if instance.member == record.primary:
        return "serving" if observation.is_gate_open else "gated"
    if observation.is_applier_failed or observation.is_log_failed:
        return "stalled"
    view = ClusterView(record, observations, now=0.0)
    if not observation.is_source_connected:
        return "catching_up" if view.get_health(instance).state is HealthState.CONNECTING else "disconnected"
    if view.get_health(instance).state is HealthState.INCOMPLETE:
        return str(DefectKind.INCOMPLETE)
    if instance.configuration.is_held and not observation.is_hold_ended:
        return "held"
    if instance.get_preparation(PreparationKind.STOP):
        return "draining"
    if instance.get_preparation(PreparationKind.SERVICE) and not instance.is_caught_up:
        return "warming_up"
    if observation.get_apply_detail():
        return "busy"
    if not instance.is_caught_up:
        return "catching_up"
    if is_withheld_from_clients(view, instance) or observation.own_branch_count:
        return "withheld"
    is_lagging = (observation.lag_seconds or 0.0) > record.spec.max_replica_lag
    if is_lagging or is_draining(instance):
        return "lagging"
    role = instance.configuration.role
    is_serving = isinstance(role, ReplicaRole) and role.serving and not observation.refuses_readers
    return "serving" if is_serving else "withheld"
