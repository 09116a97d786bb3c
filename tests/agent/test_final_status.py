"""Each `load_instance` stands for a new agent process, which has only the state file."""

import asyncio
import uuid
from unittest import mock

import pytest

from ackctl.agent.instance.state_file import STATE_FILE_NAME, StateFile, StoredState
from ackctl.agent.storage import final_status
from ackctl.config.spec import SimSettings
from ackctl.protocol.configuration import INITIAL_VERSION, Configuration, Lifecycle
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.protocol.log.tail import CutTail, SemiSyncPeriod

INCARNATION = str(uuid.UUID(int=1))
HELD_SET = GtidSet.parse(f"{uuid.UUID(int=2)}:1-500")


@pytest.fixture
async def load_instance(tmp_path, monkeypatch):
    monkeypatch.setattr(final_status, "cut_tail", mock.AsyncMock())
    monkeypatch.setattr(final_status, "track_commits", mock.Mock())
    configuration = Configuration(
        cluster="payments",
        instance="payments-1",
        version=INITIAL_VERSION,
        engine_settings=SimSettings(),
        cluster_secret="",
        lifecycle=Lifecycle.STOPPED,
        incarnation=INCARNATION,
        tail_order=CutTail(INCARNATION, EMPTY_GTID_SET),
    )
    period = SemiSyncPeriod(INCARNATION, 0, EMPTY_GTID_SET)
    await StateFile(tmp_path, StoredState(configuration=configuration, semi_sync_period=period)).flush()

    def load_instance():
        state_file = StateFile.load(tmp_path / STATE_FILE_NAME)
        instance = mock.Mock(state_file=state_file, configuration=configuration, last_held_set=EMPTY_GTID_SET)
        instance.engine = mock.AsyncMock(has_data_files=lambda: True)
        instance.engine.read_status.return_value = mock.Mock(held_set=HELD_SET)
        instance.has_process = lambda: instance.engine.start.called
        instance.prepare_engine = lambda: state_file.save(semi_sync_period=None)
        instance.retained_directory.is_recorded = False
        instance.last_running_observation = None
        return instance

    return load_instance


async def test_interrupted_start_is_repeated(load_instance):
    instance = load_instance()
    instance.engine.start.side_effect = asyncio.CancelledError
    with pytest.raises(asyncio.CancelledError):
        await final_status.read_final_status(instance)

    await final_status.read_final_status(instance := load_instance())

    assert instance.last_held_set == HELD_SET


@pytest.mark.parametrize("has_answered", [False, True])
async def test_set_is_restored_without_another_start(load_instance, has_answered):
    instance = load_instance()
    if has_answered:
        await instance.prepare_engine()
        instance.last_held_set = HELD_SET
    await final_status.read_final_status(instance)

    await final_status.read_final_status(instance := load_instance())

    assert instance.last_held_set == HELD_SET
    instance.engine.start.assert_not_called()
