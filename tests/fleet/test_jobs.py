"""Scenario jobs on real processes."""

import pytest

from ackctl.lab.runner import run_scenario
from ackctl.lab.scenario import parse_scenario
from tests.support.fleet_files import format_fleet_file

JOBS = """
[[steps]]
job = { kind = "batch_transaction", size = "2MiB" }
[[steps]]
job = { kind = "schema_change", duration = "200ms" }
[[steps]]
job = { kind = "checksum" }
wait = "healed"
[[steps]]
job = { kind = "backup" }
"""


@pytest.mark.parametrize("engine", ["sim", pytest.param("mysql", marks=pytest.mark.mysql)])
def test_jobs_complete_and_leave_equal_copies(tmp_path, engine):
    lines = []
    text = format_fleet_file(sim={"long_transaction_duration": "100ms"}) + JOBS
    verdict = run_scenario(parse_scenario(text.encode(), engine), tmp_path, lines.append)
    assert verdict.is_ok, verdict.describe()
    assert sum(" finish " in line for line in lines) == 4
    (report,) = verdict.report.clusters
    assert (report.failure_count, report.compared_copies) == (0, ["payments-1", "payments-2", "payments-3"])


def test_failed_job_fails_the_run(tmp_path):
    step = '[[steps]]\njob = { kind = "batch_transaction", size = "1kB", target = "replica" }'
    verdict = run_scenario(parse_scenario((format_fleet_file() + step).encode()), tmp_path)
    assert not verdict.is_ok
    assert "READONLY" in verdict.problems[0]
