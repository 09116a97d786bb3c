"""A removed former primary reports whether its last transactions are known."""

import shutil
import signal

import pytest
from msgspec.structs import replace

from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError
from ackctl.engines.log_volumes import load_layout
from ackctl.engines.sim.engine import SimEngine
from ackctl.protocol.configuration import FENCED_ROLE, Lifecycle
from ackctl.protocol.log.tail import CutTail
from ackctl.protocol.observation import InstanceState
from tests.support.agent_harness import PRIMARY, REPLICA
from tests.support.mysql_agent import run_mysql_agent


@pytest.fixture
async def deposition(agent):
    """The changes of the configuration that depose a primary which has served clients."""
    await agent.create_cluster(REPLICA)
    observation = agent.observations[PRIMARY]
    order = CutTail.from_checkpoint(observation.incarnation, observation.held_set)
    return {"role": FENCED_ROLE, "tail_order": order}


async def crash_primary(agent, monkeypatch):
    """Every later start fails."""

    async def fail_start(_):
        raise EngineError("injected failure")

    monkeypatch.setattr(SimEngine, "start", fail_start)
    agent.signal_process(PRIMARY, signal.SIGKILL)
    await agent.wait_for_state(PRIMARY, InstanceState.DOWN)


@pytest.mark.parametrize("is_agent_restarted", [False, True])
async def test_copy_is_unread_until_it_starts(agent, deposition, monkeypatch, is_agent_restarted):
    await crash_primary(agent, monkeypatch)
    await agent.send_configuration(PRIMARY, **deposition)
    await agent.wait_until(PRIMARY, lambda seen: seen.error == "injected failure")
    if is_agent_restarted:
        await agent.restart_agent()

    assert (await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED)).is_unread

    monkeypatch.undo()
    observation = await agent.wait_until(PRIMARY, lambda seen: seen.confirmed_version and not seen.is_unread)
    assert observation.held_set >= deposition["tail_order"].retained_set


@pytest.mark.parametrize("can_start", [False, True])
async def test_copy_that_missed_its_fence_is_read_without_a_tail_order(
    agent, deposition, monkeypatch, can_start
):
    await crash_primary(agent, monkeypatch)
    await agent.stop_agent()
    if can_start:
        monkeypatch.undo()
    # The stop is stored first, so that the next agent does not start the copy as a member.
    state_file = agent.host.instances[PRIMARY].state_file
    configuration = replace(state_file.current.configuration, lifecycle=Lifecycle.STOPPED, role=FENCED_ROLE)
    await state_file.save(configuration=configuration)
    await agent.start_agent()

    observation = await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED, role=FENCED_ROLE)

    assert observation.is_unread is not can_start
    assert (observation.held_set >= deposition["tail_order"].retained_set) is can_start


async def test_copy_that_was_fenced_needs_no_start(agent, deposition, monkeypatch):
    await agent.confirm_configuration(PRIMARY, **deposition)
    await crash_primary(agent, monkeypatch)
    await agent.restart_agent()
    assert not (await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED)).is_unread


@pytest.mark.parametrize("is_mount_point", [False, True])
async def test_absent_volume_is_unread_unlike_a_wiped_one(
    agent, deposition, monkeypatch, tmp_path, is_mount_point
):
    await crash_primary(agent, monkeypatch)
    shutil.rmtree(directory := agent.get_directory(PRIMARY) / "data")
    if is_mount_point:
        (tmp_path / "mount").mkdir()
        directory.symlink_to(tmp_path / "mount")
    observation = await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED, **deposition)
    assert observation.is_unread is is_mount_point


@pytest.mark.parametrize("has_files", [False, True])
async def test_wiped_copy_is_unread_unless_its_directory_is_empty(agent, deposition, monkeypatch, has_files):
    await crash_primary(agent, monkeypatch)
    await agent.stop_agent()
    shutil.rmtree(directory := agent.get_directory(PRIMARY) / "data")
    directory.mkdir()
    if has_files:
        (directory / "payments.ibd").touch()
    await agent.start_agent()
    assert (await agent.wait_for_state(PRIMARY, InstanceState.WIPED)).has_unreadable_data is has_files
    observation = await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED, **deposition)
    assert observation.is_unread is has_files


@pytest.mark.parametrize("is_volume_lost", [False, True])
async def test_closed_gate_replaces_the_read_only_if_the_volumes_are_intact(
    agent, deposition, monkeypatch, is_volume_lost
):
    await crash_primary(agent, monkeypatch)
    instance = agent.host.instances[PRIMARY]
    instance.last_running_observation = replace(instance.last_running_observation, is_gate_open=False)
    monkeypatch.setattr(instance.engine, "has_data_files", lambda: not is_volume_lost)
    observation = await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED, **deposition)
    assert observation.is_unread is is_volume_lost


async def test_adopted_copy_stays_unread_and_stopped_once_its_directory_is_the_operators(
    agent, deposition, tmp_path
):
    await agent.stop_agent()
    await agent.host.instances[PRIMARY].engine.stop()
    volume = (link := agent.get_directory(PRIMARY) / "data").rename(tmp_path / "volume")
    (mount_point := tmp_path / "mount").mkdir()
    link.symlink_to(mount_point)
    await agent.start_agent()
    assert (await agent.confirm_configuration(PRIMARY, lifecycle=Lifecycle.STOPPED, **deposition)).is_unread

    volume.rename(mount_point)
    await agent.restart_agent()

    assert (await agent.confirm_configuration(PRIMARY)).is_unread
    assert agent.host.instances[PRIMARY].engine.find_process() is None


@pytest.mark.mysql
async def test_copy_with_intact_tables_and_an_empty_log_volume_is_unread(tmp_path, mysqld_path):
    (volume := tmp_path / "volume").mkdir()
    async with run_mysql_agent(tmp_path, mysqld_path) as agent:
        agent.engine_settings = MysqlSettings({**agent.engine_settings.options, "log_bin": f"{volume}/log"})
        await agent.create_cluster(REPLICA)
        observation, engine = agent.observations[PRIMARY], agent.host.instances[PRIMARY].engine
        order = CutTail.from_checkpoint(observation.incarnation, observation.held_set)
        await agent.stop_agent()
        await engine.stop()
        (log_directory,) = load_layout(engine.context.runtime_directory).directories
        shutil.rmtree(log_directory)
        log_directory.mkdir()
        await agent.start_agent()
        assert (await agent.wait_for_state(PRIMARY, InstanceState.WIPED)).has_unreadable_data

        observation = await agent.confirm_configuration(
            PRIMARY, lifecycle=Lifecycle.STOPPED, role=FENCED_ROLE, tail_order=order
        )

        assert observation.is_unread
