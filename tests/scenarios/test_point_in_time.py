"""Restores to a point in time, from the log archive of a cluster under load."""

import contextlib
import itertools
import json
import signal
import threading
import time

import pymysql
import pytest
import redis

from ackctl.lab import faults
from ackctl.lab.local.mysql import ensure_application_account
from ackctl.lab.local.nodes import write_toml_file
from ackctl.lab.waiting import wait_until
from ackctl.protocol.archive import format_time
from ackctl.transport.addresses import parse_address
from tests.support.backups import (
    TIMEOUT,
    connect_to_sim,
    hash_rows,
    wait_for_replicated_rows,
    write_rows,
)
from tests.support.fleet_files import format_fleet_file
from tests.support.s3_server import S3Server
from tests.support.scenario import CLUSTER
from tests.support.statements import run_as_administrator

NO_SUCH_TABLE_ERROR = 1146


class Ledger:
    """Inserts numbered rows on the current primary, and records the outcome that the client has seen."""

    def __init__(self, scenario):
        self._scenario, self._fleet = scenario, scenario.fleet
        self._numbers = itertools.count()
        self._is_stopped = threading.Event()
        self.acknowledged, self.unknown = set(), set()
        self.lock = threading.Lock()
        """Held during each write of the background thread."""
        if scenario.engine == "mysql":
            scenario.run_as_root(scenario.primary, "CREATE TABLE app.ledger (id INT PRIMARY KEY)")

    def __enter__(self):
        self._writer = self._scenario.executor.submit(self._write_until_stopped)
        return self

    def __exit__(self, *exception_info):
        self._is_stopped.set()
        self._writer.result(TIMEOUT)

    def _write_until_stopped(self):
        while not self._is_stopped.wait(0.05):
            status = self._scenario.get_status()
            if address := next(
                (item.address for item in status.instances if item.name == status.primary), None
            ):
                with self.lock:
                    self.write_row(address)

    def write_row(self, address):
        number, (host, port) = next(self._numbers), parse_address(address)
        try:
            if self._scenario.engine == "sim":
                with contextlib.closing(
                    redis.Redis(host, port, socket_timeout=10, protocol=2, retry=None)
                ) as client:
                    client.set(f"ledger:{number}", 1)
            else:
                account = ensure_application_account(self._fleet.directory)
                login = {"user": account.user, "password": account.password, "read_timeout": 10}
                with pymysql.connect(host=host, port=port, autocommit=True, **login) as connection:
                    connection.query(f"INSERT INTO app.ledger VALUES ({number})")
        except (redis.RedisError, pymysql.MySQLError) as error:
            if error.args[:1] != (NO_SUCH_TABLE_ERROR,):
                self.unknown.add(number)
        else:
            self.acknowledged.add(number)

    def wait_for_rows(self):
        expected_count = len(self.acknowledged) + 20
        wait_until(lambda: len(self.acknowledged) >= expected_count, "acknowledged rows", TIMEOUT)

    def read_rows(self, cluster):
        status = self._fleet.wait_for_status(cluster, lambda status: status.writes == "accepted", TIMEOUT)
        if self._scenario.engine == "mysql":
            return {row[0] for row in run_as_administrator(self._fleet, status.primary, "TABLE app.ledger")}
        with connect_to_sim(status, status.primary) as client:
            values = client.mget(f"ledger:{number}" for number in range(next(self._numbers)))
        return {number for number, value in enumerate(values) if value}

    def resolve_outcomes(self):
        """The cluster has decided each write whose client saw no answer."""
        unknown = set(self.unknown)
        self.wait_for_rows()
        rows = self.read_rows(CLUSTER)
        self.acknowledged |= unknown & rows
        self.unknown -= unknown


def get_engine_settings(engine):
    return {"mysql": {"encryption": True}} if engine == "mysql" else {}


def wait_for_archive(scenario, predicate):
    status = scenario.fleet.wait_for_status(CLUSTER, lambda status: predicate(status.archive), TIMEOUT)
    return status.archive


def refresh_hardware(scenario):
    """Replace every instance, and wait until their logs are deleted."""
    old_instances = scenario.wait_until_ready().instances
    scenario.fleet.run_command("drain", *(item.host for item in old_instances), "--wait", timeout=2 * TIMEOUT)
    status = scenario.fleet.wait_for_status(CLUSTER, lambda status: not status.retained_copies, TIMEOUT)
    assert not {item.name for item in old_instances} & {item.name for item in status.instances}


def drop_table(scenario):
    """Return the GTID of the statement, as an operator finds it."""
    primary = scenario.get_status().primary
    scenario.run_as_root(primary, "DROP TABLE app.ledger")
    names = [row[0] for row in scenario.run_as_root(primary, "SHOW BINARY LOGS")[-2:]]
    texts = [
        row[5] for name in names for row in scenario.run_as_root(primary, f"SHOW BINLOG EVENTS IN '{name}'")
    ]
    return next(text.split("'")[1] for text, later in itertools.pairwise(texts) if "DROP TABLE" in later)


def test_restore_before_a_drop_after_a_failover_and_a_hardware_refresh(start_scenario, engine, s3_server):
    with start_scenario(
        host_count=6, rate=50.0, drain_timeout="0s", **get_engine_settings(engine)
    ) as scenario:
        fleet = scenario.fleet
        write_toml_file(fleet.launcher.s3_settings_path, s3_server.settings)
        scenario.declare(backup={"url": s3_server.create_url()})
        with Ledger(scenario) as ledger:
            wait_for_archive(scenario, lambda archive: archive.restorable_since)
            primary, isolated_at = scenario.wait_until_ready().primary, time.time()
            ledger.wait_for_rows()

            # The isolated primary logs a tail, and its agent still reaches the bucket.
            with scenario.inject(faults.Partition(primary)):
                scenario.wait_for_status(
                    lambda status: status.primary != primary and status.writes == "accepted"
                )
                ledger.wait_for_rows()
            refresh_hardware(scenario)
            ledger.resolve_outcomes()

            if engine == "mysql":
                target = ["--before-gtid", drop_table(scenario)]
                with ledger.lock:
                    expected_rows, unknown_rows = set(ledger.acknowledged), set(ledger.unknown)
            else:
                # The simulator has no tables, so the later rows stand for the damage.
                with ledger.lock:
                    expected_rows, unknown_rows = set(ledger.acknowledged), set(ledger.unknown)
                    time.sleep(0.002)
                    target = ["--to-time", format_time(time.time())]
                    time.sleep(0.002)
                ledger.wait_for_rows()
            scenario.wait_for_writes()
        dropped_at = time.time()
        wait_for_archive(scenario, lambda archive: (archive.archived_until or 0) > dropped_at)
        scenario.finish()

        assert not scenario.get_events("archive_gap")
        listing = json.loads(fleet.run_command("backups", CLUSTER, "--json").stdout)
        start_time, end_time = listing["intervals"][-1].values()
        assert start_time == listing["backups"][-1]["finished_at"] < isolated_at
        assert end_time > dropped_at
        assert (
            f"restorable: {format_time(start_time)} to "
            in fleet.run_command("backups", listing["url"]).stdout
        )
        assert f"restores {format_time(start_time)} to " in fleet.run_command("status", CLUSTER).stdout
        fleet.run_command("restore", "copy", "--from", CLUSTER, *target, "--wait", timeout=TIMEOUT)
        assert ledger.read_rows("copy") - unknown_rows == expected_rows


@pytest.mark.parametrize("engine", ["sim"])
def test_a_hung_bucket_delays_nothing_and_a_gap_gets_a_new_backup(start_scenario, tmp_path_factory):
    server = S3Server(tmp_path_factory.mktemp("s3"))
    with contextlib.ExitStack() as stack:
        stack.callback(server.kill)
        server.start()
        scenario = stack.enter_context(start_scenario(host_count=6, drain_timeout="0s"))
        fleet = scenario.fleet
        write_toml_file(fleet.launcher.s3_settings_path, server.settings)
        scenario.declare(backup={"url": server.create_url()})
        first_start = wait_for_archive(scenario, lambda archive: archive.restorable_since).restorable_since

        server.process.send_signal(signal.SIGSTOP)
        scenario.wait_for_writes()
        fleet.run_command("failover", CLUSTER, "--wait", timeout=TIMEOUT)
        # An upload of the former primary can still complete, but has only earlier commits.
        lost_time = time.time()
        scenario.wait_for_writes()
        refresh_hardware(scenario)
        scenario.wait_for_writes()
        server.process.send_signal(signal.SIGCONT)

        scenario.wait_for_events("archive_gap")
        wait_for_archive(scenario, lambda archive: (archive.restorable_since or 0) > lost_time)
        scenario.finish()
        intervals = json.loads(fleet.run_command("backups", CLUSTER, "--json").stdout)["intervals"]
        (first_end,) = [item["end_time"] for item in intervals if item["start_time"] == first_start]
        assert first_end < lost_time < intervals[-1]["start_time"]
        result = fleet.run_command(
            "restore", "copy", "--from", CLUSTER, "--to-time", format_time(lost_time), check=False
        )
        assert (result.returncode, "cannot be restored" in result.stderr) == (2, True)


def test_retention_leaves_what_restores_the_present(start_fleet, tmp_path):
    directory = tmp_path / "backups"
    backup = {"url": directory.as_uri(), "retention": "1s"}
    fleet = start_fleet(format_fleet_file(replicas=1, backup=backup, sim={"data_size": "1MiB"}), host_count=3)
    fleet.wait_for_status(CLUSTER, lambda status: status.archive.restorable_since, TIMEOUT)
    write_rows(fleet, CLUSTER, 10)
    wait_for_replicated_rows(fleet, CLUSTER)
    fleet.run_command("backup", CLUSTER, "--wait", timeout=TIMEOUT)
    backup_id = fleet.get_status(CLUSTER).backup.last_backup_id
    write_rows(fleet, CLUSTER, 20, version=1)
    written_at = time.time()

    def is_pruned():
        backup_ids = [path.name for path in directory.glob("*/*/backups/*")]
        return backup_ids == [backup_id] and not any(directory.glob("*/*/log/*/000000000000"))

    wait_until(is_pruned, "the deletion of the first backup and segment", TIMEOUT)
    fleet.wait_for_status(CLUSTER, lambda status: (status.archive.archived_until or 0) > written_at, TIMEOUT)
    fleet.run_command("restore", "copy", "--from", CLUSTER, "--wait", timeout=TIMEOUT)
    assert hash_rows(fleet, "copy") == hash_rows(fleet, CLUSTER)
