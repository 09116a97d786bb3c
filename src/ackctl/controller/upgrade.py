"""Keeps a controller from replacing older ones before the agents are upgraded."""

import asyncio
from collections.abc import Mapping

from ackctl.controller.agents.host_stream import HostStream
from ackctl.controller.state.cache import StoreCache
from ackctl.protocol.messages import PROTOCOL_VERSION
from ackctl.store.interface import StoreError

POLL_INTERVAL = 0.05
MAX_NAMED_HOSTS = 10


async def check_upgrade_order(cache: StoreCache, streams: Mapping[str, HostStream], own_address: str) -> None:
    """Run before the first write, at which older controllers exit. Only they can manage older agents."""
    await cache.has_snapshot.wait()
    older_controllers = [
        controller.name
        for address, controller in cache.controllers.values.items()
        if address != own_address and controller.protocol_version < PROTOCOL_VERSION
    ]
    if not older_controllers:
        return
    while any(stream.is_reachable is None for stream in streams.values()):
        await asyncio.sleep(POLL_INTERVAL)
    if hosts := sorted(host for host, stream in streams.items() if stream.is_outdated):
        raise StoreError(
            f"{len(hosts)} agents are older than this controller, on {', '.join(hosts[:MAX_NAMED_HOSTS])}; "
            f"upgrade every agent first. The store is unchanged, and {', '.join(older_controllers)} "
            "can still manage the fleet"
        )
