"""Missing, unreadable and full storage is never taken for empty, and deletions stay within their instance."""

import errno
import os
import signal
from unittest import mock

import pytest

from ackctl.agent.instance import state_file
from ackctl.protocol.configuration import Lifecycle, ReplicaRole
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA, get_notice_kinds


async def start_unsynced_replica(agent):
    await agent.create_cluster(REPLICA)
    await agent.confirm_role(REPLICA, ReplicaRole(agent.get_peer(PRIMARY), skips_fsync=True))
    return agent.host.instances[REPLICA]


async def wait_for_next_state(agent, name, incarnation):
    observation = await agent.wait_until(
        name, lambda seen: seen.state is InstanceState.WIPED or seen.incarnation not in (None, incarnation)
    )
    return observation.state


async def test_deletion_spares_the_state_directory_inside_a_linked_data_directory(agent, tmp_path):
    await agent.create_cluster(REPLICA)
    await agent.confirm_configuration(REPLICA, lifecycle=Lifecycle.STOPPED)
    (data_directory := agent.get_directory(REPLICA) / "data").rename(tmp_path / "schema")
    data_directory.symlink_to(tmp_path)

    await agent.send_configuration(REPLICA, lifecycle=Lifecycle.DELETED)
    await agent.wait_until(REPLICA, lambda seen: seen.state is not InstanceState.STOPPED)

    assert sorted(path.name for path in tmp_path.iterdir()) == ["agent", "token"]
    assert agent.host.instances[PRIMARY].engine.has_data_files()


async def test_unsynced_copy_is_wiped_after_its_volume_was_absent(agent, tmp_path):
    instance = await start_unsynced_replica(agent)
    incarnation, data_directory = instance.observation.incarnation, instance.engine.context.data_directory
    data_directory.rename(tmp_path / "absent")
    data_directory.symlink_to(tmp_path / "volume")
    await agent.wait_for_state(REPLICA, InstanceState.DOWN)
    (tmp_path / "absent").rename(tmp_path / "volume")

    assert await wait_for_next_state(agent, REPLICA, incarnation) is InstanceState.WIPED


async def test_unsynced_copy_is_wiped_after_a_start_without_the_agent(agent):
    instance = await start_unsynced_replica(agent)
    incarnation = instance.observation.incarnation
    await agent.close()
    await instance.engine.start()
    await agent.start_agent()

    assert await wait_for_next_state(agent, REPLICA, incarnation) is InstanceState.WIPED


async def test_unsynced_copy_survives_restarts_of_its_agent_and_then_of_its_process(agent):
    incarnation = (await start_unsynced_replica(agent)).observation.incarnation
    await agent.restart_agent()
    assert (await agent.wait_for_state(REPLICA, InstanceState.RUNNING)).incarnation == incarnation
    agent.signal_process(REPLICA, signal.SIGKILL)

    assert await wait_for_next_state(agent, REPLICA, incarnation) is InstanceState.RUNNING


async def test_cloned_errant_transactions_are_reported_as_unexported(agent):
    await agent.create_cluster(REPLICA)
    cloned_set = agent.observations[REPLICA].purged_set

    stopped = await agent.confirm_configuration(REPLICA, lifecycle=Lifecycle.STOPPED, errant_set=cloned_set)

    assert stopped.lost_set == cloned_set
    assert get_notice_kinds(stopped) == ["errant_export_incomplete"]


async def test_errant_copy_on_an_absent_volume_is_kept_and_exported_later(agent, tmp_path):
    await agent.create_cluster(REPLICA)
    assert await agent.write_key() == "OK"
    seen = await agent.wait_until(REPLICA, lambda seen: seen.applied_set - seen.purged_set)
    errant_set = seen.applied_set - seen.purged_set
    (data_directory := agent.get_directory(REPLICA) / "data").rename(tmp_path / "absent")
    data_directory.symlink_to(tmp_path / "volume")

    stopped = await agent.confirm_configuration(REPLICA, lifecycle=Lifecycle.STOPPED, errant_set=errant_set)

    assert stopped.lost_set == errant_set
    (tmp_path / "absent").rename(tmp_path / "volume")
    assert str(errant_set) in await agent.wait_for_notice(REPLICA, "errant_export")


@pytest.mark.parametrize("fault", ["returns_during_the_stop", "read_error"])
async def test_failed_volume_does_not_wipe_its_copy(agent, fault):
    incarnation = (await agent.bootstrap_primary()).incarnation
    instance, list_directory = agent.host.instances[PRIMARY], os.listdir

    def list_readable_directory(path):
        if path == instance.engine.context.data_directory:
            raise OSError(errno.EIO, "read error")
        return list_directory(path)

    if fault == "read_error":
        with (
            mock.patch.object(instance.engine, "has_data_files", return_value=False),
            mock.patch.object(os, "listdir", list_readable_directory),
        ):
            await agent.wait_until(PRIMARY, lambda seen: seen.incarnation is None)
    else:
        with mock.patch.object(instance.engine, "has_data_files", lambda: not instance.has_process()):
            await agent.wait_until(PRIMARY, lambda seen: seen.incarnation is None)

    await agent.wait_until(PRIMARY, lambda seen: seen.incarnation not in (None, incarnation))
    assert InstanceState.WIPED not in {seen.state for seen in agent.history}


async def test_report_of_an_instance_without_state_says_so(agent):
    await agent.send_configuration(PRIMARY, incarnation="earlier-incarnation")
    assert (await agent.wait_for_state(PRIMARY, InstanceState.WIPED)).is_unknown


async def test_damaged_state_file_affects_only_its_instance_and_is_not_overwritten(agent):
    await agent.create_cluster(REPLICA)
    await agent.confirm_configuration(REPLICA, lifecycle=Lifecycle.STOPPED)
    await agent.stop_agent()
    (path := agent.get_directory(REPLICA) / "state.json").write_text("{")
    await agent.start_agent()

    await agent.send_configuration(REPLICA, lifecycle=Lifecycle.DELETED)
    await agent.confirm_configuration(PRIMARY)

    assert agent.observations.keys() == {PRIMARY}
    assert path.read_text() == "{" and path.with_name("data").exists()


async def test_running_instance_keeps_its_address_after_the_loss_of_its_state_file(agent):
    address = (await agent.bootstrap_primary()).client_address
    await agent.stop_agent()
    (agent.get_directory(PRIMARY) / "state.json").unlink()
    await agent.start_agent()

    assert (await agent.confirm_configuration(PRIMARY)).client_address == address


async def test_stopped_copy_is_deleted_on_a_full_disk(agent):
    await agent.bootstrap_primary()
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED)
    data_directory, write_file = agent.get_directory(PRIMARY) / "data", state_file.write_private_file

    def write_unless_full(*arguments, **options):
        if data_directory.exists():
            raise OSError(errno.ENOSPC, "full")
        write_file(*arguments, **options)

    with mock.patch.object(state_file, "write_private_file", write_unless_full):
        await agent.send_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)
        await agent.wait_until(PRIMARY, lambda seen: seen.state is not InstanceState.STOPPED)
        assert not data_directory.exists()
