"""The dry run of a failover holds the election on the logs that the agents report."""

import pytest
from msgspec.structs import replace

from ackctl.controller.preview import preview_changes
from ackctl.protocol import commands, steps
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.safety.invariant import Member
from tests.support.planned_cluster import PlannedCluster

ERRANT_SET = GtidSet.parse("other:1")


def report_log(received_count, applied_count=None, extra_set="", **changes):
    held_set, applied_set = (
        GtidSet.parse(f"new-db-1:1-{count},{extra_set}")
        for count in (received_count, applied_count or received_count)
    )
    return {"held_set": held_set, "applied_set": applied_set, "is_source_connected": False, **changes}


CASES = {
    "an errant copy has all that is known": (
        [steps.MarkErrant("db-2", ERRANT_SET)],
        {
            "db-2": report_log(300, extra_set="other:1"),
            "db-3": {"held_set": GtidSet(), "applied_set": GtidSet()},
        },
        "promote db-2 with accepted data loss: this loses no acknowledged write",
    ),
    "an errant copy is ahead": (
        [steps.MarkErrant("db-2", ERRANT_SET)],
        {"db-2": report_log(300, extra_set="other:1"), "db-3": report_log(290)},
        "promote db-3 with accepted data loss: this loses at most 10 known transactions (new-db-1:291-300)",
    ),
    "the only holder cannot apply": (
        [],
        {"db-2": report_log(300, 200, is_applier_failed=True), "db-3": report_log(298)},
        "promote db-3 with accepted data loss: this loses at most 2 known transactions (new-db-1:299-300)",
    ),
    "a damaged relay log has applied most": (
        [],
        {
            "db-2": report_log(300, 295, is_applier_failed=True, is_relay_log_damaged=True),
            "db-3": report_log(290),
        },
        "promote db-2 with accepted data loss: this loses at most 5 known transactions (new-db-1:296-300)",
    ),
    "an acker is missing": (
        [],
        {"db-3": report_log(290)},
        "promote db-3 with accepted data loss: this loses any writes that only db-1, db-2 received",
    ),
    "a restarted acker has a continuous log": (
        [steps.RegisterIncarnation(Member("db-2", "next"), "db-2")],
        {
            "db-2": report_log(300, incarnation="next", continued_incarnations=("new-db-2",)),
            "db-3": report_log(290),
        },
        "promote db-2",
    ),
}


@pytest.mark.parametrize(("setup", "reports", "expected"), CASES.values(), ids=CASES)
def test_dry_run_bounds_the_loss_of_a_forced_failover(setup, reports, expected):
    cluster = PlannedCluster()
    record, observations = cluster.record, cluster.get_observations()
    for step in setup:
        record = step.apply(record, cluster.now)
    record = commands.order_failover(record, True, cluster.now)
    observations = {name: replace(observations[name], **changes) for name, changes in reports.items()}
    (plan,) = preview_changes([record], {"db": observations}, cluster.resources, cluster.now).clusters
    assert [step.description for step in plan.steps if step.kind.startswith("promote")] == [expected]
