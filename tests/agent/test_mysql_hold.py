"""A held replica keeps its stopped applier, and reports its true lag."""

import time
from unittest import mock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.agent.replica.replication_repair import ReplicationRepair
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.gtid import GtidSet
from tests.support.agent_harness import REPLICA, SECOND_REPLICA, get_notice_kinds
from tests.support.engine_cluster import wait_until
from tests.support.mysql_agent import open_root_session, run_mysql_agent

pytestmark = pytest.mark.mysql
MIN_LAG = 3.0


@pytest.fixture
async def agent(tmp_path, mysqld_path):
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        await agent.create_cluster(REPLICA, SECOND_REPLICA)
        await agent.confirm_configuration(REPLICA, is_held=True)
        yield agent


async def execute_on_replica(agent, statement):
    async with open_root_session(agent, REPLICA) as session:
        return await session.execute(statement)


async def read_channel(agent):
    return (await execute_on_replica(agent, "SHOW REPLICA STATUS"))[0]


async def write_row(agent):
    async with open_root_session(agent) as session:
        await session.execute("REPLACE INTO app.items VALUES ('key', UUID())")


async def test_restart_of_the_receiver_leaves_the_applier_stopped(agent):
    async def is_thread_running(thread):
        return (await read_channel(agent))[f"Replica_{thread}_Running"] == "Yes"

    await agent.wait_until(REPLICA, lambda seen: seen.lag_seconds is not None)
    await execute_on_replica(agent, "STOP REPLICA")
    await write_row(agent)
    await wait_until(lambda: is_thread_running("IO"))
    assert not await is_thread_running("SQL")

    for acking, serving in [(False, True), (False, False), (True, True)]:
        await agent.change_role(REPLICA, acking=acking, serving=serving, skips_fsync=not serving)
        assert not await is_thread_running("SQL")
    assert not await execute_on_replica(agent, "SELECT * FROM app.items")
    assert not agent.observations[REPLICA].is_hold_ended

    await agent.confirm_configuration(REPLICA, is_held=False)
    await wait_until(lambda: execute_on_replica(agent, "SELECT * FROM app.items"))


async def test_lag_continues_after_a_restart_of_the_agent(agent):
    await write_row(agent)
    await wait_until(lambda: execute_on_replica(agent, "SELECT * FROM app.items"))
    await execute_on_replica(agent, "STOP REPLICA SQL_THREAD")
    await write_row(agent)
    written_at = time.monotonic()
    await agent.wait_until(REPLICA, lambda seen: (seen.lag_seconds or 0) >= MIN_LAG)

    await agent.stop_agent()
    row_age = time.monotonic() - written_at
    agent.observations.clear()
    await agent.start_agent()

    observation = await agent.wait_until(REPLICA, lambda seen: seen.lag_seconds is not None)
    assert observation.lag_seconds >= row_age


async def test_hold_ends_if_the_agent_must_start_the_applier(agent):
    """A controller of 0.5.0 does not set `is_hold_strict`, and ends no hold for a failover."""
    role = agent.configurations[REPLICA].role
    assert not (await agent.confirm_role(REPLICA, FENCED_ROLE)).is_hold_ended
    await agent.confirm_role(REPLICA, role)
    await execute_on_replica(agent, "STOP REPLICA SQL_THREAD")
    await agent.restart_agent()
    assert not (await agent.confirm_configuration(REPLICA)).is_hold_ended

    observation = await agent.confirm_role(REPLICA, FENCED_ROLE)

    assert (await read_channel(agent))["Replica_SQL_Running"] == "Yes"
    assert "hold_ended" in get_notice_kinds(observation)
    await agent.restart_agent()
    assert (await agent.confirm_configuration(REPLICA, role=role)).is_hold_ended
    await agent.confirm_configuration(REPLICA, is_held=False)
    assert not (await agent.confirm_configuration(REPLICA, is_held=True)).is_hold_ended

    await agent.host.instances[REPLICA].engine.stop()
    await agent.wait_until(REPLICA, lambda seen: seen.is_hold_ended)


async def test_hold_that_begins_in_a_paced_catch_up_outlasts_it(agent):
    direct_port = (await read_channel(agent))["Source_Port"]
    await agent.confirm_configuration(REPLICA, is_held=False)
    await agent.change_role(REPLICA, acking=False, serving=False)
    assert (await read_channel(agent))["Source_Port"] != direct_port
    await agent.confirm_configuration(REPLICA, is_held=True)
    await write_row(agent)
    await wait_until(lambda: execute_on_replica(agent, "SELECT * FROM app.items"))
    await execute_on_replica(agent, "STOP REPLICA SQL_THREAD")

    observation = await agent.change_role(REPLICA, acking=True, serving=True)

    assert (await read_channel(agent))["Replica_SQL_Running"] == "No"
    assert not observation.is_hold_ended


async def test_detachment_and_a_new_source_leave_the_applier_stopped(agent):
    role = agent.configurations[REPLICA].role
    await agent.confirm_configuration(REPLICA, is_hold_strict=True)
    await execute_on_replica(agent, "STOP REPLICA SQL_THREAD")
    await write_row(agent)
    await agent.wait_until(REPLICA, lambda seen: seen.held_set != seen.applied_set)
    source = replace(role.source, address=role.source.address.replace("127.0.0.1", "localhost"))
    async with open_root_session(agent, REPLICA) as backup:
        await backup.execute("LOCK INSTANCE FOR BACKUP")
        before = await read_channel(agent)
        for next_role in (FENCED_ROLE, replace(role, source=source), FENCED_ROLE, role):
            observation = await agent.confirm_role(REPLICA, next_role)
            channel = await read_channel(agent)
            assert channel["Replica_SQL_Running"] == "No"
            assert channel["Executed_Gtid_Set"] == before["Executed_Gtid_Set"]
            assert GtidSet.parse(before["Retrieved_Gtid_Set"]) <= observation.held_set
            assert not (observation.is_hold_ended or observation.is_applier_failed or observation.error)
    await agent.wait_until(REPLICA, lambda seen: seen.is_source_connected)
    await agent.confirm_role(REPLICA, FENCED_ROLE)

    await agent.confirm_configuration(REPLICA, is_held=False, is_hold_strict=UNSET)

    await wait_until(lambda: execute_on_replica(agent, "SELECT * FROM app.items"))


async def test_applier_that_stops_during_a_detachment_stays_stopped_or_ends_the_hold(agent, monkeypatch):
    engine = agent.host.instances[REPLICA].engine
    set_receiver = engine.set_receiver

    async def stop_applier_and_set_receiver(*arguments, **options):
        await execute_on_replica(agent, "STOP REPLICA SQL_THREAD")
        await set_receiver(*arguments, **options)

    monkeypatch.setattr(engine, "set_receiver", stop_applier_and_set_receiver)
    observation = await agent.confirm_role(REPLICA, FENCED_ROLE)
    assert observation.is_hold_ended or (await read_channel(agent))["Replica_SQL_Running"] == "No"


async def test_change_of_the_role_reports_that_it_starts_an_applier_without_a_hold(agent, monkeypatch):
    await agent.confirm_configuration(REPLICA, is_held=False)
    monkeypatch.setattr(ReplicationRepair, "enforce_policy", mock.AsyncMock(return_value=False))
    await execute_on_replica(agent, "STOP REPLICA SQL_THREAD")
    observation = await agent.confirm_role(REPLICA, FENCED_ROLE)
    assert (await read_channel(agent))["Replica_SQL_Running"] == "Yes"
    assert "applier_restarted" in get_notice_kinds(observation)
