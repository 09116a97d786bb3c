"""A linked data directory loses only the files that its instance has left."""

import os
import shutil
import signal

import pytest

from ackctl.agent.instance.retained_directory import LISTING_NAME
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY


@pytest.fixture
async def volume(agent, tmp_path):
    """The data directory of a stopped instance."""
    await agent.bootstrap_primary()
    directory = (link := agent.get_directory(PRIMARY) / "data").rename(tmp_path / "volume")
    link.symlink_to(directory)
    (directory / "large").write_bytes(bytes(100))
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED, is_reusable=True)
    return directory


async def test_interrupted_deletion_resumes_and_spares_new_files(agent, volume):
    os.truncate(volume / "large", 50)
    (volume / "new").touch()
    await agent.restart_agent()
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)
    assert [path.name for path in volume.iterdir()] == ["new"]


async def test_tombstone_deletes_no_directory_that_was_missing_at_its_deletion(agent, volume):
    shutil.rmtree(volume)
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)
    await agent.stop_agent()
    volume.mkdir()
    (volume / "new").touch()
    # Release 0.4.0 has left this link.
    (link := agent.get_directory(PRIMARY) / "data").unlink(missing_ok=True)
    link.symlink_to(volume)
    await agent.start_agent()
    await agent.confirm_configuration(PRIMARY)
    assert (volume / "new").exists() and not link.is_symlink()


async def test_unchanged_directory_is_reused(agent, volume):
    await agent.send_configuration(PRIMARY, lifecycle=Lifecycle.RUNNING)
    assert (await agent.wait_for_state(PRIMARY, InstanceState.RUNNING)).incarnation


async def test_directory_that_was_absent_at_the_stop_is_reused(agent, tmp_path):
    await agent.bootstrap_primary()
    await agent.stop_agent()
    agent.signal_process(PRIMARY, signal.SIGKILL)
    volume = (link := agent.get_directory(PRIMARY) / "data").rename(tmp_path / "volume")
    (mount_point := tmp_path / "mount").mkdir()
    link.symlink_to(mount_point)
    await agent.start_agent()
    await agent.send_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED)
    await agent.wait_until(PRIMARY, lambda _: link.with_name(LISTING_NAME).exists())

    volume.rename(mount_point)
    await agent.send_configuration(PRIMARY, lifecycle=Lifecycle.RUNNING)

    final_states = (InstanceState.RUNNING, InstanceState.WIPED)
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.state in final_states)
    assert observation.state is InstanceState.RUNNING


@pytest.fixture
async def marker_path(agent, tmp_path):
    """Of a running instance whose agent and process have ended."""
    await agent.bootstrap_primary()
    await agent.stop_agent()
    directory = (link := agent.get_directory(PRIMARY) / "data").rename(tmp_path / "volume")
    link.symlink_to(directory)
    await agent.start_agent()
    await agent.confirm_configuration(PRIMARY)
    await agent.stop_agent()
    await agent.host.instances[PRIMARY].engine.stop()
    (path,) = directory.glob("*.ackctl")
    return path


async def test_directory_without_its_marker_is_started_only_once_that_returns(agent, marker_path):
    marker_path.unlink()
    await agent.start_agent()
    observation = await agent.wait_until(PRIMARY, lambda seen: marker_path.name in (seen.error or ""))
    assert observation.state is InstanceState.DOWN
    marker_path.touch()
    await agent.wait_for_state(PRIMARY, InstanceState.RUNNING)


@pytest.mark.parametrize("is_reused", [False, True])
async def test_files_from_before_the_stop_are_deleted_only_with_the_marker(agent, marker_path, is_reused):
    directory = marker_path.parent
    if is_reused:
        shutil.rmtree(directory)
        directory.mkdir()
    (directory / "other").touch()
    await agent.start_agent()
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED)
    await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.DELETED)
    assert (directory / "other").exists() is is_reused
