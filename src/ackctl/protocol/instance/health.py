"""The health of one instance, from its record and its agent's last report. It reads no clock."""

from enum import Enum

from msgspec import Struct

from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.safety.evidence import ClusterEvidence
from ackctl.protocol.timeouts import TIMEOUTS

ACK_RETRY_DELAYS = (0.0, 10.0, 60.0, 300.0)
"""Seconds from each consecutive failure of an acker to its next attempt. After one more it is unhealthy."""


class HealthState(Enum):
    """Each value is the text that operators see. Every state but `HEALTHY` starts `unhealthy_since`."""

    HEALTHY = ""
    """Includes a start, a recovery or a clone that progresses, and a planned detachment."""
    UNREACHABLE = "its agent is unreachable"
    PROVISIONING_FAILED = "its provisioning has failed"
    START_FAILED = "its start has failed"
    START_STALLED = "its start makes no progress"
    NOT_RUNNING = "it is not running"
    LOG_FAILED = "it cannot write its log or read its data"
    CONFIGURATION_FAILED = "its agent cannot apply its configuration"
    ACKS_FAILED = f"it has failed as an acker {len(ACK_RETRY_DELAYS) + 1} times; restart it to retry"
    ERRANT = "it has transactions that the primary lacks, and acks only until its replacement does"
    INCOMPLETE = "it lacks transactions that the primary will not send"
    APPLIER_FAILED = "its applier makes no progress"
    CONNECTING = "it has not connected to the primary yet"
    """It reports no error, and is new or has not caught up since its start or the last failover."""
    DISCONNECTED = "it is not connected to the primary"


class Health(Struct, frozen=True):
    state: HealthState
    detail: str | None = None

    def describe(self) -> str:
        """Return why the instance is unhealthy, or an empty string."""
        if self.state is HealthState.NOT_RUNNING:
            return f"it is {self.detail}"
        if self.state in (HealthState.PROVISIONING_FAILED, HealthState.START_FAILED) and self.detail:
            return self.detail
        return f"{self.state.value} ({self.detail})" if self.detail else self.state.value


HEALTHY = Health(HealthState.HEALTHY)


def is_past_grace_period(instance: InstanceRecord, now: float) -> bool:
    since = instance.unhealthy_since
    return since is not None and now >= since + TIMEOUTS.failure_grace_period


def is_configuration_failing(instance: InstanceRecord, observation: Observation) -> bool:
    """The agent cannot store the recorded configuration, or cannot apply it."""
    return observation.error is not None and observation.confirmed_version != instance.configuration.version


def is_configuration_unstored(instance: InstanceRecord, observation: Observation) -> bool:
    return observation.error is not None and observation.accepted_version < instance.configuration.version


def assess_health(cluster: ClusterEvidence, instance: InstanceRecord) -> Health:
    observation = cluster.observations.get(instance.name)
    if observation is None:
        return Health(HealthState.UNREACHABLE)
    state, error = observation.state, observation.error
    if state is InstanceState.DOWN and (start := cluster.get_activity(instance, ActivityKind.START)):
        if start.state is ActivityState.FAILED:
            return Health(HealthState.START_FAILED, start.detail)
        return HEALTHY if cluster.is_starting(instance) else Health(HealthState.START_STALLED)
    if not instance.has_data and state not in (InstanceState.DOWN, InstanceState.UNRESPONSIVE):
        return HEALTHY if error is None else Health(HealthState.PROVISIONING_FAILED, error)
    if state is not InstanceState.RUNNING:
        return Health(HealthState.NOT_RUNNING, f"{state} ({error})" if error else state)
    if observation.is_log_failed:
        return Health(HealthState.LOG_FAILED, error)
    if instance is cluster.primary and is_configuration_unstored(instance, observation):
        return Health(HealthState.CONFIGURATION_FAILED, error)
    if instance is cluster.primary or instance.is_leaving:
        return HEALTHY
    return _assess_replica(cluster, instance, observation)


def _assess_replica(cluster: ClusterEvidence, replica: InstanceRecord, observation: Observation) -> Health:
    if is_configuration_failing(replica, observation):
        return Health(HealthState.CONFIGURATION_FAILED, observation.error)
    if replica.ack_failure_count > len(ACK_RETRY_DELAYS):
        return Health(HealthState.ACKS_FAILED)
    if cluster.is_errant_acker(replica):
        return Health(HealthState.ERRANT)
    if skipped_set := cluster.get_skipped_set(replica):
        return Health(HealthState.INCOMPLETE, str(skipped_set))
    if observation.is_applier_failed:
        return Health(HealthState.APPLIER_FAILED, observation.error)
    if observation.is_source_connected or cluster.is_detached_for_restart(replica):
        return HEALTHY
    primary = cluster.primary_observation
    if primary and primary.is_allow_list_deferred and not cluster.is_acker(replica):
        return HEALTHY  # A replacement would wait for the same backup.
    # A new replica connects a second time when it starts to ack.
    is_new = replica.added_generation > cluster.record.completed_generation
    if (replica.is_caught_up and not is_new) or replica.ack_failure_count or observation.error:
        return Health(HealthState.DISCONNECTED, observation.error)
    return Health(HealthState.CONNECTING)
