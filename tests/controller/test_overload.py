"""Resizes on a controller whose queue of passes is longer than `max_replica_lag`, on a simulated clock."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from ackctl.controller.reconcile import scheduler as pass_scheduler
from tests.support.planned_cluster import PlannedCluster

CLUSTER_COUNT = 40
PASS_DURATION = 0.125
"""One pass of every cluster takes 5 s, and `max_replica_lag` is 2 s."""
MAX_PASS_COUNT = 50 * CLUSTER_COUNT


@pytest.mark.parametrize(
    ("continuation_window", "expected_completion_count"),
    [(pass_scheduler.CONTINUATION_WINDOW, CLUSTER_COUNT), (0.0, 0)],
    ids=["steps-in-progress-first", "first-come-order-livelocks"],
)
async def test_lag_checks_pass_in_a_long_queue(monkeypatch, continuation_window, expected_completion_count):
    clusters = [PlannedCluster(name=f"c{index}") for index in range(CLUSTER_COUNT)]
    now = clusters[0].now + 60
    deadline = now + MAX_PASS_COUNT * PASS_DURATION
    monkeypatch.setattr(pass_scheduler, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(pass_scheduler, "CONTINUATION_WINDOW", continuation_window)
    scheduler = pass_scheduler.PassScheduler(1)

    async def raise_ack_count(cluster):
        nonlocal now
        cluster.declare(ack_count=2)
        committed_at = -math.inf
        while cluster.record.completed_generation < cluster.record.generation and now < deadline:
            async with scheduler.acquire_permit(cluster.record.name, committed_at, is_urgent=False):
                previous_record, cluster.now = cluster.record, now
                cluster.run_for(PASS_DURATION, PASS_DURATION)
                now += PASS_DURATION
                if cluster.record != previous_record:
                    committed_at = now
        return cluster.record.ack_count == 2

    assert sum(await asyncio.gather(*map(raise_ack_count, clusters))) == expected_completion_count
