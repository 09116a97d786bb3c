"""At K = 1 the primary is lost, and its only acker returns from a snapshot that was rolled back in place."""

import re
from base64 import b64encode
from pathlib import Path

import pytest

from ackctl.agent.instance.position_file import LogPosition, PositionFile
from ackctl.engines.mysql.syscall_guard.settings import FINAL_REPORT_NAME
from ackctl.lab import faults
from ackctl.lab.experiment import ExperimentFailedError
from ackctl.lab.waiting import wait_until
from ackctl.protocol.gtid import GtidSet
from tests.support.scenario import CLUSTER, SUCCESS, TIMEOUT, assert_throughout

SETTINGS = {"replicas": 2, "ack_floor": 1, "host_count": 3, "removal_retention": "0s"}


def isolate_other_replica(scenario):
    """Return the partition after which the first replica is the only acker."""
    acker, other = scenario.replicas
    partition = scenario.inject(faults.Partition(other, peers=scenario.primary))
    scenario.wait_for_status(
        lambda status: [item.name for item in status.instances if item.acking] == [acker]
    )
    scenario.wait_for_status(lambda status: status.reason_code == "instance_unhealthy")
    return partition


def count_observed_transactions(scenario, name):
    directory = scenario.fleet.get_instance(name).directory
    continuity = PositionFile(directory, LogPosition()).current.continuity
    return len(continuity.logged_set) if continuity else 0


def test_rollback_behind_the_agents_last_observation_blocks_the_failover(start_scenario):
    with start_scenario(**SETTINGS) as scenario, isolate_other_replica(scenario):
        acker = scenario.replicas[0]
        scenario.inject(faults.SnapshotDisk(acker))
        observed_count = count_observed_transactions(scenario, acker)
        wait_until(
            lambda: count_observed_transactions(scenario, acker) > observed_count + 400, "new writes", TIMEOUT
        )
        with scenario.inject(faults.Kill(f"host:{scenario.primary}")):
            with scenario.inject(faults.Kill(f"agent:{acker}")):
                scenario.inject(faults.RestoreDisk(acker, is_in_place=True))
            status = scenario.wait_for_status(lambda status: status.state == "blocked")
            assert status.reason_code == "failover_unsafe"


def test_rollback_without_the_agent_blocks_the_failover(start_scenario):
    with start_scenario(**SETTINGS) as scenario:
        primary, acker = scenario.primary, scenario.replicas[0]
        with isolate_other_replica(scenario), scenario.inject(faults.Kill(f"agent:{acker}")):
            scenario.inject(faults.SnapshotDisk(acker))
            scenario.wait_for_writes(200)
            outage = scenario.inject(faults.PowerLoss(f"host:{primary}"))
            scenario.inject(faults.RestoreDisk(acker, is_in_place=True))
        with outage:
            scenario.wait_for_status(
                lambda status: status.state == "blocked" and f"{acker} restarted" in status.reason
            )
        assert scenario.wait_until_ready().primary == primary


@pytest.mark.mysql
@pytest.mark.parametrize("engine", ["mysql"])
def test_rollback_of_files_between_two_polls_blocks_the_failover(start_scenario):
    with start_scenario(**SETTINGS) as scenario:
        primary, acker = scenario.primary, scenario.replicas[0]
        with isolate_other_replica(scenario), scenario.inject(faults.Pause(f"agent:{acker}")):
            scenario.inject(faults.SnapshotDisk(acker))
            scenario.wait_for_writes(200)
            outage = scenario.inject(faults.PowerLoss(f"host:{primary}"))
            scenario.inject(faults.RestoreDisk(acker, is_in_place=True))
        with outage:
            scenario.wait_for_status(
                lambda status: status.state == "blocked" and f"{acker} restarted" in status.reason
            )
        assert scenario.wait_until_ready().primary == primary


def roll_back_guards_memory(scenario, name):
    """After a snapshot of the whole machine, the guard reports no byte that the relay log lacks."""
    path = scenario.fleet.get_instance(name).runtime_directory / FINAL_REPORT_NAME
    path.unlink(missing_ok=True)
    path.write_text('{"server_pid": 0, "events": []}')


def test_writes_that_an_unobserved_rollback_loses_are_reported_and_their_copy_kept(start_scenario, engine):
    with pytest.raises(ExperimentFailedError) as failure, start_scenario(**SETTINGS) as scenario:
        primary, acker = scenario.primary, scenario.replicas[0]
        with isolate_other_replica(scenario), scenario.inject(faults.Pause(f"agent:{acker}")):
            scenario.inject(faults.SnapshotDisk(acker))
            assert scenario.write(primary) == SUCCESS
            scenario.wait_for_writes(200)
            # The power loss also erases what the primary's agent has observed, so only the log is evidence.
            outage = scenario.inject(faults.PowerLoss(f"host:{primary}"))
            scenario.inject(faults.RestoreDisk(acker, is_in_place=True))
            if engine == "mysql":
                roll_back_guards_memory(scenario, acker)
        with outage:
            scenario.wait_for_events("promote")
        (export,) = scenario.wait_for_events("errant_export")
        expected = b64encode(b"single").decode() if engine == "sim" else "INSERT INTO `app`.`single_write`"
        assert Path(export.message.rpartition(" ")[2]).read_text().count(expected) == 1
        status = scenario.get_status()
        assert (status.state, status.reason_code) == ("blocked", "committed_writes_lost")
        assert_throughout(1, lambda: not scenario.get_events("delete_instance"))
        assert not scenario.get_events("tail_cut")
        scenario.fleet.run_command("replace", CLUSTER, primary)
        scenario.wait_for_events("delete_instance")
    first_lost_set = GtidSet.parse(
        re.search(r"writes are lost: .* the first is (\S+),", str(failure.value))[1]
    )
    assert first_lost_set <= GtidSet.parse(re.search(r"at least (\S+),", status.reason)[1])
