"""Closes the gate of a deposed primary over the network, because it may have no agent."""

import asyncio

from ackctl.agent.instance import OPERATION_ERRORS, Instance
from ackctl.protocol.configuration import Configuration, Predecessor, PrimaryRole

REMOTE_GATE_TIMEOUT = 2.0
RETRY_DELAY = 0.5


async def close_predecessor_gate(instance: Instance, predecessor: Predecessor) -> str | None:
    """Return why the predecessor may still serve, or None."""
    address = instance.host.settings.translate_address(predecessor.address)
    try:
        async with asyncio.timeout(REMOTE_GATE_TIMEOUT):
            await instance.engine.close_remote_gate(predecessor.instance, address, predecessor.incarnation)
    except OPERATION_ERRORS as error:
        return str(error) or f"no answer within {REMOTE_GATE_TIMEOUT:g}s"
    return None


def find_predecessor(configuration: Configuration) -> Predecessor | None:
    """Return the predecessor in a primary's role, while it is a member of the cluster."""
    role, manifest = configuration.role, configuration.manifest
    if not isinstance(role, PrimaryRole) or role.predecessor is None:
        return None
    is_member = manifest is None or role.predecessor.instance in dict(manifest.members)
    return role.predecessor if is_member else None


class PredecessorFence:
    """Retries in the background until the predecessor answers or leaves the cluster."""

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._predecessor: Predecessor | None = None
        self._task: asyncio.Task[None] | None = None

    def set_predecessor(self, predecessor: Predecessor | None) -> None:
        if predecessor == self._predecessor:
            return
        if self._task:
            self._task.cancel()
        self._predecessor = predecessor
        self._task = asyncio.create_task(self._retry_closure(predecessor)) if predecessor else None

    async def _retry_closure(self, predecessor: Predecessor) -> None:
        # A MySQL login can drop a cancellation, so the loop also checks that it is still needed.
        while predecessor == self._predecessor and await close_predecessor_gate(self._instance, predecessor):
            await asyncio.sleep(RETRY_DELAY)
