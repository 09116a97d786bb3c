"""Tables and statements that affect every copy at once."""

import pytest

from ackctl.agent.replica.replication_repair import MAX_REPAIR_DELAY
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from tests.support.scenario import CLUSTER, TIMEOUT, assert_throughout

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]
ALL_ENGINES = {"options": {"disabled_storage_engines": ""}}


def wait_for_blocker(scenario, text):
    scenario.wait_for_status(lambda status: status.state == "blocked" and text in status.reason)


def test_no_copy_counts_or_is_removed_while_a_clone_omits_a_table(start_scenario):
    with start_scenario(mysql=ALL_ENGINES, rate=50) as scenario:
        scenario.run_as_root(
            scenario.primary,
            "CREATE TABLE app.rates (id INT PRIMARY KEY); INSERT INTO app.rates VALUES (1), (2), (3)",
        )
        # The donor changes the engine after every check that precedes the clone.
        scenario.declare_slow_clones(600, replicas=3)
        scenario.wait_for_events("start_clone")
        scenario.run_as_root(scenario.primary, "ALTER TABLE app.rates ENGINE = MyISAM")
        scenario.declare(max_clone_rate="200MB/s")
        wait_for_blocker(scenario, "MyISAM table app.rates")
        assert "app.rates" in scenario.wait_for_events("schedule_replacement")[0].message
        assert not scenario.get_events("finish_provisioning")

        scenario.declare(replicas=1)
        scenario.wait_for_status(lambda status: status.spec.replicas == 1 and "app.rates" in status.reason)
        assert_throughout(2, lambda: not scenario.get_events("begin_removal"))

        scenario.run_as_root(scenario.primary, "ALTER TABLE app.rates ENGINE = InnoDB")
        for instance in scenario.wait_until_ready().instances:
            assert scenario.run_as_root(instance.name, "SELECT COUNT(*) FROM app.rates") == ((3,),)
        assert not scenario.finish()


def test_first_read_of_a_memory_table_makes_no_replica_errant(start_scenario):
    with start_scenario(mysql=ALL_ENGINES, rate=50) as scenario:
        scenario.run_as_root(scenario.primary, "CREATE TABLE app.cache (id INT) ENGINE = MEMORY")
        for count, name in enumerate(scenario.replicas, 1):
            query = "SHOW TABLES FROM app LIKE 'cache'"
            wait_until(lambda name=name, query=query: scenario.run_as_root(name, query), "the table", TIMEOUT)
            scenario.inject(faults.Terminate(name))
            scenario.wait_for_events("register_incarnation", count)
            scenario.wait_until_ready()
            scenario.run_as_root(name, "TABLE app.cache")
            scenario.wait_for_events("accept_no_ops", count)
        scenario.wait_for_writes()
        assert not scenario.get_events("mark_errant") + scenario.get_events("schedule_replacement")


def test_write_on_every_replica_fails_no_write_of_the_primary(start_scenario):
    with start_scenario(host_count=4, rate=50, commit_timeout="10s") as scenario:
        for name in scenario.replicas:
            scenario.run_as_root(name, "SET GLOBAL super_read_only = OFF; CREATE USER monitoring")
        scenario.wait_for_events("mark_errant", 2)
        status = scenario.wait_until_ready()
        assert not set(scenario.replicas) & {item.name for item in status.instances if item.acking}
        marks = scenario.get_events("mark_errant")
        assert sorted(event.details["instance"] for event in marks) == sorted(scenario.replicas)
        assert scenario.get_events("start_acking")[0].sequence < marks[1].sequence
        assert not scenario.finish()


def test_statement_that_stops_every_applier_is_named_and_repaired(start_scenario):
    with start_scenario(rate=50) as scenario:
        path = scenario.fleet.get_instance(scenario.primary).data_directory / "archive.ibd"
        scenario.run_as_root(scenario.primary, f"CREATE TABLESPACE archive ADD DATAFILE '{path}'")
        scenario.wait_for_status(lambda status: "CREATE TABLESPACE archive" in (status.reason or ""))
        scenario.fleet.run_command("pause", CLUSTER)

        # A restarted replica that does not ack yet receives through another address.
        for count, name in enumerate(scenario.replicas, 1):
            scenario.inject(faults.Kill(name))
            scenario.wait_for_events("register_incarnation", count)
            scenario.wait_for_writes()
        assert "CREATE TABLESPACE archive" in scenario.wait_for_events("schedule_replacement")[0].message
        scenario.wait_for_status(
            lambda status: all(item.state == "stalled" for item in status.instances if item.role == "replica")
        )
        query = "SELECT id FROM information_schema.processlist WHERE command = 'Binlog Dump GTID' ORDER BY id"
        acker_ids = set(scenario.run_as_root(scenario.primary, query))
        assert_throughout(
            2 * MAX_REPAIR_DELAY, lambda: acker_ids & set(scenario.run_as_root(scenario.primary, query))
        )

        scenario.fleet.run_command("resume", CLUSTER)
        wait_for_blocker(scenario, "omits the tablespace archive")
        scenario.run_as_root(scenario.primary, "DROP TABLESPACE archive")
        scenario.wait_until_ready()
