"""Rule 12 of docs/safety.md: a failover during a raise of `ack_count` and `ack_floor`."""

import subprocess
import sys

from ackctl.lab import faults
from tests.support import crashing_controller
from tests.support.scenario import SUCCESS, TIMEOUT, assert_throughout


def store_raise_without_sending_it(scenario, marker_directory):
    launcher, node = scenario.fleet.launcher, scenario.fleet.layout.nodes["controller-1"]
    command = [sys.executable, crashing_controller.__file__, launcher.get_config_path(node), marker_directory]
    # Each run ends at a crash point that no earlier run has reached.
    while not (marker_directory / "after-raise_ack_count").exists():
        process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
        assert process.returncode == crashing_controller.CRASH_EXIT_CODE, process.stderr


def test_successor_takes_writes_at_the_new_floor_once_its_replicas_catch_up(start_scenario, tmp_path_factory):
    # A restart takes longer than the default lag bound, which is measured from the barrier's request.
    with start_scenario(replicas=3, max_replica_lag="30s") as scenario:
        successor, *others = scenario.replicas
        # K does not rise while a replica is unreachable.
        with scenario.inject(faults.Partition(successor, peers="controller-1")):
            scenario.wait_for_status(lambda status: status.state == "degraded")
            scenario.resize(ack_count=2, ack_floor=2)
            controller_outage = scenario.inject(faults.Kill("controller-1"))
        store_raise_without_sending_it(scenario, tmp_path_factory.mktemp("crash-points"))

        with scenario.inject(faults.Partition(tuple(others), peers=(scenario.primary, successor))):
            scenario.wait_for_writes(100)
            scenario.inject(faults.Destroy(scenario.primary))
            controller_outage.heal()
            status = scenario.wait_for_status(lambda status: status.primary == successor)
            assert status.ack_count == 2
            # The checker reports a raise with replicas that lack writes of more than 3 s ago.
            assert_throughout(4, lambda: scenario.write(successor) != SUCCESS)
            assert scenario.get_status().reason_code == "awaiting_floor"
        scenario.wait_for_events("enable_writes")
        scenario.wait_for_writes()
