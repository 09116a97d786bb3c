"""Resumes deferred creations, and finds the conflicting histories of clusters that await a recovery."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from ackctl.controller.agents.client import INVENTORY_TIMEOUT, AgentClient
from ackctl.controller.reconcile.reconciler import ReconcilerContext
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.record import Mode, Recovering
from ackctl.protocol.recovery.modes import choose_next_mode
from ackctl.protocol.safety.guard.recovery import ModeUpdate
from ackctl.store.interface import StoreError

UPDATE_INTERVAL = 0.5
HISTORY_REFRESH_INTERVAL = 5.0
"""The transaction counts of conflicting histories rise with every commit."""


async def update_modes_periodically(
    context: ReconcilerContext, membership: Membership, agents: AgentClient
) -> None:
    """Read the inventory whenever the unmanaged clusters or the connections to the hosts have changed."""
    handled_inputs: object = None
    while True:
        await asyncio.sleep(UPDATE_INTERVAL)
        modes = {
            name: _get_update_trigger(cluster.record.mode)
            for name, cluster in context.cache.clusters.values.items()
            if not cluster.record.is_managed and membership.is_owned(name)
        }
        inputs = (
            modes,
            [(stream, stream.connection_count, stream.is_reachable) for stream in context.streams.values()],
        )
        with contextlib.suppress(StoreError):
            if inputs == handled_inputs or not modes or await _update_modes(context, agents, list(modes)):
                handled_inputs = inputs


def _get_update_trigger(mode: Mode) -> object:
    has_conflict = isinstance(mode, Recovering) and mode.conflicting_histories
    return time.monotonic() // HISTORY_REFRESH_INTERVAL if has_conflict else mode


async def _update_modes(context: ReconcilerContext, agents: AgentClient, names: list[str]) -> bool:
    """Return whether every connected host has answered and every change is stored."""
    cache = context.cache
    hosts = dict(cache.hosts.values)
    inventory = await agents.read_inventory(hosts, INVENTORY_TIMEOUT)
    await cache.catch_up(INVENTORY_TIMEOUT)
    if hosts != cache.hosts.values:
        return False
    inventory.compare_with_store(cache.clusters.values)
    is_complete = all(
        host in inventory.answering_hosts for host, stream in context.streams.items() if stream.is_reachable
    )
    for name in names:
        cluster = cache.clusters.values[name]
        transition = ModeUpdate(inventory.get_inventory(name))
        mode = choose_next_mode(cluster.record, transition.inventory)
        if mode != cluster.record.mode:
            cluster = replace(cluster, record=replace(cluster.record, mode=mode))
            is_complete &= await commit_cluster(
                cache, context.resources, cluster, transition, context.controller_name, []
            )
    return is_complete
