"""The agent starts the stopped applier of a held replica only after it has reported the end of that hold."""

import contextlib

from ackctl.agent.instance.instance import Instance
from ackctl.protocol.configuration import ReplicaRole


def is_hold_in_effect(instance: Instance) -> bool:
    return instance.is_hold_confirmed and not instance.state_file.current.is_hold_ended


def find_hold_conflict(instance: Instance, *, has_source: bool) -> str | None:
    """Return why the applier of a held instance must run, or None."""
    configuration = instance.configuration
    if not isinstance(configuration.role, ReplicaRole):
        return "it is promoted"
    if instance.is_receiver_paused:
        return "its disk is nearly full"
    return None if has_source or configuration.is_hold_strict else "it is detached from its source"


def may_applier_stay_stopped(instance: Instance, role: ReplicaRole) -> bool:
    if not instance.configuration.is_held or instance.state_file.current.is_hold_ended:
        return False
    return find_hold_conflict(instance, has_source=role.source is not None) is None


async def end_hold(instance: Instance, cause: str) -> None:
    if not is_hold_in_effect(instance):
        return
    instance.add_notice("hold_ended", f"its hold has ended early and its applier starts, because {cause}")
    # A full disk is one of the causes, and must not keep the applier from freeing space.
    with contextlib.suppress(OSError):
        await instance.state_file.save(is_hold_ended=True)
    instance.amend_observation(is_hold_ended=True)
