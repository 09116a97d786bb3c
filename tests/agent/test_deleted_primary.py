"""A deletion shuts the primary down cleanly, because another MySQL series starts only on such files."""

import signal

import pytest

from ackctl.agent.supervision import supervisor
from ackctl.engines.mysql.server.upgrade import PROGRAM_RECORD_NAME
from ackctl.engines.sim.engine import SimEngine
from ackctl.lab.tools import install_package
from ackctl.protocol.configuration import FENCED_ROLE, Disposition
from ackctl.protocol.log.tail import HoldTail
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, WAIT_TIMEOUT, get_notice_kinds
from tests.support.mysql_agent import open_root_session, run_mysql_agent


@pytest.fixture
def shutdown_statuses(agent, monkeypatch):
    """The primary's status at each start of a shutdown, in whose place the simulator is killed."""
    statuses = []

    def record_status(_):
        statuses.append(agent.call_admin(PRIMARY, "read_status"))
        return False

    monkeypatch.setattr(SimEngine, "begin_shutdown", record_status)
    return statuses


@pytest.fixture
def extended_closure_timeout(monkeypatch):
    monkeypatch.setattr(supervisor, "UNRESPONSIVE_TIMEOUT", WAIT_TIMEOUT)


async def stop_for_deletion(agent, **changes):
    observation = await agent.confirm_configuration(
        PRIMARY, role=FENCED_ROLE, disposition=Disposition.DELETION, **changes
    )
    assert (observation.state, observation.exposure) == (InstanceState.STOPPED, None)


@pytest.mark.usefixtures("extended_closure_timeout")
async def test_shutdown_follows_the_fence_and_gives_a_write_without_acks_no_success(agent, shutdown_statuses):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()

    await stop_for_deletion(agent)

    assert await write in ("UNKNOWN", "CLOSED")
    assert [
        (status["is_gate_open"], status["is_read_only"], status["has_waiting_commits"])
        for status in shutdown_statuses
    ] == [(False, True, False)]


async def test_primary_with_a_held_tail_is_killed(agent, shutdown_statuses):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()

    await stop_for_deletion(agent, tail_order=HoldTail())

    assert await write in ("UNKNOWN", "CLOSED")
    assert not shutdown_statuses and "commits_released" not in get_notice_kinds(agent.observations[PRIMARY])


async def test_hung_primary_is_killed(agent, shutdown_statuses):
    await agent.create_cluster(REPLICA)
    agent.signal_process(PRIMARY, signal.SIGSTOP)

    await stop_for_deletion(agent)

    assert not shutdown_statuses and not agent.host.instances[PRIMARY].has_process()


@pytest.mark.usefixtures("extended_closure_timeout")
@pytest.mark.mysql
async def test_cancelled_deletion_starts_the_primary_after_an_upgrade_in_place(tmp_path):
    old_program, new_program = (install_package(name) / "bin" / "mysqld" for name in ("mysql-8.4", "mysql-9"))
    (program := tmp_path / "mysqld").symlink_to(old_program)
    async with run_mysql_agent(tmp_path, program) as agent:
        await agent.create_cluster(REPLICA)
        async with open_root_session(agent) as session:
            await session.execute("INSERT INTO app.items VALUES ('key', 'kept')")
        await stop_for_deletion(agent)
        program.unlink()
        program.symlink_to(new_program)
        (agent.get_directory(PRIMARY) / "run" / PROGRAM_RECORD_NAME).write_text(str(program))

        await agent.send_configuration(PRIMARY, disposition=None, incarnation=None)

        observation = await agent.wait_until(
            PRIMARY, lambda seen: seen.state is InstanceState.RUNNING or "cleanly" in (seen.error or "")
        )
        assert observation.state is InstanceState.RUNNING, observation.error
        assert observation.engine_version.startswith("9.")
        async with open_root_session(agent) as session:
            assert await session.read_value("SELECT value FROM app.items") == "kept"
