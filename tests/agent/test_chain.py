"""Who leaves a chain, against a fluid model of its links and disks. No clock is read."""

import pytest

from ackctl.relay.bottleneck import Interval, StreamLimits
from ackctl.relay.chain import Chain
from ackctl.relay.messages import MemberReport
from tests.support.chain_model import ChainModel, create_varying_rate

NAMES = "abcd"
SLOW_RATE = 0.25


@pytest.mark.parametrize("resource", ["inbound", "disks"])
@pytest.mark.parametrize("names", ["ab", NAMES])
@pytest.mark.parametrize("index", [0, 1, -1])
@pytest.mark.parametrize("start_time", [0, 150])
def test_only_the_member_that_receives_or_stores_slowly_leaves(resource, names, index, start_time):
    rates = {names[index]: lambda now: SLOW_RATE if now >= start_time else 1.25}
    result = ChainModel(names, **{resource: rates}).run_clone()
    assert result.removed_names == names[index]
    assert result.duration < 1.1


@pytest.mark.parametrize("names", ["ab", NAMES])
@pytest.mark.parametrize("index", [0, 1, -1])
def test_member_that_sends_slowly_keeps_its_copy_at_the_end_of_the_chain(names, index):
    result = ChainModel(names, outbound={names[index]: SLOW_RATE}).run_clone()
    assert (result.removed_names, result.order[-1]) == ("", names[index])
    assert result.duration < 1.05


@pytest.mark.parametrize("resource", ["inbound", "disks"])
@pytest.mark.parametrize("rate", [SLOW_RATE, 0])
def test_two_slow_members_both_leave(resource, rate):
    result = ChainModel(NAMES, **{resource: dict.fromkeys("bc", rate)}).run_clone()
    assert sorted(result.removed_names) == ["b", "c"]
    assert result.duration < 1.2


def test_one_of_two_members_that_send_slowly_leaves():
    result = ChainModel(NAMES, outbound=dict.fromkeys("ac", SLOW_RATE)).run_clone()
    assert result.removed_names in ("a", "c")
    assert result.duration < 1.2


@pytest.mark.parametrize(
    "rates",
    [
        {},
        {"outbound": {"donor": SLOW_RATE}},
        *({name: dict.fromkeys(NAMES, SLOW_RATE)} for name in ("outbound", "inbound", "disks")),
        *(
            {name: dict(zip(NAMES, (0.3, 0.25, 0.28, 0.33), strict=True))}
            for name in ("outbound", "inbound", "disks")
        ),
        {"outbound": {"donor": 0.3}, "disks": {"b": SLOW_RATE}},
    ],
)
def test_nobody_leaves_if_that_would_not_help(rates):
    assert ChainModel(NAMES, **rates).run_clone().removed_names == ""


def test_receiver_is_not_blamed_for_two_slow_senders():
    result = ChainModel(
        "ab", outbound={"donor": lambda now: 1 if now < 3 else 0.3, "a": SLOW_RATE}
    ).run_clone()
    assert result.removed_names == ""


@pytest.mark.parametrize(
    ("names", "rate", "start_time", "expected"),
    [
        pytest.param("ab", 0.6, 0, "", id="second_copy_costs_more_than_one_member_gains"),
        pytest.param("abcdef", 0.6, 0, "b", id="five_members_gain_more"),
        pytest.param("abcdef", 0.6, 150, "", id="late_in_the_copy_they_do_not"),
        pytest.param("abcdef", SLOW_RATE, 194.5, "", id="total_delay_is_within_the_target"),
    ],
)
def test_removal_depends_on_what_remains_to_be_gained(names, rate, start_time, expected):
    result = ChainModel(names, inbound={"b": lambda now: rate if now >= start_time else 1.25}).run_clone()
    assert result.removed_names == expected


@pytest.mark.parametrize("duration", [5, 50])
@pytest.mark.parametrize("seed", range(8))
def test_nobody_leaves_on_links_that_vary_below_the_cap(duration, seed):
    """At a cap of 200 MB/s, each link carries 30 to 80 MB/s."""
    outbound = {name: create_varying_rate(f"{seed} {name}", 0.15, 0.4, 10) for name in ("donor", "a", "b")}
    assert ChainModel("ab", duration, outbound=outbound).run_clone().removed_names == ""


@pytest.mark.parametrize("resource", ["outbound", "inbound"])
@pytest.mark.parametrize("start_time", [7.5, 9, 10.5])
def test_trial_is_not_wasted_while_the_throttle_limits_the_source(resource, start_time):
    model = ChainModel(
        NAMES, get_share=lambda now: 0.2 if 0 < now - start_time < 2.5 else 1, **{resource: {"b": SLOW_RATE}}
    )
    assert model.run_clone().duration < 1.08


def test_rare_pauses_of_a_disk_do_not_remove_its_member():
    result = ChainModel(NAMES, disks={"b": lambda now: 0 if now % 20 < 3 else 1.25}).run_clone()
    assert result.removed_names == ""


def test_member_that_stops_after_a_fruitless_trial_leaves():
    disks = dict.fromkeys(NAMES, SLOW_RATE) | {"b": lambda now: SLOW_RATE if now < 9.5 else 0}
    assert ChainModel(NAMES, disks=disks).run_clone().removed_names == "b"


def test_unreachable_member_leaves_only_after_the_permitted_delay():
    result = ChainModel(NAMES, is_silent=lambda name, now: name == "b" and 50 < now < 59).run_clone()
    assert result.removed_names == ""
    result = ChainModel(NAMES, is_silent=lambda name, now: name == "b" and now > 50).run_clone()
    assert result.removed_names == "b" and result.duration < 1.1


def test_nobody_leaves_while_the_donor_is_cut_off():
    assert ChainModel(NAMES, is_silent=lambda name, now: 50 < now < 500).run_clone().removed_names == ""


def report_requests(chain, names, requests, now=0.0):
    for name in names:
        chain.add_report(MemberReport(member=name, requests=requests), now)


def test_request_is_forwarded_once_and_only_when_every_member_has_sent_it():
    chain = Chain(NAMES)
    report_requests(chain, "abc", (b"init",))
    assert chain.merge_request(30, 0) is None
    report_requests(chain, "d", (b"init",))
    assert [chain.merge_request(30, 0) for _ in range(2)] == [b"init", None]
    assert not chain.removal_causes


def test_member_with_another_protocol_leaves():
    chain = Chain(NAMES)
    report_requests(chain, "a", (b"other",))
    report_requests(chain, "bcd", (b"init",))
    assert (chain.merge_request(30, 0), list(chain.removal_causes)) == (b"init", ["a"])


def test_timeout_of_a_request_removes_only_a_minority():
    chain = Chain(NAMES)
    report_requests(chain, NAMES, (b"init",))
    chain.merge_request(30, 0)
    for now, fast_names, expected in [
        (0, "a", None),
        (60, "a", None),
        (61, "abc", None),
        (91, "abc", b"ack"),
    ]:
        report_requests(chain, NAMES, (b"init",), now)
        report_requests(chain, fast_names, (b"init", b"ack"), now)
        assert chain.merge_request(30, now) == expected
    assert list(chain.removal_causes) == ["d"]


def test_requests_are_forwarded_before_mysql_would_abort():
    chain = Chain(NAMES)
    report_requests(chain, "abc", (b"init",))
    assert [chain.merge_request(1900, now) for now in (0, 500)] == [None, b"init"]
    report_requests(chain, "ab", (b"init", b"ack"))
    assert [chain.merge_request(1900, now) for now in (500, 1400)] == [None, b"ack"]


def test_stale_report_in_a_stalled_chain_removes_nobody():
    chain, limits = Chain("ab"), StreamLimits(1000, 100, 10, 10, 100)
    for step in range(1, 100):
        chain.add_report(MemberReport(member="a", received_offset=50, consumed_offset=50), step / 4)
        chain.add_report(
            MemberReport(member="b", received_offset=50, consumed_offset=30 - step // 5), step / 4
        )
        chain.evaluate_interval(Interval(0.25, 0, 100), limits, step / 4)
    assert not chain.removal_causes
