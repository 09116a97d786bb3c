"""Closes the gate of a deposed primary or a detached replica, which may have no agent, over the network."""

import asyncio

from ackctl.agent.instance.instance import OPERATION_ERRORS, Instance
from ackctl.protocol.configuration import Manifest, Predecessor, PrimaryRole, Role
from ackctl.protocol.timeouts import TIMEOUTS

REMOTE_GATE_TIMEOUT = 2.0
RETRY_DELAY = 0.5


async def close_predecessor_gate(
    instance: Instance, predecessor: Predecessor, *, is_replica: bool = False
) -> str | None:
    """Return why the predecessor may still serve, or None."""
    address = instance.host.settings.translate_address(predecessor.address)
    try:
        async with asyncio.timeout(REMOTE_GATE_TIMEOUT):
            await instance.engine.close_remote_gate(
                predecessor.instance, address, predecessor.incarnation, is_replica=is_replica
            )
    except OPERATION_ERRORS as error:
        return str(error) or f"no answer within {REMOTE_GATE_TIMEOUT:g}s"
    return None


class PredecessorFence:
    """Retries in the background until each predecessor answers or leaves the manifest."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._tasks: dict[Predecessor, asyncio.Task[None]] = {}

    def update_predecessors(self, role: Role, manifest: Manifest | None) -> None:
        """`role` is in effect. A restarted primary has none, and a predecessor may have succeeded it."""
        manifest = manifest if isinstance(role, PrimaryRole) else None
        replicas = (manifest.detached_replicas or ()) if manifest else ()
        predecessors = {*manifest.predecessors, *replicas} if manifest else set()
        for predecessor in self._tasks.keys() - predecessors:
            self._tasks.pop(predecessor).cancel()
        for predecessor in predecessors - self._tasks.keys():
            self._tasks[predecessor] = asyncio.create_task(
                self._retry_closure(predecessor, is_replica=predecessor in replicas)
            )

    async def _retry_closure(self, predecessor: Predecessor, *, is_replica: bool) -> None:
        if is_replica:
            # One that has an agent is admitted meanwhile, which cancels this task.
            await asyncio.sleep(TIMEOUTS.failure_grace_period)
        # A MySQL login can drop a cancellation, so the loop also checks that it is still needed.
        while predecessor in self._tasks and await close_predecessor_gate(
            self._instance, predecessor, is_replica=is_replica
        ):
            await asyncio.sleep(RETRY_DELAY)
