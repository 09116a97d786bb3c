"""Deliver the declared engine settings, and compare the effective ones of each replica with the primary's."""

from collections.abc import Iterable

from msgspec import UNSET

from ackctl.config.host_classes import resolve_engine_settings
from ackctl.protocol.eligibility import find_setting_differences, is_withheld_from_clients
from ackctl.protocol.planner.decisions import Decision, Decisions
from ackctl.protocol.reasons import AwaitingConfirmation, Blocked, SettingsDiffer, Wait
from ackctl.protocol.record import InstanceRecord
from ackctl.protocol.resources import Resources
from ackctl.protocol.steps import RequestBarrier, SetKeyRotation, UpdateEngineSettings
from ackctl.protocol.view import ClusterView


def plan_engine_settings(view: ClusterView, resources: Resources) -> Decisions:
    """This needs no primary, because the previous settings may be why no instance starts."""
    for instance in view.instances:
        configuration, spec = instance.configuration, view.record.spec
        labels = resources.get_host_labels(instance.placement.host)
        if labels is None and spec.mysql.overrides:
            # The class of an unregistered host is unknown, so its instance keeps its options.
            continue
        settings = resolve_engine_settings(spec, labels or UNSET)
        if (configuration.engine_settings, configuration.backup) != (settings, spec.backup):
            yield UpdateEngineSettings(instance.name, labels or UNSET)


def plan_key_rotation(view: ClusterView) -> Decisions:
    """Withhold it on every member, because any can be promoted. A member without a report may still share."""
    members = [instance for instance in view.instances if not instance.is_removed]
    observations = [view.get_live_observation(member) for member in members if member.has_data]
    was_withheld = any(member.configuration.withholds_key_rotation for member in members)
    is_withheld = any(
        item.settings.uses_installed_keyring if item and item.settings else was_withheld
        for item in observations
    )
    for member in members:
        if bool(member.configuration.withholds_key_rotation) != is_withheld:
            yield SetKeyRotation(member.name, is_withheld)


def find_pending_instances(view: ClusterView, option_names: tuple[str, ...]) -> tuple[str, ...]:
    """Return the instances that need a restart for one of `option_names`."""
    return tuple(
        item.instance
        for item in filter(None, map(view.get_live_observation, view.instances))
        if item.settings
        and any(name.removeprefix("loose_") in option_names for name in item.settings.pending_options)
    )


def is_reconnecting(view: ClusterView, replica: InstanceRecord) -> bool:
    evidence = view.get_evidence(replica)
    is_connected = evidence is not None and evidence.is_source_connected
    return view.is_acker(replica) and not is_connected and not view.is_past_grace_period(replica)


def plan_reconnection(view: ClusterView, replicas: Iterable[InstanceRecord]) -> Decision | None:
    """Return None once each acker among `replicas` has received a barrier after its last configuration.

    A receiver counts as connected several round trips before the primary sends to it.
    """
    ackers = [item for item in replicas if view.is_acker(item) and not view.is_past_grace_period(item)]
    if not ackers or view.primary is None:
        return None
    if any(acker.configuration.version > view.primary.configuration.version for acker in ackers):
        return RequestBarrier()
    barrier = view.get_barrier()
    names = tuple(acker.name for acker in ackers if barrier is None or not view.has_received(acker, barrier))
    return Wait(AwaitingConfirmation(names)) if names else None


def explain_withheld_replicas(view: ClusterView) -> Decisions:
    for replica in view.get_retained_instances():
        if replica.is_caught_up and is_withheld_from_clients(view, replica):
            yield Blocked(SettingsDiffer(replica.name, find_setting_differences(view, replica)))
