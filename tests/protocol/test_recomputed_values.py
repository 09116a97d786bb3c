"""Tables whose generated values each server computes itself. db-1 is the first primary."""

import pytest
from msgspec.structs import replace

from ackctl.controller.preview import preview_changes
from ackctl.protocol import commands
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.reasons import Blocked
from ackctl.protocol.recovery.rows import restore_rows, summarize_rows
from ackctl.protocol.steps.verification import CompareRows
from ackctl.protocol.verification import VerificationState
from tests.protocol.test_verification import ComparedCluster
from tests.support.planned_cluster import get_kinds

TABLES = frozenset({"app.a"})


class ScannedCluster(ComparedCluster):
    """A primary reports `tables` only after a requested scan, and ends none while `is_scan_suspended`."""

    def __init__(self, **settings):
        self.tables, self.is_scan_suspended, self.scans = frozenset(), False, {}
        self.scan_error = None
        super().__init__(**settings)

    def get_observations(self):
        observations = super().get_observations()
        for name, observation in observations.items():
            requested_number = self.record.instances[name].configuration.table_scan_number or 0
            number, tables = self.scans.get(name, (0, frozenset()))
            if number != requested_number and not self.is_scan_suspended:
                self.scans[name] = requested_number, self.tables
            observations[name] = replace(
                observation,
                table_scan_number=number,
                nondeterministic_tables=tables,
                table_scan_error=self.scan_error,
            )
        return observations

    def fail_primary(self):
        self.unreachable.add("db-1")
        return get_kinds(self.run_for(20))

    def restore_errant_primary(self):
        self.unreachable.clear()
        errant_set = GtidSet.parse("other:1")
        self.reports["db-1"] = {"held_set": errant_set, "applied_set": errant_set}
        return get_kinds(self.run_for(30))


@pytest.mark.parametrize("operation", ["switchover", "replacement", "shrink"])
@pytest.mark.parametrize("tables", [frozenset(), TABLES])
def test_departure_waits_for_a_new_scan_and_compares_its_tables(operation, tables):
    cluster = ScannedCluster(replicas=3)
    cluster.tables, cluster.is_scan_suspended = tables, True
    if operation == "switchover":
        cluster.record = commands.request_switchover(cluster.record, "db-2", cluster.now)
    elif operation == "replacement":
        cluster.record = commands.request_replacement(cluster.record, "db-1")
    else:
        cluster.declare(replicas=2)
    assert not {"gate_writes", "begin_removal"} & set(get_kinds(cluster.run_for(12)).split())
    assert cluster.outcome.reason.code == "awaiting_table_scan"
    cluster.is_scan_suspended = False
    taken = cluster.run_for(12)
    index = next(index for index, step in enumerate(taken) if step.kind in ("gate_writes", "begin_removal"))
    compared_tables = {step.check.tables for step in taken[:index] if isinstance(step, CompareRows)}
    assert compared_tables == ({tables} if tables else set())
    assert cluster.outcome.reason.code == "converged"


def test_failing_scan_blocks_a_switchover_with_its_error_until_it_is_waived():
    cluster = ScannedCluster()
    cluster.is_scan_suspended, cluster.scan_error = True, "the scan fails"
    assert "promote" not in get_kinds(cluster.run_command(commands.request_switchover, "db-2", cluster.now))
    assert isinstance(cluster.outcome, Blocked) and cluster.outcome.reason.error == "the scan fails"
    assert "promote" in get_kinds(cluster.run_command(commands.waive_verification))
    cluster.run_command(commands.request_replacement, "db-1")
    assert cluster.outcome.reason.code != "awaiting_table_scan"


def test_failing_scan_of_a_successor_leads_to_a_comparison_of_all_tables():
    cluster = ScannedCluster()
    cluster.is_scan_suspended, cluster.scan_error = True, "the scan fails"
    cluster.fail_primary()
    assert cluster.outcome.reason.code == "values_unconfirmed"
    assert cluster.record.instances["db-1"].rows.recomputed_tables == frozenset()
    cluster.unreachable.clear()
    assert "rows_verified" in get_kinds(cluster.run_for(12))
    assert cluster.outcome.reason.code == "converged"


def test_each_switchover_has_its_own_scan():
    cluster = ScannedCluster()
    for target in ("db-2", "db-1"):
        cluster.run_command(commands.request_switchover, target, cluster.now)
    cluster.tables, cluster.results["db-2"] = TABLES, VerificationState.DIFFERENT
    assert "promote" not in get_kinds(cluster.run_command(commands.request_switchover, "db-3", cluster.now))


def test_table_that_appears_during_a_departure_is_compared_too():
    cluster = ScannedCluster()
    cluster.tables, cluster.results["db-2"] = TABLES, VerificationState.RUNNING
    cluster.run_command(commands.request_switchover, "db-2", cluster.now)
    cluster.scans["db-1"] = cluster.scans["db-1"][0], TABLES | {"app.b"}
    cluster.run_for(1)
    assert cluster.record.instances["db-2"].rows.suspicions[0].tables == {"app.a", "app.b"}


def test_difference_from_the_last_writes_before_a_switchover_is_reported():
    cluster = ScannedCluster()
    cluster.tables, cluster.results["db-1"] = TABLES, VerificationState.DIFFERENT
    kinds = get_kinds(cluster.run_command(commands.request_switchover, "db-2", cluster.now))
    assert "promote" in kinds and "mark_diverged" in kinds and "stop_instance" not in kinds
    assert cluster.outcome.reason.code == "copies_differ"
    cluster.run_command(commands.request_replacement, "db-1")
    assert cluster.outcome.reason.code == "converged" and "db-1" not in cluster.record.instances


def test_failover_is_reported_until_the_former_primary_is_found_equal():
    cluster = ScannedCluster()
    cluster.tables = TABLES
    assert "values_recomputed" in cluster.fail_primary()
    assert isinstance(cluster.outcome, Blocked) and cluster.outcome.reason.code == "values_unconfirmed"
    cluster.unreachable.clear()
    assert "rows_verified" in get_kinds(cluster.run_for(12))
    assert cluster.outcome.reason.code == "converged"


def test_errant_former_primary_is_kept_until_an_operator_gives_it_up():
    cluster = ScannedCluster()
    cluster.tables, cluster.is_scan_suspended = TABLES, True
    assert "promote" in cluster.fail_primary()
    kinds = cluster.restore_errant_primary()
    assert "stop_instance" in kinds and "delete_instance" not in kinds
    cluster.is_scan_suspended = False
    assert get_kinds(cluster.run_for(12)) == "values_recomputed"
    assert cluster.outcome.reason.code == "values_unconfirmed"
    assert "delete_instance" in get_kinds(cluster.run_command(commands.request_replacement, "db-1"))
    assert cluster.outcome.reason.code == "converged"


def test_failover_without_such_a_table_keeps_nothing():
    cluster = ScannedCluster()
    assert "values_recomputed" not in cluster.fail_primary()
    assert "delete_instance" in cluster.restore_errant_primary()


def test_replacement_of_a_healthy_former_primary_does_not_waive_its_comparison():
    cluster = ScannedCluster()
    cluster.tables, cluster.results["db-1"] = TABLES, VerificationState.RUNNING
    cluster.run_command(commands.request_switchover, "db-2", cluster.now)
    assert "begin_removal" not in get_kinds(cluster.run_command(commands.request_replacement, "db-1"))
    assert cluster.record.instances["db-1"].rows.recomputed_tables == TABLES


def test_plan_assumes_that_a_requested_scan_ends():
    cluster = ScannedCluster(replicas=3)
    cluster.run_command(commands.request_switchover, "db-2", cluster.now)
    observations = {"db": cluster.get_observations()}
    cluster.declare(replicas=2)
    (plan,) = preview_changes([cluster.record], observations, cluster.resources, cluster.now).clusters
    assert "begin_removal" in [step.kind for step in plan.steps]


def test_table_that_was_converted_just_before_a_failover_is_reported():
    cluster = ScannedCluster()
    cluster.scans["db-1"] = 0, TABLES
    cluster.run_for(1)
    assert "values_recomputed" in cluster.fail_primary()
    assert cluster.record.instances["db-1"].rows.recomputed_tables == TABLES


def test_former_primary_is_still_kept_after_a_loss_of_the_store():
    cluster = ScannedCluster()
    cluster.tables = TABLES
    cluster.fail_primary()
    instance = cluster.record.instances["db-1"]
    restored = restore_rows(instance, summarize_rows(instance.rows))
    cluster.record = replace(cluster.record, instances=cluster.record.instances | {"db-1": restored})
    assert "delete_instance" not in cluster.restore_errant_primary()
    assert cluster.outcome.reason.code == "values_unconfirmed"
