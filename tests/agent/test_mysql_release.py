"""No session, however privileged, gets a success when the agent disables semi-sync."""

import asyncio
import contextlib

import pytest
from asyncmy.errors import MySQLError
from msgspec.structs import replace

from ackctl.agent.instance.instance import OPERATION_TIMEOUT
from ackctl.engines.interface import EngineError, ProcessState
from ackctl.protocol.configuration import FENCED_ROLE, Lifecycle, WriteMode
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY
from tests.support.engine_cluster import get_result, wait_until
from tests.support.mysql_agent import open_root_session, run_mysql_agent

pytestmark = pytest.mark.mysql
WRITE = "REPLACE INTO app.items VALUES ('key', UUID())"


@pytest.fixture
async def agent(tmp_path, mysqld_path):
    """Its primary has no replica, so the gate is closed and no commit gets an ack."""
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        await agent.bootstrap_primary()
        yield agent


async def try_as_root(agent, statement):
    with contextlib.suppress(EngineError, MySQLError, OSError):
        async with open_root_session(agent) as session:
            await session.execute(statement)
        return True
    return False


async def start_statement(agent, statement, state):
    async with open_root_session(agent) as session:
        task = asyncio.create_task(try_as_root(agent, statement))
        await wait_until(lambda: session.list_threads("user = 'ackctl_superuser' AND state LIKE %s", state))
    return task


async def fence_primary(agent):
    await agent.confirm_role(PRIMARY, FENCED_ROLE)


async def make_read_only(agent):
    await agent.change_role(PRIMARY, write_mode=WriteMode.READ_ONLY)


async def make_donor(agent):
    await agent.change_role(PRIMARY, is_donor=True)


@pytest.mark.parametrize("release_commits", [fence_primary, make_read_only, make_donor])
@pytest.mark.parametrize("first_write", [WRITE, f"BEGIN; {WRITE}; COMMIT"], ids=["autocommit", "transaction"])
async def test_root_gets_no_success_from_a_release(agent, release_commits, first_write):
    async def retry_write(write):
        return await write or await try_as_root(agent, "INSERT INTO app.items VALUES (UUID(), '')")

    writes = [
        await start_statement(agent, first_write, "Waiting for semi-sync ACK%"),
        await start_statement(agent, WRITE, "update"),
        await start_statement(agent, "INSERT INTO app.items VALUES ('slow', SLEEP(5))", "User sleep"),
    ]
    outcomes = asyncio.gather(*map(retry_write, writes))
    await release_commits(agent)
    assert await get_result(outcomes) == [False] * 3
    await agent.wait_for_notice(PRIMARY, "commits_released")


async def test_release_of_a_commit_that_began_after_the_last_status_is_recorded(agent, monkeypatch):
    engine, writes = agent.host.instances[PRIMARY].engine, []
    set_read_only = engine.set_read_only

    async def commit_and_set_read_only(*, is_read_only):
        if not writes:
            writes.append(asyncio.create_task(start_statement(agent, WRITE, "Waiting for semi-sync ACK%")))
            while not writes[0].done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait(writes)
            raise TimeoutError
        await set_read_only(is_read_only=is_read_only)

    monkeypatch.setattr(engine, "set_read_only", commit_and_set_read_only)
    await make_read_only(agent)
    assert agent.observations[PRIMARY].released_at
    assert not await writes[0].result()


async def test_released_commits_have_ended_before_semi_sync_can_be_enabled_again(agent):
    engine = agent.host.instances[PRIMARY].engine
    write = await start_statement(agent, WRITE, "Waiting for semi-sync ACK%")
    await agent.stop_agent()
    await engine.connect()
    async with engine.exclude_clients() as has_running_writes:
        await engine.set_ack_count(None)
    status = await engine.read_status()
    assert has_running_writes and status.is_read_only and not status.has_waiting_commits
    assert status.applied_set != status.applied_set.exclude_uuid(status.incarnation)
    assert not await write


async def test_long_read_of_root_does_not_delay_a_release(agent):
    engine = agent.host.instances[PRIMARY].engine
    write = await start_statement(agent, WRITE, "Waiting for semi-sync ACK%")
    await agent.stop_agent()
    await engine.connect()
    async with asyncio.timeout(OPERATION_TIMEOUT), engine.exclude_clients():
        read = await start_statement(agent, "SELECT SLEEP(600) FROM mysql.help_topic", "User sleep")
        await engine.set_ack_count(None)
    assert (await engine.read_status()).is_read_only
    assert not await write and not await read


async def test_kill_by_the_driver_is_reported(agent):
    engine = agent.host.instances[PRIMARY].engine
    write = await start_statement(agent, WRITE, "Waiting for semi-sync ACK%")
    with pytest.raises(TimeoutError):
        async with engine.exclude_clients():
            raise TimeoutError
    assert "release" in await agent.wait_for_notice(PRIMARY, "server_killed")
    assert not await write


async def test_interrupted_release_kills_the_server(agent):
    engine = agent.host.instances[PRIMARY].engine
    write = await start_statement(agent, WRITE, "Waiting for semi-sync ACK%")
    await agent.stop_agent()
    await engine.connect()
    with pytest.raises(TimeoutError):
        async with engine.exclude_clients():
            raise TimeoutError
    await get_result(engine.wait_for_exit())
    assert engine.get_process_state() is ProcessState.EXITED and not await write


@pytest.mark.parametrize("statement", [WRITE, "CREATE USER auditor"], ids=["write", "blocked_logins"])
async def test_old_state_file_does_not_shut_a_live_primary_down_gracefully(agent, statement):
    state_file = agent.host.instances[PRIMARY].state_file
    await agent.stop_agent()
    async with open_root_session(agent) as session:
        write = asyncio.create_task(try_as_root(agent, statement))
        await wait_until(
            lambda: session.execute("SHOW PROCESSLIST"), lambda rows: "Waiting for semi-sync ACK" in str(rows)
        )
    stopped = replace(agent.configurations[PRIMARY], lifecycle=Lifecycle.STOPPED, is_reusable=True)
    await state_file.save(configuration=stopped, guarantee=None, semi_sync_period=None)
    await agent.start_agent()
    assert not await get_result(write)
    await agent.wait_for_state(PRIMARY, InstanceState.STOPPED)
    assert agent.host.instances[PRIMARY].engine.get_process_state() is ProcessState.EXITED
