"""A growth without a fault shows no failure at any moment, however slow its phases are."""

from ackctl.lab import faults

FAILURE_STATES = {"disconnected", "down", "stalled", "unreachable", "unresponsive"}


def is_ready_without_failure(status):
    assert status.reason_code != "instance_unhealthy" and status.state != "degraded", status.reason
    assert not [item for item in status.instances if item.state in FAILURE_STATES]
    return status.state == "ready"


def test_growth_and_regrowth_show_no_unhealthy_instance(start_scenario, engine):
    settings = {"sim": {"data_size": "4MiB", "start_time": "4s"}} if engine == "sim" else {}
    with start_scenario(replicas=1, host_count=4, removal_retention="1h", **settings) as scenario:
        for replicas in (3, 1, 3):
            scenario.resize(replicas=replicas)
            scenario.wait_for_status(is_ready_without_failure)
        assert scenario.get_events("reuse_instance")


def test_new_replica_that_is_slow_to_connect_is_catching_up(start_scenario):
    with start_scenario(replicas=1, host_count=3) as scenario:
        (host,) = scenario.fleet.layout.get_host_specs().keys() - {
            item.host for item in scenario.get_status().instances
        }
        with scenario.inject(faults.Delay(f"host:{host}", peers=scenario.primary, latency=0.4)):
            scenario.resize(replicas=2)
            scenario.wait_for_status(
                lambda status: (
                    is_ready_without_failure(status)
                    or (status.instances[-1].state == "catching_up" and status.reason_code == "catching_up")
                )
            )
        scenario.wait_for_status(is_ready_without_failure)
