"""The agent starts the stopped applier of a held replica only after it has reported the end of that hold."""

import contextlib

from ackctl.agent.instance.instance import Instance


async def end_hold(instance: Instance, cause: str) -> None:
    if not instance.is_hold_confirmed or instance.state_file.current.is_hold_ended:
        return
    instance.add_notice("hold_ended", f"its hold has ended early and its applier starts, because {cause}")
    # A full disk is one of the causes, and must not keep the applier from freeing space.
    with contextlib.suppress(OSError):
        await instance.state_file.save(is_hold_ended=True)
    instance.amend_observation(is_hold_ended=True)


async def end_hold_if_applier_stopped(instance: Instance, cause: str) -> None:
    """Call before an operation that starts a stopped applier."""
    if instance.is_hold_confirmed and not (await instance.engine.read_status()).is_applier_running:
        await end_hold(instance, cause)
