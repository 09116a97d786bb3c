"""Rules 17 and 18: delete a cluster after `removal_retention`, or release it while it is healthy."""

from ackctl.config.spec import ENCRYPTION_OPTION_NAMES
from ackctl.config.times import format_time
from ackctl.protocol.configuration import Disposition, Lifecycle
from ackctl.protocol.lifecycle_reasons import (
    ClusterDeleted,
    ClusterReleased,
    ClusterStopped,
    DeletionPaused,
    DeletionUnconfirmed,
    ReleaseNeedsRestart,
    ReleaseNeedsUpgrade,
    ReleasePending,
)
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.planner.archive import check_archive_for_deletion, check_archive_for_release
from ackctl.protocol.planner.decisions import Decisions, check_lag
from ackctl.protocol.planner.lag import is_draining
from ackctl.protocol.planner.preparation import explain_hold
from ackctl.protocol.planner.settings import find_pending_instances, is_reconnecting, plan_reconnection
from ackctl.protocol.planner.tracking import plan_notices
from ackctl.protocol.reasons import AwaitingConfirmation, Blocked, Wait
from ackctl.protocol.record import Decommission
from ackctl.protocol.resources import Resources, get_retention_deadline
from ackctl.protocol.steps import CompleteResize, FailClone, ForgetInstance
from ackctl.protocol.steps.decommission import (
    DeleteCluster,
    FreeClusterName,
    PrepareRelease,
    ReleaseCluster,
    ReviveCluster,
    StopCluster,
)
from ackctl.protocol.view import ClusterView


def is_out_of_service(view: ClusterView) -> bool:
    """Return whether `plan_decommission` replaces every other operation, failovers included."""
    decommission = view.record.decommission
    if decommission and (decommission.is_final or decommission.disposition is Disposition.DELETION):
        return True
    return any(instance.configuration.disposition is Disposition.DELETION for instance in view.instances)


def plan_decommission(view: ClusterView, resources: Resources) -> Decisions:
    record, decommission = view.record, view.record.decommission
    for name, instance in record.instances.items():
        if observation := view.observations.get(name):
            yield from plan_notices(instance, observation)
    if decommission and decommission.is_final:
        yield from _plan_completion(view, decommission, resources)
    elif decommission and decommission.disposition is Disposition.DELETION:
        yield from _plan_retention(view, decommission, resources)
    else:
        yield ReviveCluster()


def _complete_generation(view: ClusterView) -> Decisions:
    if view.record.completed_generation < view.record.generation:
        yield CompleteResize(view.record.generation)


def _explain_unconfirmed(view: ClusterView, names: tuple[str, ...]) -> Wait | Blocked:
    if view.record.disposition is Disposition.DELETION and view.observations.keys().isdisjoint(names):
        return Blocked(
            DeletionUnconfirmed(tuple(view.record.instances[name].placement.host for name in names))
        )
    return Wait(AwaitingConfirmation(names))


def _plan_retention(view: ClusterView, decommission: Decommission, resources: Resources) -> Decisions:
    record = view.record
    if decommission.stopped_at is None:
        for instance in view.instances:
            if order := instance.clone_order:
                yield FailClone(instance.name, order.donor.instance, "the cluster is being deleted")
        yield StopCluster(record.spec.removal_retention)
        return
    if unconfirmed_names := view.get_unconfirmed_stops():
        yield _explain_unconfirmed(view, unconfirmed_names)
        return
    if outcome := check_archive_for_deletion(view):
        yield outcome
        return
    deadline = get_retention_deadline(record, decommission.stopped_at, view.now, resources)
    if record.is_paused:
        yield Wait(DeletionPaused(record.name))
    elif view.now >= deadline:
        yield DeleteCluster()
    else:
        yield from _complete_generation(view)
        yield Wait(ClusterStopped(record.name, format_time(deadline)), deadline)


def _plan_completion(view: ClusterView, decommission: Decommission, resources: Resources) -> Decisions:
    record, is_deletion = view.record, decommission.disposition is Disposition.DELETION
    unconfirmed_names = []
    for name, instance in record.instances.items():
        observation = view.get_current_observation(instance)
        state = observation.state if observation else None
        is_released = state is InstanceState.RELEASED and observation and observation.confirmed_version
        if not instance.configuration.is_final:
            yield DeleteCluster()  # A recovery orders no deletion itself.
        elif (
            is_deletion
            and instance.configuration.lifecycle is Lifecycle.RELEASED
            and not instance.configuration.is_name_freed
        ):
            yield FreeClusterName(name)
        elif (
            state is InstanceState.DELETED
            or (is_released and is_deletion)
            or not resources.is_host_registered(instance.placement.host)
        ):
            yield ForgetInstance(name)
        elif not is_released and (is_deletion or instance.configuration.lifecycle is Lifecycle.RELEASED):
            unconfirmed_names.append(name)
    if unconfirmed_names:
        yield _explain_unconfirmed(view, tuple(unconfirmed_names))
    else:
        yield from _complete_generation(view)
        yield Wait(ClusterDeleted() if is_deletion else ClusterReleased())


def plan_release(view: ClusterView, resources: Resources) -> Decisions:
    """A replica reconnects when it stores or erases its password, so only one does at a time.

    The primary goes first, and prepares its log for those reconnections.
    """
    record = view.record
    disposition = record.decommission.disposition if record.decommission else None
    if disposition and (names := _find_unsettled_names(view)):
        yield from filter(None, (explain_hold(view, replica) for replica in view.replicas))
        yield Wait(ReleasePending(names))
        return
    # A primary that restarted first would encrypt tables for which its replicas have no keyring.
    if disposition and (
        names := _find_installed_keyring_users(view) or find_pending_instances(view, ENCRYPTION_OPTION_NAMES)
    ):
        yield Blocked(ReleaseNeedsRestart(record.name, names))
        return
    if disposition and (names := _find_pending_upgrades(view, resources)):
        yield Blocked(ReleaseNeedsUpgrade(record.name, names))
        return
    primary = view.primary
    if primary and primary.configuration.disposition is not disposition:
        yield PrepareRelease(primary.name, disposition)
        return
    for replica in view.replicas:
        if replica.configuration.disposition is not disposition:
            names = tuple(other.name for other in view.replicas if is_reconnecting(view, other))
            if primary and not view.get_evidence(primary):
                names += (primary.name,)
            prepared = (other for other in view.replicas if other.configuration.disposition is disposition)
            if names:
                yield Wait(AwaitingConfirmation(names))
            else:
                yield plan_reconnection(view, prepared) or PrepareRelease(replica.name, disposition)
            return
    if disposition:
        yield (
            plan_reconnection(view, view.replicas)
            or check_archive_for_release(view)
            or check_lag(view, view.replicas, len(view.replicas), record.spec.max_replica_lag)
            or ReleaseCluster()
        )


def _find_installed_keyring_users(view: ClusterView) -> tuple[str, ...]:
    """Without an agent, their own keyring would lack each later key, and a shared one can lack any."""
    observations = filter(None, map(view.get_live_observation, view.instances))
    return tuple(
        item.instance for item in observations if item.settings and item.settings.uses_installed_keyring
    )


def _find_pending_upgrades(view: ClusterView, resources: Resources) -> tuple[str, ...]:
    """Only an agent lets the release that has crashed recover the files before their upgrade."""
    return tuple(
        instance.name
        for instance in view.instances
        if (observation := view.get_live_observation(instance))
        and observation.engine_version
        and observation.settings
        and (observation.settings.program_version or resources.get_mysqld_version(instance.placement.host))
        not in ("", observation.engine_version)
    )


def _find_unsettled_names(view: ClusterView) -> tuple[str, ...]:
    """Nothing repairs an instance or deletes a retained copy after the release."""
    record, primary = view.record, view.get_evidence(view.primary)
    settled_names = {
        replica.name
        for replica in view.get_retained_instances()
        if view.is_ready(replica)
        and not (replica.needs_settings_check or is_draining(replica) or replica.configuration.is_held)
    }
    if (
        primary
        and primary.is_gate_open
        and view.has_barrier_passed()
        and not record.switchover
        and (record.ack_count, len(view.replicas)) == (record.spec.ack_count, record.spec.replicas)
    ):
        settled_names.add(primary.instance)
    return tuple(
        name
        for name, instance in record.instances.items()
        if name not in settled_names and not instance.configuration.is_final
    )
