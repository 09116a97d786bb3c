"""Assembly and lifetime of a controller process."""

import asyncio
import contextlib
import gc
import random
import signal
from collections.abc import Callable
from pathlib import Path

import structlog
import uvloop
from msgspec.structs import replace

from ackctl.controller.agents.client import AgentClient
from ackctl.controller.http.command_service import ChangeService
from ackctl.controller.http.queries import QueryService
from ackctl.controller.http.server import create_api
from ackctl.controller.monitoring.certificates import CertificateMonitor
from ackctl.controller.reconcile.modes import update_modes_periodically
from ackctl.controller.reconcile.orphans import OrphanScanner
from ackctl.controller.reconcile.reachability import ReachabilityTracker
from ackctl.controller.reconcile.sharding import Membership
from ackctl.controller.reconcile.supervisor import Supervisor
from ackctl.controller.rollouts.runner import run_owned_rollouts
from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.retention import prune_periodically
from ackctl.controller.upgrade import check_upgrade_order
from ackctl.store import open_store
from ackctl.transport.client import create_session
from ackctl.transport.logs import configure_logging
from ackctl.transport.server import start_server
from ackctl.transport.settings import load_settings
from ackctl.transport.tokens import ensure_token

YOUNG_GENERATION_THRESHOLD = 50_000
"""Reports and records are short-lived and acyclic, so frequent collections find nothing."""

logger = structlog.get_logger()


def run_controller(config_path: Path) -> None:
    """Serve until SIGTERM or SIGINT. Raise SettingsError or StoreError if the controller cannot run."""
    settings = load_settings(config_path, ControllerSettings)
    configure_logging(settings.log_level)
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)
    uvloop.run(_serve_until_signal(settings))


async def _serve_until_signal(settings: ControllerSettings) -> None:
    task = asyncio.create_task(serve_controller(settings))
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
    try:
        with contextlib.suppress(asyncio.CancelledError):
            await task
    except ExceptionGroup as group:
        raise group.exceptions[0] from None


async def serve_controller(
    settings: ControllerSettings, on_listening: Callable[[str], object] | None = None
) -> None:
    """Serve until cancelled. `on_listening` receives the bound address."""
    security = settings.security
    ensure_token(security.token_file)
    async with contextlib.AsyncExitStack() as stack:
        # The member to which a controller connects encodes every change for it, so controllers spread out.
        endpoints = tuple(random.sample(settings.store.endpoints, len(settings.store.endpoints)))
        store = await open_store(replace(settings.store, endpoints=endpoints))
        stack.push_async_callback(store.close)
        agent_session = await stack.enter_async_context(create_session(settings.agent_security or security))
        peer_session = await stack.enter_async_context(create_session(security))
        cache = StoreCache(store)
        agents = AgentClient(settings, agent_session, cache.hosts.values)
        membership = Membership(cache, settings.name, settings.lease_ttl)
        stack.push_async_callback(membership.revoke_lease)
        tasks = await stack.enter_async_context(asyncio.TaskGroup())
        supervisor = Supervisor(settings, cache, membership, agents, tasks)
        queries = QueryService(cache, membership, supervisor, peer_session, security.tls)
        changes = ChangeService(cache, supervisor.resources, queries, agents, settings.backup)
        certificates = CertificateMonitor(settings, supervisor.streams)
        application = create_api(security, queries, changes, certificates, lambda: membership.has_joined)
        server = await start_server(application, settings.listen_address, security)
        stack.push_async_callback(server.close)
        membership.address = settings.advertised_address or server.address
        tasks.create_task(cache.follow_store())
        tasks.create_task(cache.load_event_history())
        tasks.create_task(cache.write_probe.probe_periodically())
        await check_upgrade_order(cache, supervisor.streams, membership.address)
        reachability = ReachabilityTracker(
            cache.controllers.values, supervisor.streams, supervisor.resources, supervisor.context.clock
        )
        tasks.create_task(membership.keep_lease(reachability.update_reachability))
        tasks.create_task(prune_periodically(cache, membership, settings))
        tasks.create_task(OrphanScanner(supervisor.context, membership, agents).check_hosts_periodically())
        tasks.create_task(update_modes_periodically(supervisor.context, membership, agents))
        tasks.create_task(run_owned_rollouts(supervisor.context, membership, queries))
        logger.info("controller is listening", name=settings.name, address=server.address)
        if on_listening:
            on_listening(server.address)
        await asyncio.Future()
