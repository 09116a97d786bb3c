"""Who leaves a chain, against a fluid model of its links and disks. No clock is read."""

import pytest

from ackctl.agent.transfer.relay.chain import Chain, Interval
from ackctl.agent.transfer.relay.messages import MemberReport

NAMES = "abcd"
CAP, BUFFER_SIZE, DURATION, STEP = 1000, 500, 200, 0.25
MAX_DELAY = 0.05 * DURATION


def simulate_chain(outbound=(), inbound=(), disks=(), silent=lambda name, now: False):
    """Return the removed members and the duration over T. Each named resource has a quarter of the cap."""

    def get_limit(slow_names, name):
        return CAP * STEP * (0.25 if name in slow_names else 1.25)

    chain, now = Chain(NAMES), 0.0
    received, consumed, busy_seconds = (dict.fromkeys(("donor", *NAMES), 0) for _ in range(3))
    while chain.get_retained_offset() < CAP * DURATION:
        now += STEP
        sender, order = "donor", [name for name in chain.get_order(now) if not silent(name, now)]
        link_size = min(CAP * STEP, get_limit(outbound, "donor"), get_limit(inbound, order and order[0]))
        size = min(link_size, chain.get_retained_offset() + BUFFER_SIZE - received["donor"]) if order else 0
        received["donor"] += size
        for name in order:
            hop_size = min(get_limit(outbound, sender), get_limit(inbound, name))
            received[name] += max(0, min(hop_size, received[sender] - received[name]))
            consumed[name] = min(received[name], consumed[name] + get_limit(disks, name))
            busy_seconds[name] += STEP * (consumed[name] < received[name])
            sender = name
        for name in NAMES:
            report = MemberReport(
                member=name,
                received_offset=received[name],
                consumed_offset=consumed[name],
                busy_seconds=busy_seconds[name],
            )
            if not silent(name, now):
                chain.add_report(report, now)
        blocked_seconds = STEP * (1 - size / link_size)
        link_seconds = (STEP - blocked_seconds) * (link_size < CAP * STEP)
        chain.evaluate_interval(
            Interval(STEP, blocked_seconds, link_seconds, CAP), BUFFER_SIZE, MAX_DELAY, now
        )
    return "".join(chain.removal_causes), now / DURATION


@pytest.mark.parametrize("resource", ["outbound", "inbound", "disks"])
@pytest.mark.parametrize("name", NAMES)
def test_only_the_slow_member_leaves(resource, name):
    removed_names, duration = simulate_chain(**{resource: (name,)})
    assert removed_names == ("" if (resource, name) == ("outbound", NAMES[-1]) else name)
    assert duration < 1.1


@pytest.mark.parametrize(
    "slow_resources",
    [{}, {"outbound": ("donor",)}, *({name: tuple(NAMES)} for name in ("outbound", "inbound", "disks"))],
)
def test_nobody_leaves_if_that_would_not_help(slow_resources):
    assert simulate_chain(**slow_resources)[0] == ""


def test_unreachable_member_leaves_only_after_the_permitted_delay():
    assert simulate_chain(silent=lambda name, now: name == "b" and 50 < now < 49 + MAX_DELAY)[0] == ""
    removed_names, duration = simulate_chain(silent=lambda name, now: name == "b" and now > 50)
    assert removed_names == "b" and duration < 1.1


def test_nobody_leaves_while_the_donor_is_cut_off():
    assert simulate_chain(silent=lambda name, now: 50 < now < 500)[0] == ""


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


def test_request_is_forwarded_before_a_mysql_donor_would_abort():
    chain = Chain(NAMES)
    report_requests(chain, "abc", (b"ack",))
    assert [chain.merge_request(1900, now) for now in (0, 900)] == [None, b"ack"]
