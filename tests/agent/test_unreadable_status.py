"""A replica answers its readers, but not the agent's status queries."""

import asyncio
import time
from unittest import mock

import pytest

from ackctl.agent.leases.exchange import LeaseGrantor
from ackctl.agent.supervision import fallback
from ackctl.agent.supervision.unresponsive_timer import UNRESPONSIVE_TIMEOUT
from ackctl.engines.interface import EngineError
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA
from tests.support.engine_cluster import POLL_INTERVAL, open_app_session, wait_until
from tests.support.mysql_agent import open_root_session, run_mysql_agent


async def create_serving_replica(agent):
    """A new replica is drained until its primary has a lease."""
    await agent.create_cluster(REPLICA)
    instances = agent.host.instances
    await wait_until(lambda: asyncio.sleep(0, instances[PRIMARY].lease_expires_at > time.monotonic()))
    await wait_until(lambda: asyncio.sleep(0, instances[REPLICA].is_serving_reads))


def hang_status(patch, agent):
    patch.setattr(agent.host.instances[REPLICA].engine, "read_status", asyncio.Event().wait)


async def is_draining(agent):
    return agent.call_admin(REPLICA, "read_status")["is_draining"]


async def test_isolated_replica_is_drained_without_a_status(agent, monkeypatch):
    await create_serving_replica(agent)
    monkeypatch.setattr(fallback, "PROGRESS_TIMEOUT", float("inf"))
    with monkeypatch.context() as patch:
        hang_status(patch, agent)
        await agent.wait_for_state(REPLICA, InstanceState.UNRESPONSIVE)
        patch.setattr(LeaseGrantor, "is_source_leased", lambda *_: False)
        await wait_until(lambda: is_draining(agent))
    await agent.wait_for_notice(REPLICA, "readers_drained")
    await wait_until(lambda: is_draining(agent), lambda value: not value)


async def test_replica_without_a_status_is_drained_only_once_it_stops_applying(agent, monkeypatch):
    await create_serving_replica(agent)
    monkeypatch.setattr(LeaseGrantor, "is_source_leased", lambda *_: True)
    hang_status(monkeypatch, agent)

    async def write_and_read_drain():
        await agent.write_key()
        return await is_draining(agent)

    deadline = time.monotonic() + 2 * UNRESPONSIVE_TIMEOUT + fallback.PROGRESS_TIMEOUT
    while time.monotonic() < deadline:
        assert not await write_and_read_drain()
        await asyncio.sleep(POLL_INTERVAL)
    agent.set_faults(REPLICA, stall_applier=True)
    await wait_until(write_and_read_drain)


@pytest.mark.mysql
async def test_open_session_of_a_mysql_replica_ends_without_a_status(tmp_path, mysqld_path, monkeypatch):
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        await create_serving_replica(agent)
        port = agent.host.instances[REPLICA].state_file.current.port

        async def is_session_closed():
            try:
                await reader.execute("SELECT * FROM items")
            except EngineError:
                return True
            return False

        async with open_app_session(agent.settings.bind_host, port) as reader:
            assert not await is_session_closed()
            with monkeypatch.context() as patch:
                hang_status(patch, agent)
                await agent.wait_for_state(REPLICA, InstanceState.UNRESPONSIVE)
                async with open_root_session(agent, REPLICA) as session:
                    await session.execute("STOP REPLICA SQL_THREAD")
                await wait_until(is_session_closed)
        await agent.wait_for_notice(REPLICA, "readers_drained")

        async def read_init_connect():
            async with open_root_session(agent, REPLICA) as session:
                return await session.read_value("SELECT @@global.init_connect")

        await wait_until(read_init_connect, lambda value: not value)


@pytest.mark.parametrize(
    ("drain_error", "closure_error", "is_killed"),
    [
        (TimeoutError(), TimeoutError(), True),
        (TimeoutError(), None, False),
        (EngineError("refused"), None, False),
    ],
)
async def test_replica_is_killed_only_if_its_drain_and_its_gate_keep_timing_out(
    monkeypatch, drain_error, closure_error, is_killed
):
    monkeypatch.setattr(fallback, "REPLICA_POLL_INTERVAL", 0)
    control = mock.Mock(
        drain_readers=mock.AsyncMock(side_effect=drain_error),
        close_gate=mock.AsyncMock(side_effect=closure_error),
    )

    def is_blocked():
        call_count = control.drain_readers.call_count + control.close_gate.call_count
        return call_count <= fallback.MAX_EXCLUSION_TIMEOUT_COUNT

    await fallback.FallbackSupervisor(mock.Mock(), control, is_blocked, mock.Mock()).drain_stale_replica(
        lambda: True
    )
    assert control.kill_server.call_count == is_killed
    assert control.close_gate.called == isinstance(drain_error, TimeoutError)
