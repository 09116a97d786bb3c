import pytest

from ackctl.config.times import format_time, parse_time, parse_window
from ackctl.protocol import commands
from tests.support.planned_cluster import PlannedCluster, get_kinds


@pytest.mark.parametrize(
    "text", ["2027-11-26T08:00Z", "2027-11-26 09:00:00+01:00", "2027-11-26 09:00 Europe/Berlin", "+6h"]
)
def test_times_with_a_zone_are_equal(text):
    assert format_time(parse_time(text, parse_time("2027-11-26 02:00 UTC", 0))) == "2027-11-26T08:00:00Z"


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("2027-11-26T08:00", "zone is missing"),
        ("2027-11-26 08:00 CST", "ambiguous"),
        ("2027-11-26 08:00 Europe/Berln", "unknown"),
        ("2027-11-26 08:00 Europe/", "unknown"),
        ("2027-03-28 02:30 Europe/Berlin", "skips or repeats"),
        ("2027-10-31 02:30 Europe/Berlin", "skips or repeats"),
        ("friday", "expected a time"),
    ],
)
def test_ambiguous_time_is_refused(text, message):
    with pytest.raises(ValueError, match=message):
        parse_time(text, 0)


@pytest.mark.parametrize(
    ("now", "expected"),
    [
        ("2027-03-27T02:59:00Z", "2027-03-27T02:59:00Z"),
        ("2027-03-27T03:00:00Z", "2027-03-27T21:00:00Z"),
        ("2027-03-28T02:00:00Z", "2027-03-28T20:00:00Z"),
    ],
)
def test_window_spans_midnight_and_follows_daylight_saving_time(now, expected):
    window = parse_window("22:00-04:00 Europe/Berlin")
    assert format_time(window.find_open_time(parse_time(now, 0))) == expected


def test_replaced_primary_switches_over_when_the_window_opens():
    cluster = PlannedCluster(switchover_window="00:01-00:02 UTC")
    cluster.record = commands.request_replacement(cluster.record, "db-1")
    assert "promote" not in get_kinds(cluster.run_for(45))
    assert (cluster.outcome.reason.code, cluster.outcome.until) == ("awaiting_switchover_window", 60)
    assert "promote" in get_kinds(cluster.run_for(10))


def test_switchover_that_has_not_begun_ends_with_its_window():
    cluster = PlannedCluster(switchover_window="00:01-00:02 UTC")
    cluster.record, cluster.now = commands.request_switchover(cluster.record, None, 119), 121
    assert get_kinds(cluster.run_for(1)) == "abort_switchover"


def test_failover_ignores_the_window():
    cluster = PlannedCluster(switchover_window="12:00-13:00 UTC")
    cluster.unreachable.add("db-1")
    assert "promote" in get_kinds(cluster.run_for(20))
