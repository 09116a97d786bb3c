"""Latency figures of histories whose answers are known."""

import math

import pytest

from ackctl.lab.load import Outcome, summarize_latency
from tests.support.histories import Write, create_history


def list_writes(count: int) -> list[Write]:
    return [Write(index, index / 100, index / 100 + 0.002) for index in range(count)]


def test_stall_that_p99_hides_appears_in_the_worst_window() -> None:
    writes = [
        write._replace(finished=50.5) if 50 <= write.scheduled < 50.5 else write
        for write in list_writes(10_000)
    ]
    summary = summarize_latency(create_history(writes))
    assert summary.p99 == pytest.approx(0.002)
    assert summary.worst_window_p99 == pytest.approx(0.45, abs=0.011)
    assert summary.longest_stall == pytest.approx(0.5)
    assert summarize_latency(create_history(writes), 0, 49).longest_stall == pytest.approx(0.002)


def test_failed_writes_are_infinite_and_do_not_end_a_stall() -> None:
    writes = [
        write._replace(outcome=Outcome.REFUSED) if 20 <= write.write_id < 50 else write
        for write in list_writes(100)
    ]
    summary = summarize_latency(create_history(writes))
    assert (summary.p99, summary.failed_count, summary.write_count) == (math.inf, 30, 100)
    assert summary.longest_stall == pytest.approx(0.302)


def test_stall_without_a_later_success_lasts_until_the_last_failure() -> None:
    writes = [Write(0, 0, 0.1), Write(1, 1, 11, Outcome.UNKNOWN)]
    assert summarize_latency(create_history(writes)).longest_stall == pytest.approx(10)


def test_idle_time_and_probes_are_not_counted() -> None:
    writes = [Write(0, 0, 0.1), Write(1, 5, 6, Outcome.REFUSED, is_probe=True), Write(2, 9, 9.1)]
    summary = summarize_latency(create_history(writes))
    assert (summary.failed_count, summary.write_count) == (0, 2)
    assert summary.longest_stall == pytest.approx(0.1)


def test_interval_without_writes_has_no_percentiles() -> None:
    summary = summarize_latency(create_history(list_writes(10)), 5, 6)
    assert summary.write_count == 0
    assert math.isnan(summary.p99)
