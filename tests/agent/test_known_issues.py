"""Open bugs of the agent. Each test asserts the correct behavior."""

import asyncio
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from ackctl.agent.replica.batch_permission import LAG_WINDOW, BatchPermission
from ackctl.agent.storage.errant_export import export_errant_transactions
from ackctl.agent.supervision.activities import ActivityTracker
from ackctl.agent.transfer.catch_up import CatchUpPacer, CatchUpThrottle
from ackctl.agent.transfer.latency import LatencyFeedback, LatencyState
from ackctl.agent.transfer.relay import source
from ackctl.agent.transfer.relay.messages import RelayLimits, RelaySettings
from ackctl.agent.transfer.throttle import CLONE_START_SHARE, Throttle
from ackctl.agent.transfer.window_proxy import WindowProxy
from ackctl.engines.process_work import ProcessWorkMeter
from ackctl.protocol.configuration import Peer, ReplicaRole
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityKind, ActivitySample, ActivityState
from tests.agent.test_gate_policy import Primary
from tests.support.known_issues import mark_known_issue

DAY = 86400
SOURCE = Peer("db-1", "127.0.0.1:1", "127.0.0.1:1")


def create_paced_instance():
    settings = SimpleNamespace(paces_clones=True, translate_address=lambda address: address)
    return SimpleNamespace(cluster="db", host=SimpleNamespace(settings=settings), last_held_set=())


@mark_known_issue("without batches, a catch-up that MySQL's applier cannot finish would never end")
async def test_last_whole_log_stays_whole_although_the_lag_rises(tmp_path, monkeypatch):
    monkeypatch.setattr(
        "ackctl.agent.replica.batch_permission.fetch_observation",
        mock.AsyncMock(return_value=SimpleNamespace(purged_set=GtidSet.parse("a:20-50"))),
    )
    permission = BatchPermission(mock.Mock(**{"engine.context.runtime_directory": tmp_path}))
    status = SimpleNamespace(incarnation="b", applied_set=GtidSet.parse("a:1-100"), purged_set=GtidSet())
    results = [
        await permission.try_acquire(SOURCE, status, lag, now) for lag, now in ((100, 0), (110, LAG_WINDOW))
    ]
    assert results == [False, False]


@mark_known_issue("CPU use counts as progress, because parts of a recovery do no I/O")
def test_start_that_spins_for_a_day_without_io_is_stalled():
    meter, tracker = ProcessWorkMeter(), ActivityTracker()
    started_at, _ = meter._window_start
    for seconds in range(60, DAY, 60):
        meter._add_cpu_seconds(seconds, started_at + seconds)
        sample = ActivitySample(position=meter.read_position(None), detail="start")
        activities = tracker.add_samples({ActivityKind.START: sample}, seconds)
    assert activities[ActivityKind.START].state is ActivityState.STALLED


@mark_known_issue("an export has no timeout, because its duration grows with the logs")
async def test_export_that_hangs_for_a_day_ends_or_is_reported(tmp_path, monkeypatch):
    instance, loop = mock.Mock(), asyncio.get_running_loop()
    instance.state_file.directory, instance.state_file.current.exported_set = tmp_path, GtidSet()
    instance.engine.export_transactions = lambda *_: loop.create_future()
    configuration = SimpleNamespace(errant_set=GtidSet.parse("a:1"), version=(1, 1))
    export = asyncio.create_task(export_errant_transactions(instance, configuration))
    await asyncio.sleep(0)
    read_time = loop.time
    monkeypatch.setattr(loop, "time", lambda: read_time() + DAY)
    ended_tasks, _ = await asyncio.wait([export], timeout=0.1)
    export.cancel()
    assert ended_tasks or instance.add_notice.called


@mark_known_issue("rule 7 lowers K only behind a closed gate, which ends the waiting writes")
def test_loss_of_one_of_two_required_ackers_disconnects_no_client():
    primary = Primary(commit_timeout=60.0)
    primary.engine = replace(primary.engine, connected_replicas=frozenset("a"), connected_acker_count=1)
    primary.set_log(11, 10)
    assert primary.run_until_closure(max_duration=1.5) is None


@mark_known_issue("a clone keeps 1/64 of its cap, whatever that does to the commits")
def test_clone_keeps_yielding_while_commits_stay_slow():
    throttle = Throttle(create_paced_instance(), CLONE_START_SHARE)
    for count in range(1000):
        throttle._apply_feedback({"db": LatencyFeedback(state=LatencyState.SLOW, back_off_count=count)})
    assert throttle.get_share() < 1 / 64


@mark_known_issue("a receiver is kept at 1.25 times the commit rate, whatever that does to the commits")
def test_catch_up_does_not_accelerate_while_commits_stay_slow():
    throttle = CatchUpThrottle(instance := create_paced_instance())
    start_share = throttle.get_share()
    with mock.patch("ackctl.agent.transfer.catch_up.time") as clock:
        for count in range(100):
            clock.monotonic.return_value, instance.last_held_set = count / 10, range(count * 1100)
            feedback = LatencyFeedback(
                state=LatencyState.SLOW, back_off_count=count, transaction_count=10**7, commit_rate=10_000
            )
            throttle._apply_feedback({"db": feedback})
    assert throttle.get_share() <= start_share


@mark_known_issue("a returning replica keeps its role, and only one that neither acks nor serves is paced")
async def test_catch_up_of_a_returning_replica_is_paced():
    pacer = CatchUpPacer(create_paced_instance())
    role = await pacer.route_role(ReplicaRole(SOURCE, serving=True))
    pacer.close_proxy()
    assert role.source.address != SOURCE.address


@mark_known_issue("the proxy's window is at most 192 KiB, whatever the round trip")
def test_unthrottled_catch_up_over_a_long_round_trip_exceeds_the_peak_log_rate():
    round_trip_time, peak_log_rate = 0.05, 6 * 10**6
    proxy = WindowProxy(SOURCE.address, lambda: 1.0)
    assert proxy._get_window_size() / round_trip_time > peak_log_rate


@mark_known_issue("a source relay waits 30 minutes for recipients that have vanished")
async def test_source_relay_ends_within_80_seconds_of_its_last_recipient(monkeypatch):
    limits = RelayLimits(version=(1, 1), max_rate=10**6, stall_timeout=60.0, members=("db-2",))
    settings = RelaySettings(
        chain_id="chain", member=None, source_address=SOURCE.address, endpoint=mock.MagicMock(), limits=limits
    )
    relay, read_time = source.SourceRelay(settings, mock.Mock()), source.monotonic
    monkeypatch.setattr(source, "monotonic", lambda: read_time() + 80)
    evaluation = asyncio.create_task(relay._evaluate_members())
    await asyncio.sleep(0)
    was_running = evaluation.cancel()
    assert not was_running
