"""Deliver the declared engine settings, and compare the effective ones of each replica with the primary's."""

from ackctl.protocol.planner.decisions import Decisions
from ackctl.protocol.reasons import AwaitingConfirmation, Blocked, SettingsDiffer, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.settings import describe_differences
from ackctl.protocol.steps import ReplaceStoredPassword, UpdateEngineSettings
from ackctl.protocol.view import ClusterView


def plan_engine_settings(view: ClusterView) -> Decisions:
    """This needs no primary, because the previous settings may be why no instance starts."""
    for instance in view.instances:
        if instance.configuration.engine_settings != view.record.spec.engine_settings:
            yield UpdateEngineSettings(instance.name)


def plan_password_replacement(view: ClusterView, primary: InstanceRecord) -> Decisions:
    """The primary goes first, and keeps its sessions. Connected replicas then reconnect one at a time."""
    if primary.configuration.stores_password:
        yield ReplaceStoredPassword(primary.name)
    for replica in view.replicas:
        if not replica.configuration.stores_password:
            continue
        observation = view.get_live_observation(replica)
        if not (observation and observation.is_source_connected):
            yield ReplaceStoredPassword(replica.name)
        awaited_names = tuple(other.name for other in view.replicas if is_reconnecting(view, other))
        if not view.get_evidence(primary):
            awaited_names = (primary.name,)
        yield (
            Wait(AwaitingConfirmation(awaited_names))
            if awaited_names
            else ReplaceStoredPassword(replica.name)
        )


def is_reconnecting(view: ClusterView, replica: InstanceRecord) -> bool:
    evidence = view.get_evidence(replica)
    is_connected = evidence is not None and evidence.is_source_connected
    return view.is_acker(replica) and not is_connected and not view.is_past_grace_period(replica)


def find_differences(view: ClusterView, replica: InstanceRecord) -> tuple[str, ...]:
    return describe_differences(view.get_live_observation(replica), view.primary_observation)


def is_withheld_from_clients(view: ClusterView, replica: InstanceRecord) -> bool:
    """It still acks. One that has served goes on, or a change on the primary would end all reads."""
    return replica.needs_settings_check and bool(find_differences(view, replica))


def may_serve_clients(view: ClusterView, replica: InstanceRecord) -> bool:
    is_unchecked = replica.needs_settings_check and view.get_live_observation(replica) is None
    return not is_unchecked and not is_withheld_from_clients(view, replica)


def explain_withheld_replicas(view: ClusterView) -> Decisions:
    for replica in view.get_retained_instances():
        if replica.is_caught_up and is_withheld_from_clients(view, replica):
            yield Blocked(SettingsDiffer(replica.name, find_differences(view, replica)))
