"""Percentiles, history, estimates and reports, without processes."""

import tracemalloc
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

import ackctl
from ackctl.agent.primary.commit_meter import CommitMeter
from ackctl.controller.monitoring.history import LatencyHistory
from ackctl.controller.monitoring.measurement import ResizeMeasurement
from ackctl.controller.monitoring.progress import estimate_remaining_seconds
from ackctl.controller.monitoring.reports import ResizeReporter, count_discards, describe_report
from ackctl.controller.monitoring.writes import count_working_ackers, get_write_state
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol import commands, steps
from ackctl.protocol.commit_statistics import CommitStatistics, CommitTotals, create_histogram
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.lifecycle_commands import request_decommission
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.record import ReplacementCause
from ackctl.protocol.status import get_instance_state
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster

SUSPENDED = {"state": InstanceState.UNRESPONSIVE}
HOUR = 3600


@pytest.fixture(scope="module")
def cluster():
    return PlannedCluster(replicas=3, ack_count=2, ack_floor=2)


def create_view(cluster, changes, now=0.0):
    """`changes` maps instance numbers to changed fields, or to None for an unreachable agent."""
    observations = {
        name: replace(observation, **fields)
        for name, observation in cluster.get_observations().items()
        if (fields := changes.get(int(name[-1]), {})) is not None
    }
    return ClusterView(cluster.record, observations, now)


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, ("accepted", 3)),
        ({2: SUSPENDED}, ("accepted", 2)),
        ({2: {"is_log_failed": True}}, ("accepted", 2)),
        ({2: None, 3: None, 4: None}, ("accepted", 2)),
        ({1: {"is_gate_open": False}, 2: SUSPENDED, 3: None}, ("refused", 1)),
        ({1: {"is_gate_open": False, "late_replicas": frozenset({"db-2", "db-3"})}}, ("refused", 1)),
        ({1: SUSPENDED}, ("unavailable", None)),
        ({1: None}, ("unknown", None)),
    ],
)
def test_writes_and_working_ackers(cluster, changes, expected):
    view = create_view(cluster, changes)
    assert (get_write_state(view), count_working_ackers(view)) == expected


def test_deletion_is_no_outage():
    cluster = PlannedCluster()
    cluster.declare(removal_retention=HOUR)
    cluster.record = request_decommission(cluster.record, Disposition.DELETION)
    cluster.run_for(5)
    assert get_write_state(create_view(cluster, {})) == "inactive"
    assert get_write_state(create_view(cluster, {1: None})) == "unknown"
    shutting_down = create_view(cluster, {2: {"state": InstanceState.DOWN}})
    assert get_instance_state(cluster.record, "db-2", shutting_down.observations) == "stopping"


def test_history_keeps_12_hours_with_their_peaks_in_bounded_memory(cluster):
    healthy, slow, outage, unknown = (
        create_view(cluster, {1: fields})
        for fields in ({"commit_latency": 0.001}, {"commit_latency": 0.1}, SUSPENDED, None)
    )
    exceptions = {40 * HOUR: slow, 41 * HOUR: outage} | dict.fromkeys(range(42 * HOUR, 43 * HOUR), unknown)
    tracemalloc.start()
    history = LatencyHistory()
    for now in range(0, 48 * HOUR, 10):
        view = exceptions.get(now, healthy)
        view.now = now
        history.add_view(view)
    # The worker's other threads allocate too.
    traces = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, f"{ackctl.__path__[0]}/*")])
    tracemalloc.stop()
    size = sum(trace.size for trace in traces.traces)
    print(f"size={size} bytes")
    assert 0 < size < 10_000
    points = history.read_points(12 * HOUR, 48 * HOUR)
    assert (points[0].time, len(points)) == (36 * HOUR, 11 * 120)
    assert [point.time for point in points if point.has_outage] == [41 * HOUR]
    assert [(point.time, point.commit_latency) for point in points if point.commit_latency != 0.001] == [
        (40 * HOUR, 0.1)
    ]


def test_history_continues_after_the_clock_is_set_back(cluster):
    history = LatencyHistory()
    for now in (50_000, 100, 110, 104):
        history.add_view(create_view(cluster, {}, now))
    assert [point.time for point in history.read_points(900, 104)] == [100, 104]


def test_meter_reports_the_tail_and_survives_a_reset_of_the_counters():
    meter = CommitMeter()

    def add_status(now, transaction_count, counts, is_gate_open=True):
        status = SimpleNamespace(
            applied_set=range(transaction_count),
            ack_wait_count=sum(counts.values()),
            ack_wait_seconds=sum(counts.values()) / 1000,
            refused_write_count=None,
            commit_histogram=create_histogram(counts.items()),
            is_gate_open=is_gate_open,
            is_read_only=False,
        )
        return meter.add_status(status, now)

    # The engine finds its histogram late, and reads it less often than its other counters.
    add_status(0, 0, {})
    assert add_status(0, 5000, {10.0: 5000}).baseline_p99 is None
    counts = {10.0: 5005, 0.05: 10, 0.001: 985}
    assert add_status(1, 6000, counts).recent_p99 == pytest.approx(0.0525, rel=0.01)
    assert add_status(1, 8000, counts).baseline_p99 == pytest.approx(0.0525, rel=0.01)
    totals = add_status(2, 8001, {0.001: 1}, is_gate_open=False).totals
    assert (sum(totals.histogram), totals.compute_mean_ack_wait()) == (1000, 0.001)
    # Most of these transactions are in no histogram.
    statistics = add_status(3, 9000, {0.001: 2})
    assert (statistics.recent_p99, statistics.totals.closed_seconds) == (None, 1)
    assert add_status(60, 9000, {0.001: 2}).totals.observed_seconds == 3


@pytest.mark.parametrize("statement_count", [0, 100_000])
def test_statements_inside_transactions_do_not_lower_p99(statement_count):
    histogram = create_histogram([(0.0001, statement_count), (0.001, 980), (0.1, 20)])
    assert CommitTotals(histogram=histogram, histogram_transaction_count=1000).compute_p99() == 0.1


def test_growth_from_1_to_8_replicas_has_one_estimate():
    cluster = PlannedCluster(replicas=1)
    cluster.declare(replicas=8)
    started_at = cluster.now
    cluster.run_for(0.1)
    estimate = estimate_remaining_seconds(
        create_view(cluster, {}),
        [clone.instance for clone in cluster.resources.queue],
        cluster.resources,
    )
    while cluster.record.completed_generation < 2:
        cluster.run_for(0.02)
    assert estimate == pytest.approx(cluster.now - started_at, rel=0.2)


def run_resize(cluster, passes):
    """Each pass is (reporter, time, meter ID, the meter's seconds), at 100 commits per second."""
    stored = StoredCluster(record=cluster.record, resize_measurement=ResizeMeasurement(started_at=0))
    for reporter, now, meter_id, seconds in passes:
        totals = CommitTotals(
            observed_seconds=seconds,
            transaction_count=100 * seconds,
            refused_write_count=None,
            histogram=create_histogram([(0.01, 100 * seconds)]),
            histogram_transaction_count=100 * seconds,
        )
        statistics = CommitStatistics(meter_id=meter_id, totals=totals, baseline_p99=0.001 + now)
        view = create_view(cluster, {1: {"commit_statistics": meter_id and statistics}}, now)
        measurement = reporter.update_measurement(stored, view, SimpleNamespace(steps=()))
        stored = replace(stored, resize_measurement=measurement)
    return describe_report(reporter.create_report(measurement, cluster.record, now))


def test_report_is_complete_after_a_controller_restart_and_names_every_gap(cluster):
    first, second = ResizeReporter(cluster.resources), ResizeReporter(cluster.resources)
    text = run_resize(cluster, [(first, 0, "a", 500), (second, 30, "a", 530)])
    assert text.startswith("took 30s; commit p99 1ms before, 10ms during")
    assert text.endswith("commits: 3,000; refused writes: 0")
    text = run_resize(
        cluster, [(first, 0, "a", 500), (first, 10, "a", 510), (first, 15, "b", 0), (first, 30, "b", 15)]
    )
    assert text.endswith("commits: at least 2,500; refused writes: unknown; 5s not measured")
    text = run_resize(cluster, [(first, 0, "c", 500), (second, 15, "d", 0), (second, 30, "d", 15)])
    assert text.endswith("commits: at least 1,500; refused writes: unknown; 15s not measured")
    text = run_resize(cluster, [(first, 1, None, 0)])
    assert "p99 unknown before, unknown during" in text and "refused writes: unknown" in text


@pytest.mark.parametrize(
    ("is_cancelled", "expected_start"), [(False, "replicas 2->3, added db-4; took"), (True, "took")]
)
def test_report_names_the_change_and_its_cancellation(is_cancelled, expected_start):
    cluster = PlannedCluster()
    stored = StoredCluster(record=cluster.record)
    cluster.declare(replicas=3)
    stored = stored.declare_record(cluster.record, is_resize=True)
    if is_cancelled:
        cluster.run_for(0.1)
        cluster.record = commands.cancel_resize(cluster.record)
        stored = stored.declare_record(cluster.record, is_resize=False)
    cluster.run_for(10)
    report = ResizeReporter(cluster.resources).create_report(
        stored.resize_measurement, cluster.record, cluster.now
    )
    assert report.is_cancelled == is_cancelled
    assert describe_report(report).startswith(expected_start)


def test_report_separates_the_time_of_a_pause(cluster):
    reporter, measurement = ResizeReporter(cluster.resources), ResizeMeasurement(started_at=0)
    for now, is_paused in ((10, True), (20, True), (50, False)):
        stored = StoredCluster(
            record=commands.set_paused(cluster.record, is_paused), resize_measurement=measurement
        )
        measurement = reporter.update_measurement(
            stored, create_view(cluster, {}, now), SimpleNamespace(steps=())
        )
    assert reporter.create_report(measurement, cluster.record, 60).held_seconds == 40


@pytest.mark.parametrize(
    ("step", "expected_count"),
    [
        (steps.FailClone("db-2", "db-3", "error"), 1),
        (steps.RecordDefect("db-2", DefectKind.LOG_PURGED), 1),
        (steps.ScheduleReplacement("db-2", ReplacementCause.PROVISIONING_FAILED), 1),
        (steps.ScheduleReplacement("db-2", ReplacementCause.DRAINED), 0),
        (steps.BeginRemoval("db-2"), 0),
    ],
)
def test_only_unplanned_losses_count_as_discards(cluster, step, expected_count):
    record = step.apply(cluster.record, 0)
    assert count_discards(cluster.record, SimpleNamespace(record=record, steps=[step])) == expected_count
    assert count_discards(record, SimpleNamespace(record=record, steps=[])) == 0
