"""A primary whose disk is slow gives its role to a replica on a fast disk."""

import tempfile
from pathlib import Path

import pytest

from ackctl.lab import faults
from tests.support.processes import kill_processes_in
from tests.support.scenario import SUCCESS


@pytest.fixture
def tmp_path():
    """On a shared block device, the other tests would be the load that explains the latency."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)
        kill_processes_in(Path(directory))


def test_slow_primary_switches_over_to_the_replica_whose_disk_is_fast(start_scenario):
    with start_scenario(host_count=3, rate=50) as scenario:
        with scenario.inject(faults.SlowDisk((scenario.primary, scenario.replicas[0]), latency=0.2)):
            scenario.wait_for_status(lambda status: status.primary == scenario.replicas[1])
            # Only a pause of the primary's process can add a failover.
            has_switchover = any("disk" in item.message for item in scenario.get_events("start_switchover"))
            assert has_switchover or scenario.get_events("start_failover")
            scenario.wait_for_writes()
        assert scenario.write(scenario.wait_until_ready().primary) == SUCCESS
