"""When a catch-up does without batches."""

from types import SimpleNamespace
from unittest import mock

import pytest

from ackctl.agent.replica.batch_permission import LAG_WINDOW
from ackctl.agent.replica.replica_monitor import ReplicaMonitor
from ackctl.engines.interface import ApplierMode
from ackctl.protocol.configuration import Peer, ReplicaRole
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

ORIGIN = "11111111-2222-3333-4444-555555555555"
SOURCE = Peer("primary", "", "")


@pytest.fixture
def source(monkeypatch):
    observation = SimpleNamespace(purged_set=EMPTY_GTID_SET, connected_acker_count=2)
    fetch_observation = mock.AsyncMock(return_value=observation)
    monkeypatch.setattr("ackctl.agent.replica.batch_permission.fetch_observation", fetch_observation)
    monkeypatch.setattr(ReplicaMonitor, "_measure_clock_offset", mock.AsyncMock())
    return observation


@pytest.fixture
def instance(tmp_path, source):
    engine = mock.AsyncMock(context=SimpleNamespace(runtime_directory=tmp_path))
    state_file = mock.Mock(**{"current.record_summary.spec.ack_count": 2})
    return mock.Mock(engine=engine, configuration=SimpleNamespace(is_held=False), state_file=state_file)


async def select_mode(monitor, instance, incarnation="first", lag=100.0, *, serving=False):
    status = mock.Mock(
        incarnation=incarnation,
        held_set=GtidSet.parse(f"{ORIGIN}:1-9000"),
        applied_set=GtidSet.parse(f"{ORIGIN}:1-100"),
        purged_set=EMPTY_GTID_SET,
        activities={},
        lag_seconds=lag,
        is_draining=None,
        skips_fsync=not serving,
    )
    await monitor.enforce_policy(ReplicaRole(SOURCE, serving=serving), status, is_source_leased=True)
    return instance.engine.set_applier_mode.await_args.args[0]


async def test_batches_end_for_one_catch_up_after_two_exits(instance):
    modes = [await select_mode(ReplicaMonitor(instance), instance, incarnation) for incarnation in "abbc"]
    assert modes == [*3 * [ApplierMode.BATCHES], ApplierMode.ORDERED]
    await select_mode(ReplicaMonitor(instance), instance, "c", serving=True)
    assert await select_mode(ReplicaMonitor(instance), instance, "d") is ApplierMode.BATCHES


@pytest.mark.parametrize("purged_range", ["1-50", "200-300"])
async def test_log_that_fills_no_gap_of_the_source_permits_batches(instance, source, purged_range):
    source.purged_set = GtidSet.parse(f"{ORIGIN}:{purged_range}")
    assert await select_mode(ReplicaMonitor(instance), instance) is ApplierMode.BATCHES


@pytest.mark.parametrize(("acker_count", "final_mode"), [(2, ApplierMode.ORDERED), (1, ApplierMode.BATCHES)])
async def test_log_that_fills_a_gap_stays_whole_unless_its_lag_rises_and_its_acks_are_needed(
    instance, source, acker_count, final_mode
):
    source.connected_acker_count = acker_count
    source.purged_set, monitor = GtidSet.parse(f"{ORIGIN}:20-50"), ReplicaMonitor(instance)
    with mock.patch("ackctl.agent.replica.replica_monitor.time") as clock:
        modes = []
        for index, lag in enumerate((100.0, 90.0, 80.0, 85.0)):
            clock.monotonic.return_value = index * LAG_WINDOW
            modes.append(await select_mode(monitor, instance, lag=lag))
    assert modes == [*3 * [ApplierMode.ORDERED], final_mode]
    assert instance.add_notice.call_count == (final_mode is ApplierMode.ORDERED)
