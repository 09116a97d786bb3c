"""Rule 21: no reader of the binary log resumes with a commit that a failover has discarded."""

import json
import re
import subprocess

import pytest

from ackctl.lab import faults
from ackctl.protocol.gtid import GtidSet
from ackctl.transport.addresses import parse_address
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT

pytestmark = [pytest.mark.mysql, pytest.mark.parametrize("engine", ["mysql"])]


def test_failover_stops_readers_until_their_sets_are_checked(start_scenario, mysqld_path):
    def read_log(instance, reader_set):
        """Return the reader's set after the end of the log, or None if the server refuses it."""
        host, port = parse_address(addresses[instance])
        command = [
            mysqld_path.with_name("mysqlbinlog"),
            "--no-defaults",
            "-ureader",
            f"-h{host}",
            f"-P{port}",
        ]
        command += ["--read-from-remote-source=BINLOG-DUMP-GTIDS", f"--exclude-gtids={reader_set}", "-t", ""]
        result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=TIMEOUT)
        if result.returncode:
            assert "purged" in result.stderr
            return None
        return reader_set | GtidSet.parse(",".join(re.findall(r"GTID_NEXT= '([^']+:\d+)'", result.stdout)))

    def resume_reader(reader_set, *arguments):
        arguments = ("--gtid-set", str(reader_set), "--json", "--wait", *arguments)
        return scenario.fleet.run_command("resume-reader", CLUSTER, *arguments, check=False)

    def wait_for_successor(primary):
        return scenario.wait_for_status(lambda status: status.primary != primary and status.state == "ready")

    with start_scenario(rate=0.001, commit_timeout="2s", replicas=2, ack_floor=1, host_count=4) as scenario:
        scenario.run_as_root(scenario.primary, "CREATE USER reader")
        scenario.run_as_root(scenario.primary, "GRANT REPLICATION SLAVE, CONNECTION_ADMIN ON *.* TO reader")
        addresses = scenario.addresses
        snapshot_set = GtidSet.parse(scenario.run_as_root(scenario.primary, "SELECT @@gtid_executed")[0][0])
        scenario.fleet.run_command("switchover", CLUSTER, "--wait")
        primary = wait_for_successor(scenario.primary).primary
        valid_set = read_log(primary, snapshot_set)
        assert valid_set and not scenario.get_events("log_readers_stopped")

        # A failover would stop the primary before a delayed reader has connected.
        controller_outage = scenario.inject(faults.Kill("controllers"))
        with scenario.inject(faults.Partition(tuple(scenario.addresses.keys() - {primary}), peers=primary)):
            assert scenario.write(primary) != SUCCESS
            invalid_set = read_log(primary, valid_set)
            scenario.inject(faults.Kill(primary))
            controller_outage.heal()
            scenario.wait_for_events("tail_cut")
        wait_for_successor(primary)
        scenario.wait_for_events("log_readers_stopped")
        assert not scenario.get_events("start_clone")
        scenario.resize(replicas=3)
        scenario.wait_for_events("complete_resize")
        addresses = {item.name: item.address for item in scenario.wait_until_ready().instances}
        assert [read_log(name, item) for name in addresses for item in (valid_set, invalid_set)] == [None] * 8
        scenario.fleet.run_command("verify", CLUSTER, "--wait")

        refusal = resume_reader(invalid_set)
        assert refusal.returncode == 1 and "which the cluster lacks" in refusal.stderr
        assert resume_reader("x:y").returncode == 2
        options = (["--dry-run"], ["--idempotency-key", "a"], ["--idempotency-key", "a"])
        (output,) = {resume_reader(valid_set, *arguments).stdout for arguments in options}
        resumed_set = GtidSet.parse(json.loads(output)["gtid_set"])
        assert str(resumed_set - valid_set) == json.loads(output)["missing_set"]
        assert all(read_log(name, resumed_set) for name in scenario.addresses)
        assert len(scenario.get_events("resume_reader")) == 1
        scenario.experiment.load.start_burst(CLUSTER, 600, 10_000)
