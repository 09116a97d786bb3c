"""What applications see of planned work, behind the example HAProxy configuration."""

import asyncio
import contextlib
import select
from concurrent.futures import ThreadPoolExecutor

import pymysql
import pytest

from ackctl.lab.jobs.mysql import MysqlJobs
from ackctl.lab.waiting import wait_until
from benchmarks.clients.applications import connect_with_retries
from benchmarks.clients.deployment import CLUSTER, fetch_rows, run_haproxy
from benchmarks.clients.scenarios import run_refresh, run_switchovers
from tests.support.fleet_files import format_fleet_file
from tests.support.programs import find_utility
from tests.support.scenario import assert_throughout

pytestmark = pytest.mark.mysql


@pytest.fixture
def start_deployment(start_fleet):
    with contextlib.ExitStack() as cleanup:

        def start(host_count, **settings):
            fleet = start_fleet(format_fleet_file(engine="mysql", **settings), host_count=host_count)
            return cleanup.enter_context(run_haproxy(fleet, find_utility("haproxy")))

        yield start


def is_connected(connection):
    with contextlib.suppress(pymysql.OperationalError):
        return bool(fetch_rows(connection, "SELECT 1"))
    return False


def test_switchovers_give_every_write_a_definite_outcome_and_keep_readers(start_deployment):
    run_switchovers(start_deployment(3), count=6, rate=100)


def test_refresh_ends_no_query_and_change_capture_gets_every_row_once(start_deployment):
    run_refresh(start_deployment(6, replicas=1), rate=50, query_duration=2.5)


def test_switchover_waits_for_a_hold_a_backup_and_a_long_write(start_deployment):
    deployment = start_deployment(3, drain_timeout="10m")
    fleet = deployment.fleet
    primary, target, other = (instance.name for instance in fleet.get_status(CLUSTER).instances)
    deployment.primary.run_query("CREATE TABLE item (id INT PRIMARY KEY)")
    writer, backup = deployment.primary.open_connection(), deployment.open_root_connection(other)

    def wait_for_reason(text):
        fleet.wait_for_status(CLUSTER, lambda status: text in status.reason)
        assert fleet.get_status(CLUSTER).primary == primary

    def is_applier_running():
        query = "SELECT service_state FROM performance_schema.replication_applier_status"
        return fetch_rows(backup, query) == (("ON",),)

    deployment.change_cluster("hold", other)
    fetch_rows(backup, "STOP REPLICA SQL_THREAD")
    fetch_rows(writer, "BEGIN")
    fetch_rows(writer, "INSERT INTO item VALUES (1)")
    fleet.run_command("switchover", CLUSTER, "--to", target)
    wait_for_reason(f"hold of {other}")
    assert_throughout(2.0, lambda: not is_applier_running())
    fleet.run_command("unhold", CLUSTER, other)
    wait_until(is_applier_running, "the restart of the applier")

    wait_for_reason(f"session {writer.thread_id()} of user app (in a transaction)")
    with deployment.open_root_connection(target) as backup:
        fetch_rows(backup, "LOCK INSTANCE FOR BACKUP")
        fleet.run_command("skip-wait", CLUSTER)
        wait_for_reason(f"promotion of {target} waits up to 600 s for session {backup.thread_id()}")
    fleet.wait_for_status(CLUSTER, lambda status: status.primary == target and status.state == "ready")
    with pytest.raises(pymysql.OperationalError, match="1290"):
        fetch_rows(writer, "COMMIT")
    wait_until(lambda: not is_connected(writer), "the end of the refused session", 60.0, 0.5)


def test_switchover_waits_for_pt_online_schema_change(start_deployment):
    deployment = start_deployment(2, replicas=1, drain_timeout="10m")
    fleet = deployment.fleet
    primary, target = (instance.name for instance in fleet.get_status(CLUSTER).instances)
    deployment.primary.run_query("CREATE TABLE item (id INT PRIMARY KEY) SELECT 1 AS id")
    tool = MysqlJobs(fleet, fleet.get_instance(primary)).run_program(
        find_utility("pt-online-schema-change"),
        *("--no-version-check", "--recursion-method=none", "--max-load=Threads_connected=40", "--execute"),
        *("--alter=ADD note INT", "h=localhost,D=app,t=item"),
    )
    # The tool pauses after its first chunk, without a transaction or a lock, until these connections close.
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as connections:
        for _ in range(40):
            connections.enter_context(deployment.primary.open_connection())
        run = executor.submit(asyncio.run, tool)
        with deployment.open_root_connection(primary) as root:
            wait_until(lambda: run.done() or fetch_rows(root, "SHOW TRIGGERS IN app"), "its triggers", 60.0)
        fleet.run_command("switchover", CLUSTER, "--to", target)
        reason = "of user root (pt-online-schema-change has triggers on app.item)"
        fleet.wait_for_status(CLUSTER, lambda status: reason in status.reason and status.primary == primary)
    run.result()
    fleet.wait_for_status(CLUSTER, lambda status: status.primary == target and status.state == "ready")
    assert deployment.get_server(target).run_query("SELECT id, note FROM item") == ((1, None),)


def test_new_replica_loads_the_pages_of_its_donor_before_it_serves(start_deployment):
    deployment = start_deployment(3, replicas=1)
    fleet = deployment.fleet
    deployment.primary.run_query("CREATE TABLE item (id INT PRIMARY KEY, payload VARBINARY(1000))")
    rows = ",".join(f"({key}, RANDOM_BYTES(1000))" for key in range(5000))
    deployment.primary.run_query(f"INSERT INTO item VALUES {rows}")

    def read_cached_pages(instance):
        query = (
            "SELECT CONCAT(space, ',', page_number) FROM information_schema.innodb_buffer_page "
            "JOIN information_schema.innodb_tablespaces USING (space) WHERE name = 'app/item'"
        )
        with deployment.open_root_connection(instance.name) as root:
            return {page for (page,) in fetch_rows(root, query)}

    def has_listed_pages(instance):
        path = fleet.get_instance(instance.name).data_directory / "ib_buffer_pool"
        return path.exists() and len(read_cached_pages(instance) & set(path.read_text().split())) > 300

    wait_until(
        lambda: all(map(has_listed_pages, fleet.get_status(CLUSTER).instances)), "the lists", 60.0, 0.5
    )
    deployment.change_cluster("resize", "--replicas", "2")
    assert len(read_cached_pages(fleet.get_status(CLUSTER).instances[-1])) > 300


def test_failover_ends_the_sessions_on_a_suspended_primary_before_its_successor_serves(start_deployment):
    deployment = start_deployment(3)
    fleet, frontend = deployment.fleet, deployment.primary
    frontend.run_query("CREATE TABLE item (id INT PRIMARY KEY)")
    (primary,) = (item for item in fleet.get_status(CLUSTER).instances if item.role == "primary")
    connections = [frontend.open_connection() for _ in range(4)]
    with contextlib.ExitStack() as resumptions:
        for process in map(fleet.find_process, (primary.host, primary.name)):
            process.suspend()
            resumptions.callback(process.resume)
        fleet.wait_for_status(CLUSTER, lambda status: status.primary != primary.name)
        with connect_with_retries(frontend) as writer:
            fetch_rows(writer, "INSERT INTO item VALUES (1)")
        # A session that is still open would block here, and read no row once the host resumes.
        sockets = [connection._sock for connection in connections]
        assert select.select(sockets, [], [], 0)[0] == sockets
    assert not any(map(is_connected, connections))
