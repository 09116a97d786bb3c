"""Log retention and disk pressure on running clusters. Sizes are read from the files, not from reports."""

import contextlib
import os
import re

import pytest
import redis

from ackctl.agent.resources.files import measure_directory
from ackctl.api import types as api
from ackctl.lab import faults
from ackctl.lab.waiting import wait_until
from ackctl.transport.addresses import parse_address
from tests.support.scenario import TIMEOUT, assert_throughout

MIB = 1024**2
ROW_SIZE = 64 * 1024
SMALL_LOG_FILES = {
    "sim": {"sim": {"data_size": "8MiB", "log_retention": "512KiB"}},
    "mysql": {"mysql": {"options": {"max_binlog_size": "128K"}}},
}


def write_log(scenario, size):
    """Append at least `size` bytes to the log, and little to the data."""
    if scenario.engine == "mysql":
        scenario.run_as_root(
            scenario.primary, "CREATE TABLE IF NOT EXISTS app.filler (id INT PRIMARY KEY, content MEDIUMBLOB)"
        )
    for _ in range(size // ROW_SIZE):
        if scenario.engine == "mysql":
            row = f"(1, REPEAT(RANDOM_BYTES(1024), {ROW_SIZE // 2048 + 1}))"
            scenario.run_as_root(scenario.primary, f"REPLACE INTO app.filler VALUES {row}")
        else:
            with redis.Redis(*parse_address(scenario.addresses[scenario.primary]), protocol=2) as client:
                client.set("filler", os.urandom(ROW_SIZE))


def preallocate_tables(scenario):
    """InnoDB extends a table of 1 MiB by 8 MiB, which is all the free space of a test's small disk."""
    if scenario.engine == "mysql":
        write_log(scenario, 0)
        for table in ("ackctl_entry", "filler"):
            scenario.run_as_root(scenario.primary, f"ALTER TABLE app.{table} AUTOEXTEND_SIZE 16M, FORCE")


def list_log_sizes(scenario, name):
    pattern = "binlog.[0-9]*" if scenario.engine == "mysql" else "log/*.log"
    sizes = []
    for path in scenario.fleet.get_instance(name).data_directory.glob(pattern):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sizes


def wait_for_log_limit(scenario, names):
    def is_at_limit():
        return all(MIB <= sum(list_log_sizes(scenario, name)) < 2 * MIB for name in names)

    wait_until(is_at_limit, f"the logs of {names} to shrink to max_log_size", TIMEOUT)


def assert_purged_singly(query_log):
    """A purge blocks commits until all of its files are deleted."""
    numbers = list(map(int, re.findall(rb"PURGE BINARY LOGS TO 'binlog\.(\d+)'", query_log.read_bytes())))
    assert len(numbers) >= 8 and set(numbers) == set(range(numbers[0], numbers[-1] + 1))


def measure_host(scenario, host):
    fleet = scenario.fleet
    return measure_directory(fleet.launcher.get_data_directory(fleet.layout.nodes[host]))


def wait_for_host_disk(scenario, host, predicate):
    def is_satisfied():
        hosts = scenario.fleet.client.call(api.FLEET, api.Request()).hosts
        return any(item.name == host and item.disk and predicate(item.disk) for item in hosts)

    wait_until(is_satisfied, f"the disk report of {host}", TIMEOUT)


def test_logs_are_bounded_in_every_role_and_held_only_while_a_member_needs_them(
    start_scenario, engine, tmp_path
):
    with start_scenario(host_count=3, rate=20, max_log_size="1MiB", **SMALL_LOG_FILES[engine]) as scenario:
        lagging, other = scenario.replicas
        sources = (scenario.primary, other)
        write_log(scenario, 3 * MIB)
        wait_for_log_limit(scenario, (*sources, lagging))

        with scenario.inject(faults.StallApplier(lagging)):
            write_log(scenario, 4 * MIB)

            def is_held():
                return all(sum(list_log_sizes(scenario, name)) >= 3 * MIB for name in sources)

            wait_until(is_held, "the other replica to log the writes", TIMEOUT)
            assert_throughout(4, is_held)
            query_log = tmp_path / "queries.log"
            if engine == "mysql":
                scenario.run_as_root(
                    scenario.primary, f"SET GLOBAL general_log_file = '{query_log}', general_log = ON"
                )
        wait_for_log_limit(scenario, (*sources, lagging))
        if engine == "mysql":
            assert_purged_singly(query_log)
        assert not scenario.get_events("schedule_replacement")

        with scenario.inject(faults.Destroy(lagging)):
            scenario.declare(replace_after="5s")
            scenario.wait_for_status(lambda status: status.reason_code == "no_capacity")
            write_log(scenario, 3 * MIB)
            wait_for_log_limit(scenario, sources)
            scenario.declare(replace_after="10m")


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_mysql_logs_expire_in_every_role(start_scenario):
    options = {"binlog_expire_logs_seconds": "2", "max_binlog_size": "64K"}
    with start_scenario(host_count=2, replicas=1, rate=5, mysql={"options": options}) as scenario:
        write_log(scenario, 100 * ROW_SIZE)
        for name in (scenario.primary, *scenario.replicas):
            directory = scenario.fleet.get_instance(name).data_directory

            def has_purged(directory=directory):
                return min(int(path.suffix[1:]) for path in directory.glob("binlog.[0-9]*")) > 90

            wait_until(has_purged, f"{name} to purge 90 files", TIMEOUT)
        assert not scenario.finish()


def test_scarce_disk_space_costs_retained_copies_logs_and_placements_but_no_write(start_scenario, engine):
    settings = {"max_log_size": "1GiB", "removal_retention": "1h", **SMALL_LOG_FILES[engine]}
    with start_scenario(host_count=3, rate=20, **settings) as scenario:
        removed = scenario.fleet.get_instance(scenario.replicas[0])
        scenario.resize(remove=[removed.name])
        wait_for_host_disk(scenario, removed.host, lambda disk: disk.retained_size >= 8 * MIB)
        with scenario.inject(
            faults.LimitDisk(removed.host, int(measure_host(scenario, removed.host) / 0.93))
        ):
            (event,) = scenario.wait_for_events("delete_instance")
            assert "disk is low" in event.message and len(event.details["proof"]["holders"]) == 2
            wait_until(lambda: measure_host(scenario, removed.host) < MIB, "the paced deletion", TIMEOUT)

        with scenario.inject(faults.LimitDisk(removed.host, 6 * MIB)):
            wait_for_host_disk(scenario, removed.host, lambda disk: disk.capacity == 6 * MIB)
            assert "/6.29MB" in scenario.fleet.run_command("hosts").stdout
            scenario.resize(replicas=2)
            status = scenario.wait_for_status(lambda status: status.state == "blocked")
            assert status.reason_code == "no_disk_space" and removed.host in status.reason
        scenario.wait_until_ready()

        preallocate_tables(scenario)
        host = scenario.fleet.get_instance(scenario.primary).host
        log_size = max(4 * MIB, measure_host(scenario, host) // 10)
        write_log(scenario, log_size)
        capacity = int(measure_host(scenario, host) / 0.94)
        with scenario.inject(faults.LimitDisk(host, capacity)):
            # A step must not skip the range of 95 to 97.5%, above which a purge is reported as ending a hold.
            step_size = max(ROW_SIZE, capacity // 200)
            for _ in range(0, 7 * (capacity // 100 + ROW_SIZE), step_size):
                write_log(scenario, step_size)
                wait_until(lambda: measure_host(scenario, host) <= 0.951 * capacity, "a purge", TIMEOUT)
        scenario.wait_for_events("log_retention_shortened")
        assert not scenario.get_events("schedule_replacement") and not scenario.finish()


def test_bursts_that_skip_a_level_of_disk_pressure_end_no_hold(start_scenario, engine):
    settings = {"max_log_size": "1GiB", **SMALL_LOG_FILES[engine]}
    with start_scenario(host_count=3, rate=20, **settings) as scenario:
        preallocate_tables(scenario)
        host = scenario.fleet.get_instance(scenario.primary).host
        log_size = max(4 * MIB, measure_host(scenario, host) // 10)
        write_log(scenario, log_size)
        capacity = int(measure_host(scenario, host) / 0.94)
        with scenario.inject(faults.LimitDisk(host, capacity)):
            for _ in range(7):
                write_log(scenario, capacity // 100 + ROW_SIZE)
                wait_until(lambda: measure_host(scenario, host) < 0.96 * capacity, "a purge", TIMEOUT)
        scenario.wait_for_events("log_retention_shortened")
        assert not scenario.get_events("log_hold_ended")
        assert not scenario.get_events("schedule_replacement") and not scenario.finish()


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_receiver_stops_before_the_relay_log_fills_the_disk(start_scenario):
    with start_scenario(host_count=3, rate=2, **SMALL_LOG_FILES["mysql"]) as scenario:
        replica = scenario.fleet.get_instance(scenario.replicas[0])

        def wait_for_replica(predicate):
            scenario.wait_for_status(
                lambda status: any(item.name == replica.name and predicate(item) for item in status.instances)
            )

        with scenario.inject(faults.StallApplier(replica.name)):
            write_log(scenario, 16 * MIB)
            wait_for_replica(lambda item: item.disk and item.disk.relay_log_size >= 15 * MIB)
            capacity = int(measure_host(scenario, replica.host) / 0.989)
            with scenario.inject(faults.LimitDisk(replica.host, capacity)):
                wait_for_replica(lambda item: not item.acking and "the disk is full" in (item.error or ""))
                write_log(scenario, 4 * MIB)
                assert measure_host(scenario, replica.host) < capacity
        wait_for_replica(lambda item: item.acking and not item.error)
        assert not scenario.get_events("schedule_replacement") and not scenario.get_events("drift")
        assert not scenario.finish()


def test_log_that_is_not_archived_is_held_until_a_disk_is_full(start_scenario, engine, tmp_path_factory):
    directory = tmp_path_factory.mktemp("storage")
    (directory / "bucket").mkdir()
    (directory / "file").touch()

    def point_link_at(name):
        (directory / "new-link").symlink_to(directory / name)
        (directory / "new-link").replace(directory / "link")

    point_link_at("bucket")
    settings = {"max_log_size": "1MiB", "backup": {"url": (directory / "link").as_uri()}}
    with start_scenario(host_count=3, rate=20, **settings, **SMALL_LOG_FILES[engine]) as scenario:
        preallocate_tables(scenario)
        start_time = scenario.wait_for_status(lambda s: s.archive.restorable_since).archive.restorable_since
        point_link_at("file")
        scenario.wait_for_status(lambda status: status.archive.error)
        host = scenario.fleet.get_instance(scenario.primary).host
        write_log(scenario, max(4 * MIB, measure_host(scenario, host) // 10))
        with scenario.inject(faults.LimitDisk(host, int(measure_host(scenario, host) / 0.98))):
            scenario.wait_for_events("log_hold_ended")
            scenario.wait_for_writes()

        # Only the replicas still have the purged log.
        point_link_at("bucket")
        wait_for_log_limit(scenario, (scenario.primary, *scenario.replicas))
        scenario.wait_for_status(lambda status: status.archive.restorable_since == start_time)
        assert not scenario.get_events("archive_gap") and not scenario.finish()
