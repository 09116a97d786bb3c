"""The batch worker has a longer timeout for its start than for each later report."""

import asyncio

import pytest

from ackctl.engines.mysql.batches import runner
from ackctl.engines.mysql.batches.messages import Order

SILENCE_CAUSE = "the batch worker exited or stopped answering"


@pytest.mark.parametrize(
    ("script", "start_timeout", "report_timeout", "expected_cause"),
    [
        ("""sleep 0.2; echo '{"end_cause": "late"}'; """, 3600, 0.01, "late"),
        ("echo '{}'; ", 3600, 0.01, SILENCE_CAUSE),
        ("", 0.01, 3600, SILENCE_CAUSE),
    ],
    ids=["slow_start", "hung_run", "hung_start"],
)
async def test_only_the_first_report_has_the_start_timeout(
    monkeypatch, script, start_timeout, report_timeout, expected_cause
):
    monkeypatch.setattr(runner, "START_TIMEOUT", start_timeout)
    monkeypatch.setattr(runner, "REPORT_TIMEOUT", report_timeout)
    pipe = asyncio.subprocess.PIPE
    process = await asyncio.create_subprocess_shell(f"{script}exec sleep 3600", stdin=pipe, stdout=pipe)
    worker = runner._Worker(process, Order(**dict.fromkeys(Order.__struct_fields__, "")))
    try:
        await worker._reader_task
    finally:
        worker.kill()
        await process.communicate()
    assert worker.report.end_cause == expected_cause
