"""Entry points of the agent process."""

import asyncio
import gc
import signal
from pathlib import Path

import structlog
import uvloop

from ackctl.agent.http.server import serve_host
from ackctl.agent.settings import AgentSettings
from ackctl.agent.supervision.host import open_host
from ackctl.agent.supervision.loop_watchdog import LoopWatchdog
from ackctl.transport.logs import configure_logging
from ackctl.transport.settings import load_settings

YOUNG_GENERATION_THRESHOLD = 10_000


def tune_garbage_collector() -> None:
    """Modules are permanent, and statuses are acyclic. Scanning them would only pause the event loop."""
    gc.freeze()
    gc.set_threshold(YOUNG_GENERATION_THRESHOLD)


def run_agent(config_path: Path | str) -> None:
    """Serve until SIGTERM or SIGINT. The instances keep running. Raises `SettingsError`."""
    settings = load_settings(config_path, AgentSettings)
    configure_logging(settings.log_level)
    tune_garbage_collector()
    uvloop.run(_serve_until_signal(settings))


def stop_instances(config_path: Path | str) -> None:
    """Close every write gate and stop every instance, before a host shuts down. The agent must not run.

    The next agent starts the instances again. Raises `SettingsError`.
    """
    settings = load_settings(config_path, AgentSettings)
    configure_logging(settings.log_level)
    uvloop.run(_stop_instances(settings))


async def _serve_until_signal(settings: AgentSettings) -> None:
    is_signalled = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, is_signalled.set)
    async with (
        open_host(settings) as host,
        LoopWatchdog(host.instances.values).watch_loop(),
        serve_host(host) as address,
    ):
        structlog.get_logger().info("agent_started", address=address, instance_count=len(host.instances))
        await is_signalled.wait()


async def _stop_instances(settings: AgentSettings) -> None:
    async with open_host(settings) as host:
        await host.stop_instances()
