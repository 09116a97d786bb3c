import shutil
import signal

import pytest
from msgspec.structs import replace

from ackctl.agent.instance import log_continuity, position_file
from ackctl.agent.instance.log_continuity import continue_log
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.timeouts import TIMEOUTS
from tests.support.agent_harness import REPLICA

LOST_SET = GtidSet.parse("3e11fa47-71ca-11e1-9e33-c80aa9429562:1")


@pytest.fixture
def data_directory(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data"


def test_restarts_on_the_same_files_continue_the_log(data_directory):
    continuity = None
    for incarnation in "abc":
        continuity = continue_log(continuity, incarnation, data_directory)
    assert continuity.predecessors == ("a", "b")


def test_restored_copy_does_not_continue_the_log(data_directory, tmp_path):
    continuity = continue_log(None, "a", data_directory)
    shutil.copytree(data_directory.rename(tmp_path / "backup"), data_directory)
    assert continue_log(continuity, "b", data_directory).predecessors == ()


def test_reboot_does_not_continue_the_log(data_directory, tmp_path, monkeypatch):
    continuity = continue_log(None, "a", data_directory)
    (tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(log_continuity, "BOOT_ID_PATH", tmp_path / "boot_id")
    assert continue_log(continuity, "b", data_directory).predecessors == ()


async def wait_for_successor(agent, incarnation):
    return await agent.wait_until(
        REPLICA, lambda seen: seen.state is InstanceState.RUNNING and seen.incarnation != incarnation
    )


def add_lost_transaction(agent):
    """Make the last status hold a transaction that the next one lacks."""
    file = agent.host.instances[REPLICA].position_file
    continuity = file.current.continuity
    file.save(continuity=replace(continuity, logged_set=continuity.logged_set | LOST_SET))


async def test_successor_continues_the_log_only_if_an_agent_has_seen_the_exit(agent):
    await agent.create_cluster(REPLICA)
    first = agent.observations[REPLICA].incarnation
    agent.signal_process(REPLICA, signal.SIGKILL)
    second = await wait_for_successor(agent, first)
    assert second.continued_incarnations == (first,)

    await agent.restart_agent()
    await agent.host.instances[REPLICA].is_observed.wait()
    agent.signal_process(REPLICA, signal.SIGKILL)
    third = await wait_for_successor(agent, second.incarnation)
    assert third.continued_incarnations == (first, second.incarnation)

    await agent.stop_agent()
    agent.signal_process(REPLICA, signal.SIGKILL)
    await agent.start_agent()
    assert (await wait_for_successor(agent, third.incarnation)).continued_incarnations == ()


@pytest.mark.parametrize("has_new_agent", [False, True])
async def test_successor_that_lacks_an_observed_transaction_does_not_continue_the_log(agent, has_new_agent):
    await agent.create_cluster(REPLICA)
    first = agent.observations[REPLICA].incarnation
    agent.signal_process(REPLICA, signal.SIGKILL)
    await agent.wait_for_state(REPLICA, InstanceState.DOWN)
    add_lost_transaction(agent)
    if has_new_agent:
        await agent.restart_agent()
    assert (await wait_for_successor(agent, first)).continued_incarnations == ()


async def test_rollback_during_the_start_ends_the_continuity(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    first, instance = agent.observations[REPLICA].incarnation, agent.host.instances[REPLICA]
    snapshot_identity = instance.position_file.current.continuity.token_identity
    start = type(instance.engine).start

    async def roll_back_and_start(engine):
        # Only a block-level rollback restores a change time.
        monkeypatch.setattr(log_continuity, "_read_token_identity", lambda _: snapshot_identity)
        await start(engine)

    monkeypatch.setattr(type(instance.engine), "start", roll_back_and_start)
    agent.signal_process(REPLICA, signal.SIGKILL)
    assert (await wait_for_successor(agent, first)).continued_incarnations == ()


async def test_process_that_ended_during_a_long_absence_of_the_agent_is_not_continued(agent, monkeypatch):
    await agent.create_cluster(REPLICA)
    first = agent.observations[REPLICA].incarnation
    await agent.stop_agent()
    agent.signal_process(REPLICA, signal.SIGKILL)
    uptime = position_file.read_uptime() + TIMEOUTS.max_unobserved_duration + 1
    monkeypatch.setattr(position_file, "read_uptime", lambda: uptime)
    await agent.start_agent()
    assert (await wait_for_successor(agent, first)).continued_incarnations == ()


async def test_replica_with_a_loss_confirms_no_fence_and_restarts_as_a_failed_copy(agent):
    await agent.create_cluster(REPLICA)
    first = agent.observations[REPLICA].incarnation
    await agent.change_role(REPLICA)
    add_lost_transaction(agent)
    assert str(LOST_SET) in await agent.wait_for_notice(REPLICA, "relay_log_discarded")
    await agent.restart_agent()
    assert (await agent.confirm_configuration(REPLICA)).incarnation == first

    fence = await agent.send_configuration(REPLICA, role=FENCED_ROLE)
    assert (await wait_for_successor(agent, first)).continued_incarnations == ()
    assert fence.version not in [seen.confirmed_version for seen in agent.history]
