"""The runbook fails in the three known ways on real processes, and the checker reports each."""

from collections.abc import Callable
from pathlib import Path

from ackctl.lab.checker import Report
from benchmarks import runbook_failures
from benchmarks.deployment import CLUSTER, MIB, Parameters
from benchmarks.runbook import Runbook, start_runbook

PARAMETERS = Parameters(write_rate=300, clone_duration=1, clone_rate=2 * MIB, link_bandwidth=2 * MIB)


def run_procedure(directory: Path, procedure: Callable[[Runbook], None], *, is_fair: bool = False) -> Report:
    with start_runbook(directory, PARAMETERS, is_fair=is_fair) as runbook:
        runbook.load.wait_for_successes(CLUSTER, 100)
        procedure(runbook)
        runbook.load.wait_for_successes(CLUSTER, 100)
        return runbook.check_history()[1]


def get_violation_kinds(report: Report) -> set[str]:
    return {violation.kind for violation in report.violations}


def test_raising_ack_count_first_is_reported(tmp_path: Path) -> None:
    report = run_procedure(tmp_path, runbook_failures.raise_ack_count_first)
    assert "early_ack_count" in get_violation_kinds(report)


def test_removing_the_only_acker_loses_writes(tmp_path: Path) -> None:
    report = run_procedure(tmp_path, runbook_failures.remove_only_acker)
    assert {"unsafe_deletion", "lost", "missing_value"} <= get_violation_kinds(report)


def test_fallback_to_async_is_reported(tmp_path: Path) -> None:
    report = run_procedure(tmp_path, runbook_failures.fall_back_to_async)
    assert {"below_floor", "under_replicated"} <= get_violation_kinds(report)
    assert report.clusters[0].replica_counts[0] > 0


def test_fair_variant_grows_without_a_violation(tmp_path: Path) -> None:
    report = run_procedure(tmp_path, runbook_failures.raise_ack_count_first, is_fair=True)
    assert report.is_ok, report.describe()
    assert report.clusters[0].replica_counts[3] >= 100
