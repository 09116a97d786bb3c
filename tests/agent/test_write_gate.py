"""What the agent does for a primary without any controller."""

import signal

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.engines.interface import EngineError
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.node import gate_policy
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA, AgentHarness, get_notice_kinds


async def test_gate_closes_without_ackers_and_reopens(agent):
    await agent.create_cluster(REPLICA)
    await agent.confirm_role(REPLICA, FENCED_ROLE)

    assert "required acks=1, available acks=0" in await agent.wait_for_notice(PRIMARY, "gate_closed")
    assert await agent.write_key() == "NOREPLICAS"

    await agent.attach_replica(REPLICA)
    await agent.wait_for_notice(PRIMARY, "gate_opened")
    assert await agent.write_key() == "OK"


async def test_commit_timeout_closes_the_gate_until_a_heartbeat_commits(agent):
    await agent.create_cluster(REPLICA, commit_timeout=1.0)
    write = await agent.start_waiting_write()

    assert await write == "UNKNOWN"
    assert "commit_timeout=1s" in await agent.wait_for_notice(PRIMARY, "gate_closed")
    assert await agent.write_key() == "NOREPLICAS"

    agent.set_faults(REPLICA, lose_acks=False)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.is_gate_open)
    assert observation.released_at is None


async def test_marker_completes_a_write_whose_ack_was_lost(agent):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()
    await agent.wait_until(PRIMARY, lambda seen: len(seen.held_set - seen.applied_set) >= 2)

    agent.set_faults(REPLICA, lose_acks=False)

    assert await write == "OK"


async def test_idle_primary_gets_heartbeats(tmp_path):
    agent = AgentHarness(tmp_path, heartbeat_interval=0.1)
    await agent.start_agent()
    try:
        await agent.create_cluster(REPLICA)
        barrier_set = agent.observations[PRIMARY].barrier_set
        await agent.wait_until(REPLICA, lambda seen: len(seen.applied_set - barrier_set) >= 3)
    finally:
        await agent.close()


async def test_donor_releases_commits_and_stays_closed_until_a_barrier_passes(agent):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()
    await agent.confirm_role(REPLICA, FENCED_ROLE)
    assert await write == "UNKNOWN"

    await agent.change_role(PRIMARY, is_donor=True)
    released_at = (await agent.wait_until(PRIMARY, lambda seen: seen.released_at)).released_at
    await agent.confirm_configuration(SECOND_REPLICA, provisioning=agent.create_clone_order())
    await agent.attach_replica(SECOND_REPLICA)
    await agent.change_role(PRIMARY, is_donor=False, passed_barrier=released_at)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.barrier_set)
    assert await agent.write_key() == "NOREPLICAS"

    await agent.change_role(PRIMARY, passed_barrier=observation.confirmed_version)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.is_gate_open)
    assert observation.exposure is None


async def test_commits_that_block_the_log_are_released(agent, monkeypatch):
    await agent.create_cluster(REPLICA, commit_timeout=1.0)

    async def wait_behind_log_rotation(engine):
        await engine.wait_for_exit()

    monkeypatch.setattr(SimEngine, "write_marker", wait_behind_log_rotation)
    write = await agent.start_waiting_write()

    assert "block the log" in await agent.wait_for_notice(PRIMARY, "commits_released")
    assert await write == "UNKNOWN"
    assert await agent.write_key() == "NOREPLICAS"


async def test_pending_markers_are_bounded(agent, monkeypatch):
    monkeypatch.setattr(gate_policy, "MAX_PENDING_MARKER_COUNT", 3)
    await agent.create_cluster(REPLICA, commit_timeout=1.0)
    write = await agent.start_waiting_write()

    assert "3 markers" in await agent.wait_for_notice(PRIMARY, "commits_released")
    assert await write == "UNKNOWN"


@pytest.mark.parametrize("is_agent_stopped", [False, True])
@pytest.mark.parametrize("ack_count", [None, 1])
async def test_weakened_ack_count_is_restored_and_reported(agent, ack_count, is_agent_stopped):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    version = (await agent.change_role(PRIMARY, ack_count=2)).confirmed_version
    if is_agent_stopped:
        await agent.stop_agent()
    agent.call_admin(PRIMARY, "set_ack_count", ack_count=ack_count)
    if is_agent_stopped:
        await agent.start_agent()

    observation = await agent.wait_until(PRIMARY, lambda seen: seen.exposure and seen.is_gate_open)

    assert observation.exposure.version == observation.confirmed_version == version
    assert agent.call_admin(PRIMARY, "read_status")["ack_count"] == 2


async def test_fallback_that_ended_while_the_agent_was_stopped_is_an_exposure(agent):
    await agent.create_cluster(REPLICA)
    await agent.stop_agent()
    write = await agent.start_waiting_write()
    agent.call_admin(PRIMARY, "set_ack_timeout", seconds=0.0)
    assert await write == "OK"
    agent.call_admin(PRIMARY, "set_ack_timeout", seconds=None)
    agent.call_admin(PRIMARY, "set_ack_count", ack_count=1)
    # The next agent writes heartbeats after it has recorded the exposure.
    held_set = msgspec.convert(agent.call_admin(PRIMARY, "read_status")["held_set"], GtidSet)

    await agent.start_agent()

    observation = agent.observations[PRIMARY]
    assert "fell back" in observation.exposure.cause
    assert held_set <= observation.exposure.gtid_set


async def test_replica_admitted_by_hand_is_an_exposure(agent):
    await agent.create_cluster(REPLICA)
    agent.call_admin(PRIMARY, "set_allowed_replicas", instances=[REPLICA, SECOND_REPLICA])

    assert SECOND_REPLICA in await agent.wait_for_notice(PRIMARY, "exposure")
    assert agent.call_admin(PRIMARY, "read_status")["allowed_replicas"] == [REPLICA]


@pytest.mark.parametrize(
    ("name", "method", "arguments", "field"),
    [
        (PRIMARY, "set_ack_timeout", {"seconds": 3600.0}, "ack_timeout"),
        (REPLICA, "set_read_only", {"is_read_only": False}, "is_read_only"),
        (REPLICA, "set_source", {"address": None, "acking": False}, "source_address"),
    ],
)
async def test_drift_is_restored(agent, name, method, arguments, field):
    await agent.create_cluster(REPLICA)
    expected_value = agent.call_admin(name, "read_status")[field]
    agent.call_admin(name, method, **arguments)

    await agent.wait_for_notice(name, "drift")

    assert agent.call_admin(name, "read_status")[field] == expected_value
    assert agent.observations[name].exposure is None


async def test_sigterm_while_the_agent_is_stopped_reports_no_success(agent):
    await agent.create_cluster(REPLICA)
    incarnation = agent.observations[PRIMARY].incarnation
    write = await agent.start_waiting_write()
    await agent.stop_agent()
    agent.signal_process(PRIMARY, signal.SIGTERM)

    await agent.start_agent()

    after = await agent.wait_until(PRIMARY, lambda seen: seen.incarnation not in (None, incarnation))
    assert await write != "OK"
    assert (after.exposure, get_notice_kinds(after)) == (None, ["stop_requested"])


async def test_unordered_shutdown_is_reported_with_the_exit_and_stored(agent):
    await agent.create_cluster(REPLICA)
    incarnation = agent.observations[PRIMARY].incarnation
    agent.history.clear()
    agent.host.instances[PRIMARY].engine.permit_shutdown()
    agent.signal_process(PRIMARY, signal.SIGTERM)

    await agent.wait_until(PRIMARY, lambda seen: seen.incarnation not in (None, incarnation))

    exits = [seen for seen in agent.history if seen.instance == PRIMARY and seen.state is InstanceState.DOWN]
    assert exits and all(seen.exposure for seen in exits)
    await agent.restart_agent()
    assert "shutdown" in agent.observations[PRIMARY].exposure.cause


async def test_shutdown_while_the_agent_is_stopped_is_an_exposure(agent):
    await agent.create_cluster(REPLICA)
    await agent.stop_agent()
    agent.host.instances[PRIMARY].engine.permit_shutdown()
    agent.signal_process(PRIMARY, signal.SIGTERM)
    await agent.host.instances[PRIMARY].engine.wait_for_exit()

    await agent.start_agent()

    assert agent.observations[PRIMARY].exposure is not None


async def test_killed_primary_restarts_fenced_on_its_port_without_an_exposure(agent):
    await agent.create_cluster(REPLICA)
    before = agent.observations[PRIMARY]
    agent.signal_process(PRIMARY, signal.SIGKILL)

    after = await agent.wait_until(PRIMARY, lambda seen: seen.incarnation not in (None, before.incarnation))

    assert (after.confirmed_version, after.exposure) == (None, None)
    assert after.client_address == before.client_address
    assert get_notice_kinds(after) == ["restart"]
    assert await agent.write_key() == "READONLY"


async def test_gate_closes_while_a_configuration_cannot_be_applied(agent, monkeypatch):
    await agent.create_cluster(REPLICA, commit_timeout=1.0)

    async def refuse_operation(engine, instances):
        raise EngineError("the allow list is refused")

    monkeypatch.setattr(SimEngine, "set_allowed_replicas", refuse_operation)
    await agent.send_configuration(
        PRIMARY,
        role=replace(
            agent.configurations[PRIMARY].role, allowed_replicas=frozenset({REPLICA, SECOND_REPLICA})
        ),
    )
    await agent.wait_until(PRIMARY, lambda seen: seen.error == "the allow list is refused")

    write = await agent.start_waiting_write()

    assert await write == "UNKNOWN"
