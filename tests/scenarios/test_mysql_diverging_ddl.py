"""DDL that gives each server other values is refused, or else a comparison of its table decides."""

import asyncio

import pytest
from asyncmy.errors import MySQLError

from ackctl.engines.suspect_file import SuspectFile
from ackctl.lab import faults
from ackctl.lab.jobs.mysql import MysqlJobs
from ackctl.lab.waiting import wait_until
from tests.support.programs import find_utility
from tests.support.scenario import CLUSTER, TIMEOUT

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]

ADD_NUMBER = "MODIFY id INT, ADD number SERIAL"
NUMBERS_QUERY = "SELECT id, number FROM app.counted"


def run_statements(scenario, *statements):
    for statement in statements:
        scenario.run_as_root(scenario.primary, statement)


def create_counted_table(scenario):
    """The rollback advances only the primary's counter, and the table has no file of its own."""
    run_statements(
        scenario,
        "CREATE TABLE app.counted (id INT AUTO_INCREMENT KEY) TABLESPACE innodb_system",
        "INSERT INTO app.counted VALUES ()",
        "BEGIN; INSERT INTO app.counted VALUES (); ROLLBACK",
    )


def create_differing_shares(scenario):
    run_statements(
        scenario,
        "CREATE TABLE app.shares (id INT PRIMARY KEY, share DECIMAL(20, 15) AS (id / 3) STORED) "
        "TABLESPACE innodb_system",
        "SET div_precision_increment = 30; INSERT INTO app.shares (id) VALUES (1)",
    )


def wait_for_equal_numbers(scenario, expected_rows):
    status = scenario.wait_for_status(
        lambda status: (
            status.state == "ready"
            and not any(item.role and item.name in scenario.replicas for item in status.instances)
        )
    )
    for name in (item.name for item in status.instances if item.role):
        assert scenario.run_as_root(name, NUMBERS_QUERY) == expected_rows, name


def test_refusal_has_an_event_and_schema_tools_still_work(start_scenario, tmp_path):
    with start_scenario(replicas=1, host_count=3, rate=20) as scenario:
        run_statements(
            scenario,
            "CREATE TABLE app.keyless (amount INT) SELECT 1 AS amount UNION SELECT 2",
            "CREATE DATABASE shop",
            "CREATE TABLE shop.codes (code INT NOT NULL UNIQUE, cents INT, paid_at TIMESTAMP, "
            "amount DECIMAL(9, 2) AS (cents * 0.01) STORED, CHECK (cents > 0))",
            "INSERT INTO shop.codes (code, cents) VALUES (1, 1), (2, 2)",
        )
        with pytest.raises(MySQLError, match="1030"):
            run_statements(scenario, "ALTER TABLE app.keyless ADD id SERIAL")
        (event,) = scenario.wait_for_events("ddl_refused")
        assert (
            "ALTER TABLE app.keyless" in event.message and "copy the rows into a new table" in event.message
        )

        jobs = MysqlJobs(scenario.fleet, scenario.fleet.get_instance(scenario.primary))
        options = ("--no-version-check", "--recursion-method=none", "--nocheck-alter", "--execute")
        alteration = "--alter=ADD id INT AUTO_INCREMENT, ADD KEY (id)"
        dump_path = tmp_path / "shop.sql"
        for command in (
            (find_utility("pt-online-schema-change"), *options, alteration, "h=localhost,D=shop,t=codes"),
            ("mysqldump", "--set-gtid-purged=OFF", f"--result-file={dump_path}", "--databases", "shop"),
            ("mysql", "--loose-commands=ON", f"--execute=source {dump_path}"),
        ):
            asyncio.run(jobs.run_program(*command))
        scenario.fleet.run_command("switchover", CLUSTER, "--wait")
        assert scenario.run_as_root(scenario.replicas[0], "SELECT code, id FROM shop.codes") == (
            (1, 1),
            (2, 2),
        )
        assert len(scenario.get_events("ddl_refused")) == 1 and not scenario.get_events("suspect_table")


def test_unguarded_numbering_rebuilds_a_replica_only_if_its_rows_differ(start_scenario):
    with start_scenario(replicas=1, host_count=3, rate=20) as scenario:
        create_counted_table(scenario)
        run_statements(scenario, "ALTER TABLE app.counted MODIFY id BIGINT AUTO_INCREMENT")
        assert "app.counted" in scenario.wait_for_events("suspect_table")[0].message
        scenario.wait_for_events("rows_verified")
        scenario.wait_until_ready()
        assert not scenario.get_events("start_clone")

        run_statements(scenario, f"ALTER TABLE app.counted {ADD_NUMBER}")
        wait_for_equal_numbers(scenario, scenario.run_as_root(scenario.primary, NUMBERS_QUERY))


def test_swap_of_a_suspect_table_before_its_comparison_hides_no_difference(start_scenario):
    def have_suspects():
        instances = map(scenario.fleet.get_instance, (scenario.primary, *scenario.replicas))
        return all(SuspectFile(instance.runtime_directory).suspects for instance in instances)

    with start_scenario(replicas=1, host_count=3, rate=20) as scenario:
        create_counted_table(scenario)
        run_statements(scenario, "CREATE TABLE app.spare (id INT PRIMARY KEY)")
        with scenario.inject(faults.Pause("controllers")):
            run_statements(scenario, f"ALTER TABLE app.counted {ADD_NUMBER}")
            wait_until(have_suspects, "a suspect on each member", TIMEOUT)
            run_statements(scenario, "RENAME TABLE app.counted TO app.other, app.spare TO app.counted")
        assert "app.other" in scenario.wait_for_events("mark_diverged")[0].message
        scenario.fleet.run_command("replace", CLUSTER, scenario.replicas[0])
        scenario.wait_until_ready()


def test_replica_with_an_unreported_numbering_is_not_elected(start_scenario):
    with start_scenario(replicas=1, host_count=3, rate=20) as scenario:
        create_counted_table(scenario)
        (replica,) = scenario.replicas
        with scenario.inject(faults.Pause(f"agent:{scenario.primary}")):
            run_statements(scenario, f"ALTER TABLE app.counted {ADD_NUMBER}")
            expected_rows = scenario.run_as_root(scenario.primary, NUMBERS_QUERY)
            with scenario.inject(faults.Kill(f"host:{scenario.primary}")):
                status = scenario.wait_for_status(
                    lambda status: status.state == "blocked" or status.primary == replica
                )
                assert status.primary != replica
                column_query = "SHOW COLUMNS FROM app.counted LIKE 'number'"
                wait_until(lambda: scenario.run_as_root(replica, column_query), "the new column", TIMEOUT)
                assert scenario.run_as_root(replica, NUMBERS_QUERY) != expected_rows
        wait_for_equal_numbers(scenario, expected_rows)


def test_switchover_compares_a_table_with_a_dependent_column_that_no_status_has_named(start_scenario):
    with start_scenario(replicas=1, host_count=3, rate=20) as scenario:
        create_differing_shares(scenario)
        scenario.fleet.run_command("switchover", CLUSTER)
        status = scenario.wait_for_status(
            lambda status: status.state == "blocked" or status.primary != scenario.primary
        )
        assert status.primary == scenario.primary and "app.shares" in status.reason

        expected_rows = scenario.run_as_root(scenario.primary, "TABLE app.shares")
        scenario.fleet.run_command("replace", CLUSTER, scenario.replicas[0])
        status = scenario.wait_for_status(lambda status: status.primary != scenario.primary)
        assert scenario.run_as_root(status.primary, "TABLE app.shares") == expected_rows


def test_failover_reports_recomputed_values_and_keeps_the_former_primary(start_scenario):
    with start_scenario(replicas=2, host_count=4, rate=20) as scenario:
        create_differing_shares(scenario)
        with scenario.inject(faults.Kill(f"host:{scenario.primary}")):
            status = scenario.wait_for_status(lambda status: status.reason_code == "values_unconfirmed")
            assert status.state == "blocked" and status.primary != scenario.primary
            assert "app.shares" in scenario.wait_for_events("values_recomputed")[0].message
        wait_until(
            lambda: scenario.get_events("mark_diverged") or scenario.get_events("mark_errant"),
            "the former primary's return",
            TIMEOUT,
        )
        scenario.wait_for_status(lambda status: status.state == "blocked")
        assert not scenario.get_events("delete_instance")
        scenario.fleet.run_command("replace", CLUSTER, scenario.primary)
        scenario.wait_until_ready()


def test_conversion_of_a_dependent_column_rebuilds_a_replica_with_other_values(start_scenario):
    with start_scenario(replicas=1, host_count=3, rate=20) as scenario:
        create_differing_shares(scenario)
        scenario.wait_for_events("time_zone")
        run_statements(scenario, "ALTER TABLE app.shares MODIFY share DECIMAL(20, 15)")
        assert "app.shares" in scenario.wait_for_events("mark_diverged")[0].message
        status = scenario.wait_for_status(
            lambda status: status.state == "ready" and scenario.get_events("stop_instance")
        )
        members = [item.name for item in status.instances if item.role]
        assert len({scenario.run_as_root(name, "TABLE app.shares") for name in members}) == 1
