"""Replicas that lag behind locks and long statements, and ordinary maintenance on them."""

import contextlib

import pytest
import redis

from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address
from tests.support.open_readers import open_reader
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT


def can_read(scenario, name):
    with open_reader(scenario, name) as read:
        return read()


def wait_for_instance(scenario, name, predicate):
    def find_instance(status):
        return next(instance for instance in status.instances if instance.name == name)

    return find_instance(scenario.wait_for_status(lambda status: predicate(find_instance(status))))


def test_locked_replicas_are_busy_and_lose_readers_only_to_a_fresher_one(start_scenario):
    with start_scenario(replace_after="5s") as scenario:
        first, second = scenario.replicas
        with open_reader(scenario, first) as read_first, open_reader(scenario, second) as read_second:
            assert read_first() and read_second()
            with scenario.inject(faults.HoldReadLock(first)):
                wait_until(lambda: not read_first(), "the refusal of the open connection", TIMEOUT)
                assert not can_read(scenario, first)
                status = scenario.wait_for_status(lambda status: status.reason_code == "replica_lagging")
                assert status.state == "degraded" and first in status.reason and "lock" in status.reason
                with scenario.inject(faults.HoldReadLock(second)):
                    # This exceeds the stall timeout plus replace_after.
                    instance = wait_for_instance(scenario, second, lambda item: (item.lag_seconds or 0) > 12)
                    assert (instance.state, instance.is_draining) == ("busy", False)
                    assert "lock" in instance.busy_with and read_second()
                scenario.wait_for_writes()
        scenario.wait_until_ready()
        assert can_read(scenario, first)
        assert not scenario.get_events("schedule_replacement") + scenario.get_events("locks_preempted")
        assert not scenario.finish()


def test_long_statement_on_all_replicas_costs_no_copy_and_leaves_a_reader(start_scenario, engine):
    settings = {"sim": {"long_transaction_duration": "16s"}} if engine == "sim" else {}
    with start_scenario(replace_after="5s", **settings) as scenario, contextlib.ExitStack() as stack:
        readers = [stack.enter_context(open_reader(scenario, name)) for name in scenario.replicas]
        assert all(read() for read in readers)
        if engine == "sim":
            with redis.Redis(*parse_address(scenario.addresses[scenario.primary])) as client:
                client.set("long:migration", "1")
        else:
            scenario.run_as_root(
                scenario.primary,
                "CREATE FUNCTION app.migration() RETURNS INT DETERMINISTIC BEGIN "
                "DECLARE deadline DATETIME DEFAULT SYSDATE() + INTERVAL 16 SECOND; "
                "WHILE @@global.read_only AND SYSDATE() < deadline DO DO @migration; END WHILE; "
                "RETURN 1; END",
            )
            scenario.run_as_root(
                scenario.primary,
                "CREATE PROCEDURE app.migrate() BEGIN SET binlog_format = STATEMENT; "
                "INSERT INTO app.single_write VALUES (app.migration()); END",
            )
            scenario.run_as_root(scenario.primary, "CALL app.migrate()")
        for name in scenario.replicas:
            instance = wait_for_instance(scenario, name, lambda item: (item.lag_seconds or 0) > 7)
            assert instance.state == "busy"
            # Between two statements of the function, MySQL shows only the transaction.
            wait_for_instance(scenario, name, lambda item: "migration" in (item.busy_with or ""))
        assert any(read() for read in readers)
        scenario.wait_until_ready()
        assert not scenario.get_events("schedule_replacement")
        assert not scenario.finish()


def test_resize_completes_beside_a_locked_replica(start_scenario):
    with start_scenario(removal_retention="0s") as scenario:
        locked, other = scenario.replicas
        with scenario.inject(faults.HoldReadLock(locked)):
            scenario.resize(replicas=4, ack_count=2)
            scenario.wait_for_events("complete_resize")
            scenario.resize(remove=(other,))
            scenario.wait_for_events("delete_instance")
            scenario.fleet.run_command("resize", CLUSTER, "--replicas", "3", "--wait")
            holders = scenario.get_events("delete_instance")[0].details["proof"]["holders"]
            assert len(holders) == 3 and locked not in holders
        assert not scenario.finish()


def test_failover_ends_the_locks_that_block_every_candidate(start_scenario):
    with start_scenario() as scenario, scenario.inject(faults.HoldReadLock(scenario.replicas)):
        scenario.wait_for_writes(100)
        outage = scenario.inject(faults.Destroy(scenario.primary))
        scenario.wait_for_events("promote")
        scenario.wait_for_writes()
        assert scenario.get_events("locks_preempted")
        outage.heal()


@pytest.mark.parametrize("fault_type", [faults.StallApplier, faults.HoldReadLock])
@pytest.mark.parametrize("controller_fault_type", [faults.Kill, faults.Pause])
def test_failover_does_not_wait_for_the_blocked_replica_that_received_most(
    start_scenario, fault_type, controller_fault_type
):
    with start_scenario(replicas=3, ack_count=2) as scenario:
        advanced, *ready = scenario.replicas
        with scenario.inject(fault_type(advanced)):
            scenario.wait_for_writes(200)
            # A controller would lower K, and `advanced` alone would then hold acknowledged writes.
            # A paused one reads the lost primary's last reports when it resumes.
            with scenario.inject(controller_fault_type("controllers")):
                partition = scenario.inject(faults.Partition(tuple(ready), peers=scenario.primary))
                assert scenario.write(scenario.primary) != SUCCESS
                outage = scenario.inject(faults.Destroy(scenario.primary))
            [promotion] = scenario.wait_for_events("promote")
            partition.heal()
            scenario.wait_for_writes()
            # Ending a lock takes less time than the rebuild of a replica that is ahead of the new primary.
            assert promotion.details["member"][0] in ready or scenario.get_events("locks_preempted")
            # The cluster then becomes ready without a clone.
            scenario.resize(replicas=1, ack_count=1)
        outage.heal()


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_maintenance_statements_on_replicas_cost_no_copy_and_no_write(start_scenario):
    with start_scenario() as scenario:
        first, second = scenario.replicas
        scenario.run_as_root(
            scenario.primary,
            "CREATE PROCEDURE app.analyze_report() BEGIN "
            "CREATE TEMPORARY TABLE app.report (id INT PRIMARY KEY); ANALYZE TABLE app.report; END",
        )
        scenario.resize(ack_count=2)
        scenario.wait_for_events("complete_resize")
        scenario.run_as_root(first, "FLUSH SLOW LOGS")
        scenario.run_as_root(second, "CALL app.analyze_report()")
        for event in scenario.wait_for_events("accept_no_ops", 2):
            gtid = event.message.partition(",")[0].rpartition(" ")[2]
            for name in (scenario.primary, first, second):
                scenario.run_as_root(name, f"DO WAIT_FOR_EXECUTED_GTID_SET('{gtid}')")
        assert not scenario.get_events("gate_closed")

        # These reach no primary, and the agents find them in an older log file.
        with scenario.inject(faults.Pause(("controllers", f"agent:{first}", f"agent:{second}"))):
            for name in scenario.replicas:
                for statement in ("FLUSH PRIVILEGES", "FLUSH STATUS", "FLUSH BINARY LOGS"):
                    scenario.run_as_root(name, statement)
            outage = scenario.inject(faults.Destroy(scenario.primary))
        scenario.wait_for_events("promote")
        scenario.wait_for_writes()
        outage.heal()
        scenario.wait_until_ready()
        assert not scenario.get_events("mark_errant")
