"""Versions, incarnations, barriers and role changes."""

import asyncio
import signal

import pytest
from msgspec.structs import replace

from ackctl.agent.instance import instance as instance_module
from ackctl.agent.instance.state_file import StateFile
from ackctl.protocol.configuration import FENCED_ROLE, PrimaryRole, ReplicaRole, WriteMode
from ackctl.protocol.messages import Configure, Watch
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, SECOND_REPLICA, get_notice_kinds


async def test_gate_and_barrier_wait_for_an_acker(agent):
    observation = await agent.bootstrap_primary()
    assert (observation.is_gate_open, observation.barrier_set) == (False, None)
    assert await agent.write_key() == "NOREPLICAS"

    await agent.confirm_configuration(REPLICA, provisioning=agent.create_clone_order())
    await agent.attach_replica(REPLICA)
    await agent.wait_until(PRIMARY, lambda seen: seen.is_gate_open and seen.barrier_set)
    assert await agent.write_key() == "OK"
    assert await agent.write_key(REPLICA) == "READONLY"


async def test_each_version_gets_one_barrier_that_covers_earlier_writes(agent):
    await agent.create_cluster(REPLICA)
    previous_barrier = agent.observations[PRIMARY].barrier_set
    assert await agent.write_key() == "OK"

    await agent.change_role(PRIMARY)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.barrier_set)

    assert len(observation.barrier_set - previous_barrier) >= 2
    assert observation.barrier_set <= observation.applied_set
    reported = {
        seen.barrier_set for seen in agent.history if seen.confirmed_version == observation.confirmed_version
    }
    assert reported <= {None, observation.barrier_set}


async def test_watch_reports_progress_that_would_otherwise_be_withheld(agent, monkeypatch):
    monkeypatch.setattr(instance_module, "PROGRESS_REPORT_INTERVAL", 3600.0)
    monkeypatch.setattr(instance_module, "STATISTICS_REPORT_INTERVAL", 3600.0)
    await agent.create_cluster(REPLICA)
    # The report of the clone's timing follows one poll later, and would include the barrier.
    await agent.wait_until(REPLICA, lambda seen: seen.clone_timing)
    await agent.change_role(PRIMARY)
    barrier_set = (await agent.wait_until(PRIMARY, lambda seen: seen.barrier_set)).barrier_set
    assert not barrier_set <= agent.observations[REPLICA].held_set

    await agent.send_message(Watch(REPLICA, barrier_set))

    await agent.wait_until(REPLICA, lambda seen: barrier_set <= seen.applied_set)


@pytest.mark.parametrize("restarts_agent", [False, True])
async def test_lower_version_is_answered_and_not_applied(agent, restarts_agent):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)
    stale_configuration = agent.configurations[PRIMARY]
    version = (await agent.change_role(PRIMARY, ack_count=2)).confirmed_version
    if restarts_agent:
        await agent.restart_agent()
    await agent.wait_until(PRIMARY, lambda seen: seen.barrier_set)

    del agent.observations[PRIMARY]
    await agent.send_message(Configure(stale_configuration))
    answer = await agent.wait_for_state(PRIMARY, InstanceState.RUNNING)

    assert answer.accepted_version == answer.confirmed_version == version
    assert agent.host.instances[PRIMARY].state_file.current.configuration.version == version
    assert agent.call_admin(PRIMARY, "read_status")["ack_count"] == 2


async def test_version_is_not_applied_before_it_is_stored(agent, monkeypatch):
    await agent.create_cluster(REPLICA, SECOND_REPLICA)

    def fail_write(self, content):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(StateFile, "_replace_file", fail_write)
        role = replace(agent.configurations[PRIMARY].role, ack_count=2)
        configuration = await agent.send_configuration(PRIMARY, role=role)
        observation = await agent.wait_until(PRIMARY, lambda seen: "No space left" in (seen.error or ""))
        assert observation.accepted_version < configuration.version
        assert agent.call_admin(PRIMARY, "read_status")["ack_count"] == 1

    await agent.wait_until(PRIMARY, lambda seen: seen.confirmed_version == configuration.version)


async def test_role_for_another_incarnation_is_accepted_and_not_applied(agent):
    await agent.create_cluster(REPLICA)
    old_incarnation = agent.observations[REPLICA].incarnation
    agent.signal_process(REPLICA, signal.SIGKILL)
    await agent.wait_until(REPLICA, lambda seen: seen.incarnation not in (None, old_incarnation))

    configuration = await agent.send_configuration(REPLICA)
    observation = await agent.wait_until(REPLICA, lambda seen: seen.accepted_version == configuration.version)

    assert observation.confirmed_version is None
    assert agent.call_admin(REPLICA, "read_status")["source_address"] is None


async def test_version_is_accepted_while_the_engine_is_paused(agent):
    await agent.create_cluster(REPLICA)
    incarnation = agent.observations[REPLICA].incarnation
    agent.signal_process(REPLICA, signal.SIGSTOP)
    assert (await agent.wait_for_state(REPLICA, InstanceState.UNRESPONSIVE)).incarnation == incarnation

    configuration = await agent.send_configuration(REPLICA, role=FENCED_ROLE)
    observation = await agent.wait_until(REPLICA, lambda seen: seen.accepted_version == configuration.version)
    assert observation.confirmed_version is None

    agent.signal_process(REPLICA, signal.SIGCONT)
    await agent.wait_until(REPLICA, lambda seen: seen.confirmed_version == configuration.version)


@pytest.mark.parametrize(
    "role", [FENCED_ROLE, PrimaryRole(1, 60.0, WriteMode.READ_ONLY, frozenset({REPLICA}))]
)
async def test_demotion_confirms_while_a_commit_waits(agent, role):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()

    observation = await agent.confirm_role(PRIMARY, role)

    assert await write == "UNKNOWN"
    assert observation.held_set == observation.applied_set
    assert observation.released_at == observation.confirmed_version
    assert observation.exposure is None
    assert await agent.write_key() == "READONLY"


async def test_switchover_moves_the_primary_role(agent):
    await agent.create_cluster(REPLICA)
    await agent.change_role(PRIMARY, write_mode=WriteMode.GATED)
    barrier_set = (await agent.wait_until(PRIMARY, lambda seen: seen.barrier_set)).barrier_set
    assert await agent.write_key() == "NOREPLICAS"
    await agent.send_message(Watch(REPLICA, barrier_set))
    await agent.wait_until(REPLICA, lambda seen: barrier_set <= seen.applied_set)
    await agent.change_role(PRIMARY, write_mode=WriteMode.READ_ONLY)

    promoted = await agent.confirm_role(REPLICA, PrimaryRole(1, 60.0, allowed_replicas=frozenset({PRIMARY})))
    assert not promoted.is_gate_open
    await agent.confirm_role(PRIMARY, ReplicaRole(agent.get_peer(REPLICA), acking=True, serving=True))

    await agent.wait_until(REPLICA, lambda seen: seen.is_gate_open)
    assert await agent.write_key(REPLICA) == "OK"
    assert await agent.write_key(PRIMARY) == "READONLY"
    assert agent.observations[PRIMARY].exposure is None


async def test_read_only_successor_serves_replicas_and_sets_ack_count_only_when_writable(agent):
    await agent.create_cluster(REPLICA)
    await agent.confirm_role(PRIMARY, FENCED_ROLE)
    held_set = (await agent.confirm_role(REPLICA, FENCED_ROLE)).held_set
    await agent.confirm_role(REPLICA, PrimaryRole(1, 60.0, WriteMode.READ_ONLY, frozenset({PRIMARY})))
    await agent.confirm_role(PRIMARY, ReplicaRole(agent.get_peer(REPLICA), acking=True))
    await agent.wait_until(PRIMARY, lambda seen: seen.is_source_connected and held_set <= seen.applied_set)
    assert agent.call_admin(REPLICA, "read_status")["ack_count"] is None
    assert await agent.write_key(REPLICA) == "READONLY"

    await agent.change_role(REPLICA, write_mode=WriteMode.WRITABLE)

    assert (await agent.wait_until(REPLICA, lambda seen: seen.is_gate_open)).exposure is None
    assert agent.call_admin(REPLICA, "read_status")["ack_count"] == 1
    assert await agent.write_key(REPLICA) == "OK"


async def test_promotion_waits_for_the_applier(agent):
    await agent.create_cluster(REPLICA)
    agent.set_faults(REPLICA, stall_applier=True)
    assert await agent.write_key() == "OK"
    await agent.wait_until(REPLICA, lambda seen: seen.is_applier_failed)

    configuration = await agent.send_configuration(REPLICA, role=PrimaryRole(1, 60.0))
    observation = await agent.wait_until(REPLICA, lambda seen: "applier" in (seen.error or ""))
    assert observation.confirmed_version != configuration.version

    agent.set_faults(REPLICA, stall_applier=False)
    await agent.wait_until(REPLICA, lambda seen: seen.confirmed_version == configuration.version)


async def test_agent_restart_disturbs_no_write(agent):
    await agent.create_cluster(REPLICA)
    incarnations = {name: seen.incarnation for name, seen in agent.observations.items()}
    agent.history.clear()

    for _ in range(3):
        restart = asyncio.create_task(agent.restart_agent())
        while not restart.done():
            assert await agent.write_key() == "OK"
        await restart

    for seen in agent.history:
        assert seen.incarnation == incarnations[seen.instance]
        assert seen.confirmed_version == agent.configurations[seen.instance].version
        assert get_notice_kinds(seen) == []
