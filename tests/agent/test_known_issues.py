"""Open bugs of the agent. Each test asserts the correct behavior."""

from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from ackctl.agent.replica.batch_permission import LAG_WINDOW, BatchPermission
from ackctl.agent.transfer.catch_up import CatchUpPacer, CatchUpThrottle
from ackctl.agent.transfer.latency import LatencyFeedback, LatencyState
from ackctl.agent.transfer.throttle import CLONE_START_SHARE, Throttle
from ackctl.agent.transfer.window_proxy import WindowProxy
from ackctl.protocol.configuration import Peer, ReplicaRole
from ackctl.protocol.gtid import GtidSet
from tests.agent.test_gate_policy import Primary
from tests.support.known_issues import mark_known_issue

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
