"""A MySQL cluster grows while DBAs and applications do their ordinary work."""

import asyncio
import contextlib
import os

import pytest

from ackctl.lab.faults.base import repeat_in_background
from ackctl.lab.jobs.mysql import LOAD_TABLES, MysqlJobs
from ackctl.lab.tools import get_tools_directory
from tests.support.client_connection import ClientConnection

MAX_CONNECTIONS = 150
FREE_CONNECTION_COUNT = 10
SCHEMA_CHANGES = (
    "CREATE TABLE app.copied LIKE app.single_write",
    "INSERT INTO app.copied SELECT * FROM app.single_write",
    "ALTER TABLE app.copied ENGINE = InnoDB",
    "RENAME TABLE app.copied TO app.renamed",
    "DROP TABLE app.renamed",
)


def occupy_connections(scenario, cleanup):
    ((client_count,),) = scenario.run_as_root(
        scenario.primary,
        "SELECT COUNT(*) FROM information_schema.processlist WHERE user IN ('app', 'ackctl_superuser')",
    )
    for _ in range(MAX_CONNECTIONS - FREE_CONNECTION_COUNT - client_count):
        cleanup.enter_context(ClientConnection(scenario, scenario.primary))


def run_table_checksum(scenario):
    """`--no-version-check` prevents a request to Percona. The superuser cannot connect to replicas."""
    primary = MysqlJobs(scenario.fleet, scenario.fleet.get_instance(scenario.primary))
    options = "--no-version-check --recursion-method=none --no-check-binlog-format --chunk-size-limit=0"
    tables = ("--databases=app", f"--tables={','.join(LOAD_TABLES)}")
    asyncio.run(primary.run_program("pt-table-checksum", *options.split(), *tables, is_superuser=True))


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_growth_finishes_amid_checksums_schema_changes_and_many_connections(start_scenario, monkeypatch):
    monkeypatch.setenv("PATH", str(get_tools_directory() / "bin"), prepend=os.pathsep)
    with start_scenario(mysql={"options": {"max_connections": str(MAX_CONNECTIONS)}}) as scenario:
        scenario.wait_for_writes()
        with contextlib.ExitStack() as cleanup:
            connection = cleanup.enter_context(ClientConnection(scenario, scenario.primary))

            def change_schema():
                for statement in SCHEMA_CHANGES:
                    connection.execute(statement)

            occupy_connections(scenario, cleanup)
            cleanup.enter_context(repeat_in_background(change_schema, 0.5))
            cleanup.enter_context(repeat_in_background(lambda: run_table_checksum(scenario), 3))
            scenario.declare_slow_clones(5, replicas=4, ack_count=2)
            scenario.wait_for_events("complete_resize")

        assert not scenario.finish()
        assert len(scenario.get_events("start_clone")) == 2
        assert not scenario.get_events("schedule_replacement") + scenario.get_events("mark_errant")
        query = "SELECT COUNT(DISTINCT tbl), MIN(this_crc <=> master_crc) FROM percona.checksums"
        results = [scenario.run_as_root(item.name, query) for item in scenario.wait_until_ready().instances]
        assert results == [((len(LOAD_TABLES), 1),)] * 5
