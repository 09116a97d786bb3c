"""Paces a replica's catch-up by the primary's ack-wait latency. journal/catch-up.md has the measurements."""

import asyncio
import contextlib

from msgspec.structs import replace

from ackctl.agent.instance import Instance
from ackctl.agent.roles import LocalPeer
from ackctl.agent.transfer.throttle import Throttle
from ackctl.agent.transfer.window_proxy import WindowProxy
from ackctl.protocol.configuration import Peer, ReplicaRole, Role


class CatchUpPacer:
    """Routes the receiver through a proxy while the replica neither acks nor serves reads.

    No commit and no client depends on such a replica, so the agent's exit only pauses the catch-up.
    """

    def __init__(self, instance: Instance) -> None:
        self._instance = instance
        self._route: tuple[Peer, LocalPeer] | None = None
        """The configured source, and the proxy that leads to it."""
        self._exit_stack = contextlib.ExitStack()

    async def route_role(self, role: Role) -> Role:
        """Return the role to apply to the engine, and close a proxy that it does not use."""
        is_enabled = self._instance.engine.needs_catch_up_pacing and self._instance.host.settings.paces_clones
        if not (is_enabled and isinstance(role, ReplicaRole) and role.source) or role.acking or role.serving:
            self.close_proxy()
            return role
        if self._route is None or self._route[0] != role.source:
            self.close_proxy()
            self._route = (role.source, await self._start_proxy(role.source))
        return replace(role, source=self._route[1])

    def close_proxy(self) -> None:
        self._route = None
        self._exit_stack.close()

    async def _start_proxy(self, source: Peer) -> LocalPeer:
        throttle = Throttle(self._instance, source)
        proxy = WindowProxy(
            self._instance.host.settings.translate_address(source.address), throttle.get_share
        )
        address = await proxy.start_listening()
        self._exit_stack.callback(proxy.close)
        self._exit_stack.callback(asyncio.create_task(throttle.run()).cancel)
        return LocalPeer(source.instance, address, source.agent_address)
