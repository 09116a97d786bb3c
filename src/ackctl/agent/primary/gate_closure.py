"""Closes the write gate, and releases the commits that wait behind it."""

from ackctl.agent.instance.instance import Instance
from ackctl.protocol.node.engine_status import EngineStatus
from ackctl.protocol.node.guarantee import find_guarantee_violation
from ackctl.protocol.node.roles import is_quiescent


async def close_gate(instance: Instance) -> EngineStatus:
    """Return a status read after the gate closed, which is final for `find_guarantee_violation`."""
    await instance.engine.set_gate(is_open=False)
    return await instance.engine.read_status()


async def disable_semi_sync(instance: Instance, status: EngineStatus, purpose: str) -> None:
    """Release every waiting commit, with no success for its client. The engine can end read-only.

    `status` must show a closed gate, or that no commit can wait.
    """
    engine = instance.engine
    if status.is_gate_open:
        assert is_quiescent(status)
        await _release_commits(instance, status, purpose, has_running_writes=False)
        return
    async with engine.exclude_clients() as has_running_writes:
        status = await engine.read_status()
        await _release_commits(instance, status, purpose, has_running_writes=has_running_writes)


async def _release_commits(
    instance: Instance, status: EngineStatus, purpose: str, *, has_running_writes: bool
) -> None:
    _end_guarantee(instance, status)
    if status.has_waiting_commits or has_running_writes:
        instance.state_file.update(released_at=instance.configuration.version)
        instance.add_notice("commits_released", f"released waiting commits behind the closed gate {purpose}")
    # A full disk must not prevent a demotion. If this state is lost, the next agent reports an exposure.
    try:
        await instance.state_file.flush()
    except OSError as error:
        instance.log.error("state_not_stored", error=str(error))
    await instance.engine.set_ack_count(None)


def _end_guarantee(instance: Instance, status: EngineStatus) -> None:
    guarantee = instance.state_file.current.guarantee
    if guarantee and (cause := find_guarantee_violation(guarantee, status)):
        instance.record_exposure(cause)
    instance.state_file.update(guarantee=None, semi_sync_period=None)
