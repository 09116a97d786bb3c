"""A zone that fails and returns, with real controllers, agents and simulator processes."""

import functools

from ackctl.lab.verdict import find_logged_exceptions

FLEET_FILE = """
[limits]
mass_failure_hosts = 2
[defaults]
engine = "sim"
replicas = 5
ack_count = 1
ack_floor = 1
replace_after = "2s"
[clusters.c0]
"""


def is_serving_or_removed(host, status):
    states = [instance.state for instance in status.instances if instance.host == host]
    return set(states) <= {"serving", "stopped", "deleted"}


def test_replicas_that_return_after_replace_after_are_not_rebuilt(start_fleet):
    fleet = start_fleet(FLEET_FILE, host_count=9)
    instances = fleet.get_status("c0").instances
    primary_zone = next(instance.zone for instance in instances if instance.role == "primary")
    zone = min({instance.zone for instance in instances} - {primary_zone})
    failed_hosts = [instance.host for instance in instances if instance.zone == zone]
    cursor = fleet.get_events("c0")[-1].sequence
    fleet.kill_nodes([fleet.layout.get_node(host) for host in failed_hosts])
    # This reason appears after the failure grace period, which is longer than replace_after.
    fleet.wait_for_status("c0", lambda status: status.reason_code == "instance_unhealthy")

    # After the first host returns, the second alone is too few for a mass failure.
    for host in failed_hosts:
        fleet.start_process(host)
        fleet.wait_for_status("c0", functools.partial(is_serving_or_removed, host))
    fleet.wait_until_ready()

    kinds = {event.kind for event in fleet.get_events("c0") if event.sequence > cursor}
    assert kinds & {"register_incarnation", "schedule_replacement", "start_clone"} == {"register_incarnation"}
    assert find_logged_exceptions(fleet) == []
