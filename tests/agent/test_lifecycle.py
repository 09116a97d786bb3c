"""Provisioning, wiped disks, stops and deletions."""

import shutil
import signal

from msgspec.structs import replace

from ackctl.agent.storage.tombstones import RETAINED_TOMBSTONE_COUNT
from ackctl.protocol.configuration import Bootstrap, Lifecycle
from ackctl.protocol.instance.activity import ActivityKind, ActivityState
from ackctl.protocol.messages import Configure
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, AgentHarness

SLOW_RATE = 256 * 1024


async def start_slow_clone(agent, **changes):
    # Smaller data would fit the socket buffers between the donor and its relay.
    agent.engine_settings = replace(agent.engine_settings, data_size=32 * SLOW_RATE)
    await agent.bootstrap_primary()
    await agent.send_configuration(
        REPLICA, provisioning=agent.create_clone_order(max_rate=SLOW_RATE, **changes)
    )
    return await agent.wait_until(REPLICA, lambda seen: seen.clone and seen.clone.copied_bytes)


async def test_clone_survives_an_agent_restart_and_follows_a_new_rate(agent):
    before = await start_slow_clone(agent)
    pid_path = agent.get_directory(REPLICA) / "run" / "sim.pid"
    pid = pid_path.read_text()

    await agent.restart_agent()

    assert agent.observations[REPLICA].clone.copied_bytes >= before.clone.copied_bytes
    assert pid_path.read_text() == pid
    after = await agent.confirm_configuration(REPLICA, provisioning=agent.create_clone_order())
    assert after.applied_set == agent.observations[PRIMARY].applied_set


async def test_stalled_clone_is_reported_and_continues(agent):
    await start_slow_clone(agent, stall_timeout=1.0)
    agent.set_faults(PRIMARY, stall_clone=True)
    stalled = await agent.wait_for_activity(REPLICA, ActivityKind.CLONE, ActivityState.STALLED)
    agent.set_faults(PRIMARY, stall_clone=False)

    await agent.wait_until(REPLICA, lambda seen: seen.clone.copied_bytes > stalled.clone.copied_bytes)
    await agent.confirm_configuration(REPLICA, provisioning=agent.create_clone_order())
    assert not any(seen.error for seen in agent.history)


async def test_killed_donor_fails_the_attempt_and_only_a_higher_attempt_retries(agent):
    await start_slow_clone(agent)
    incarnation = agent.observations[PRIMARY].incarnation
    agent.signal_process(PRIMARY, signal.SIGKILL)

    observation = await agent.wait_until(REPLICA, lambda seen: seen.clone.error)
    assert f"the clone from {PRIMARY} failed" in observation.clone.error
    await agent.wait_until(PRIMARY, lambda seen: seen.incarnation not in (None, incarnation))
    await agent.restart_agent()
    assert agent.observations[REPLICA].clone.error

    await agent.confirm_configuration(REPLICA, provisioning=agent.create_clone_order(attempt=2))


async def test_withdrawn_order_discards_the_partial_copy(agent):
    await start_slow_clone(agent)

    await agent.send_configuration(REPLICA, provisioning=None)

    observation = await agent.wait_until(REPLICA, lambda seen: seen.clone is None)
    assert observation.state is InstanceState.PROVISIONING
    assert not (agent.get_directory(REPLICA) / "data").exists()


async def test_clone_order_never_overwrites_a_copy(agent):
    await agent.create_cluster(REPLICA)
    incarnation = agent.observations[REPLICA].incarnation

    observation = await agent.confirm_configuration(REPLICA, provisioning=agent.create_clone_order(attempt=2))

    assert observation.incarnation == incarnation


async def test_copy_survives_the_loss_of_the_state_file(agent):
    await agent.create_cluster(REPLICA)
    held_set = agent.observations[PRIMARY].held_set
    await agent.close()
    (agent.get_directory(PRIMARY) / "state.json").unlink()
    await agent.start_agent()

    await agent.send_configuration(PRIMARY, provisioning=Bootstrap())

    assert held_set <= (await agent.wait_for_state(PRIMARY, InstanceState.RUNNING)).held_set


async def test_wiped_instance_is_reported_and_not_provisioned_again(agent):
    await agent.bootstrap_primary()
    await agent.close()
    shutil.rmtree(agent.get_directory(PRIMARY) / "data")

    await agent.start_agent()

    assert agent.observations[PRIMARY].state is InstanceState.WIPED


async def test_unknown_instance_is_wiped_only_if_it_had_an_incarnation(agent):
    await agent.send_configuration(PRIMARY, incarnation="earlier-incarnation")
    await agent.send_configuration(REPLICA)

    await agent.wait_for_state(PRIMARY, InstanceState.WIPED)
    await agent.wait_for_state(REPLICA, InstanceState.PROVISIONING)


async def test_stop_reports_no_success_and_exports_errant_transactions(agent):
    await agent.create_cluster(REPLICA)
    write = await agent.start_waiting_write()
    seen = await agent.wait_until(PRIMARY, lambda seen: seen.held_set != seen.applied_set)

    stopped = await agent.confirm_configuration(
        PRIMARY, lifecycle=Lifecycle.STOPPED, errant_set=seen.held_set - seen.applied_set
    )

    assert await write != "OK"
    assert (stopped.state, stopped.exposure) == (InstanceState.STOPPED, None)
    assert (agent.get_directory(PRIMARY) / "data").exists()
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)
    [export_path] = agent.get_directory(PRIMARY).glob("errant-transactions-*")
    assert export_path.stat().st_size > 0


async def test_tombstone_rejects_every_later_create(agent):
    await agent.bootstrap_primary()
    creation = agent.configurations[PRIMARY]
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)
    await agent.restart_agent()

    await agent.send_message(Configure(creation))
    observation = await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.RUNNING)

    assert observation.state is InstanceState.DELETED
    assert [path.name for path in agent.get_directory(PRIMARY).iterdir()] == ["state.json"]
    assert creation.cluster_secret not in (agent.get_directory(PRIMARY) / "state.json").read_text()


async def test_tombstones_are_bounded_and_still_reject_a_delayed_create(agent):
    await agent.bootstrap_primary()
    creation = agent.configurations[PRIMARY]
    names = [PRIMARY, *(f"{creation.cluster}-{number}" for number in range(10, 30))]
    for name in names:
        await agent.confirm_configuration(name, lifecycle=Lifecycle.DELETED)
    assert agent.host.instances.keys() == set(names[-RETAINED_TOMBSTONE_COUNT:])
    await agent.restart_agent()

    await agent.send_message(Configure(creation))
    await agent.confirm_configuration(names[-1], lifecycle=Lifecycle.DELETED)

    assert agent.host.instances.keys() == set(names[-RETAINED_TOMBSTONE_COUNT:])
    assert not agent.get_directory(PRIMARY).exists()


async def test_exhausted_port_range_is_reported(tmp_path):
    agent = AgentHarness(tmp_path, port_range=(20000, 20000))
    await agent.start_agent()
    try:
        await agent.bootstrap_primary()
        await agent.send_configuration(REPLICA, provisioning=Bootstrap())
        await agent.wait_until(REPLICA, lambda seen: "port_range=[20000, 20000]" in (seen.error or ""))
        await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)
        await agent.wait_for_state(REPLICA, InstanceState.RUNNING)
    finally:
        await agent.close()


async def test_peer_host_map_rewrites_the_donor_and_the_source(tmp_path):
    agent = AgentHarness(tmp_path)
    agent.settings = replace(
        agent.settings, advertised_host="127.0.0.1", peer_host_map={"127.0.0.1": agent.settings.bind_host}
    )
    await agent.start_agent()
    try:
        await agent.create_cluster(REPLICA)
        assert agent.observations[PRIMARY].peer_address.startswith("127.0.0.1:")
        assert agent.call_admin(REPLICA, "read_status")["source_address"].startswith(agent.settings.bind_host)
    finally:
        await agent.close()
