"""The agent starts the stopped applier of a held replica only after it has reported the end of that hold."""

import contextlib

from ackctl.agent.instance.instance import Instance
from ackctl.protocol.configuration import ReplicaRole
from ackctl.protocol.node.engine_status import EngineStatus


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


def report_applier_restart(instance: Instance, status: EngineStatus) -> None:
    """Call before an operation that starts an applier which an operator may have stopped without a hold."""
    is_stopped = status.source_address and not (status.is_applier_running or status.replication_error)
    if is_stopped and not is_hold_in_effect(instance):
        instance.add_notice(
            "applier_restarted", "restarting the stopped applier; `ackctl hold` leaves it stopped"
        )


async def end_hold(instance: Instance, cause: str) -> None:
    if not is_hold_in_effect(instance):
        return
    instance.add_notice("hold_ended", f"its hold has ended early and its applier starts, because {cause}")
    # A full disk is one of the causes, and must not keep the applier from freeing space.
    with contextlib.suppress(OSError):
        await instance.state_file.save(is_hold_ended=True)
    instance.amend_observation(is_hold_ended=True)
