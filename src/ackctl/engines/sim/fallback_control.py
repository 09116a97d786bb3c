"""`FallbackControl` for the simulator. It needs no kill, because one thread serves clients and agents."""

import asyncio
from typing import Any

from ackctl.engines.fallback_control import FallbackControl
from ackctl.engines.interface import InstanceContext
from ackctl.engines.sim.session import AdminSession
from ackctl.engines.tcp_table import list_responsive_peer_ports
from ackctl.transport.addresses import get_local_host


class SimFallbackControl(FallbackControl):
    def __init__(self, context: InstanceContext, password: str) -> None:
        self._context = context
        self._password = password

    async def _call_method(self, method: str, **arguments: object) -> Any:
        context, loop = self._context, asyncio.get_running_loop()
        session = AdminSession(context.instance, self._password, "ADMIN")
        try:
            await loop.create_connection(lambda: session, get_local_host(context.bind_host), context.port)
            return await session.call_method(method, **arguments)
        finally:
            session.close_session()

    async def has_responsive_ackers(self, max_ack_age: float) -> bool:
        status = await self._call_method("read_status")
        # The status does not tell which of the ports are those of ackers.
        silent_ports = set(status["replica_ports"]) - list_responsive_peer_ports(
            self._context.port, max_ack_age
        )
        ack_count = 0 if status["is_read_only"] else status["ack_count"] or 0
        return bool(0 < ack_count <= status["connected_acker_count"] - len(silent_ports))

    async def read_replica_positions(self) -> tuple[str, str]:
        status = await self._call_method("read_status")
        return str(status["held_set"]), str(status["applied_set"])

    async def close_gate(self) -> bool:
        was_open: bool = (await self._call_method("read_status"))["is_gate_open"]
        await self._call_method("set_gate", is_open=False)
        return was_open

    async def drain_readers(self) -> bool:
        status = await self._call_method("read_status")
        if is_serving := bool(status["is_read_only"] and not status["ack_count"] and status["is_gate_open"]):
            await self._call_method("set_draining", is_draining=True)
        return is_serving
