"""The production agent with in-memory engines. It runs until it is killed.

Usage: python -m benchmarks.fleet.in_memory.agent STATE_TABLE agent --config FILE
"""

import asyncio
import functools
import sys
from pathlib import Path

import uvloop
from msgspec.structs import replace

from ackctl.agent.http.server import serve_host
from ackctl.agent.main import tune_garbage_collector
from ackctl.agent.settings import AgentSettings
from ackctl.agent.supervision.host import Host, open_host
from ackctl.protocol.observation import Observation
from ackctl.transport.logs import configure_logging
from ackctl.transport.settings import load_settings
from benchmarks.fleet.in_memory.check import VersionMonitor
from benchmarks.fleet.in_memory.engine import InMemoryEngine
from benchmarks.fleet.in_memory.state import StateTable


def record_version_regression(host: Host, monitor: VersionMonitor, observation: Observation) -> None:
    if regression := monitor.find_regression(observation):
        engine = host.instances[observation.instance].engine
        assert isinstance(engine, InMemoryEngine)
        engine.update_state(version_regression=regression)


async def serve_agent(settings: AgentSettings, table: StateTable) -> None:
    async with open_host(settings, functools.partial(InMemoryEngine, table)) as host:
        host.listeners.add(functools.partial(record_version_regression, host, VersionMonitor()))
        async with serve_host(host):
            await asyncio.Future()


if __name__ == "__main__":
    # In-memory instances have no connection that a proxy could pace.
    agent_settings = replace(load_settings(sys.argv[-1], AgentSettings), paces_clones=False)
    configure_logging(agent_settings.log_level)
    tune_garbage_collector()
    uvloop.run(serve_agent(agent_settings, StateTable(Path(sys.argv[1]))))
