"""`ackctl throttle` on a running growth."""

import json

from ackctl.relay.source import SUSPENDED_RATE
from tests.support.scenario import CLUSTER


def get_clone(status):
    return next((item.clone for item in status.instances if item.clone and item.clone.donor), None)


def wait_for_clone(scenario, predicate):
    status = scenario.wait_for_status(lambda status: (clone := get_clone(status)) and predicate(clone))
    return get_clone(status)


def is_suspended(clone):
    return clone.limited_by is not None and clone.limited_by.kind == "suspension"


def test_suspended_clone_outlasts_its_stall_timeout_and_a_controller(start_scenario):
    with start_scenario(replicas=1, host_count=3) as scenario:
        fleet = scenario.fleet
        scenario.declare_slow_clones(600, replicas=2, clone_stall_timeout="10s")
        wait_for_clone(scenario, lambda clone: clone.link_bytes)

        assert "suspended until" in fleet.run_command("throttle", CLUSTER, "--suspend", "--wait").stdout
        wait_for_clone(scenario, is_suspended)
        fleet.kill_nodes([fleet.layout.nodes["controller-1"]])
        fleet.start_process("controller-1")
        scenario.wait_for_status(lambda status: status.reason_code == "clone_suspended")
        wait_for_clone(scenario, is_suspended)
        text = fleet.run_command("status", CLUSTER).stdout
        assert "throttle: suspended until" in text and "limited by the suspension" in text
        (status,) = json.loads(fleet.run_command("status", CLUSTER, "--json").stdout)["clusters"]
        assert status["throttle"]["mode"] == "suspended"
        assert status["instances"][-1]["clone"]["limited_by"]["kind"] == "suspension"

        scenario.declare(max_clone_rate="200MB/s")
        wait_for_clone(scenario, lambda clone: clone.rate_limit == SUSPENDED_RATE)
        scenario.declare_slow_clones(600)
        wait_for_clone(scenario, lambda clone: clone.rate_limit < SUSPENDED_RATE)

        fleet.run_command("throttle", CLUSTER, "--suspend", "--for", "25s")
        scenario.wait_for_events("expire_throttle")
        wait_for_clone(scenario, lambda clone: not is_suspended(clone))
        # At the declared cap, the copy would outlast this wait.
        fleet.run_command("throttle", CLUSTER, "--rate", "100MB/s", "--wait")
        scenario.wait_until_ready()
        assert not scenario.get_events("fail_clone")

        assert "default pacing" in fleet.run_command("throttle", CLUSTER, "--reset", "--wait").stdout
        modes = [event.details["mode"] for event in scenario.get_events("throttle")]
        assert modes == ["suspended", "suspended", "rate", "reset"]
