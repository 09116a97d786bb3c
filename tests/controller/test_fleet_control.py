"""Ownership, budgets and placement with real controllers, agents and simulator processes."""

import signal

import pytest

from ackctl.api import types as api
from ackctl.api.client import ApiError
from ackctl.config.limits import FleetLimits
from ackctl.lab.verdict import find_logged_exceptions
from ackctl.lab.waiting import wait_until


def create_fleet_file(cluster_count, extra=""):
    clusters = "".join(f"[clusters.c{index}]\n" for index in range(cluster_count))
    return f'{extra}\n[defaults]\nengine = "sim"\nreplicas = 1\nack_count = 1\nack_floor = 1\n{clusters}'


@pytest.mark.parametrize("store", ["sqlite", pytest.param("etcd", marks=pytest.mark.etcd)])
def test_resizes_finish_within_the_budget_when_a_controller_dies(start_fleet, store):
    fleet_file = create_fleet_file(8, "[limits]\nclones_per_fleet = 2")
    fleet = start_fleet(fleet_file, controller_count=3, host_count=5, store=store)
    fleet.client.call(api.RESIZE, api.ResizeRequest(clusters=("*",), replicas=3, ack_count=2))
    fleet.find_process(fleet.get_status("c0").controller).kill()
    clone_counts, queue_positions = set(), set()

    def is_finished():
        clone_counts.add(fleet.client.call(api.FLEET, api.Request()).clone_count)
        statuses = fleet.get_statuses()
        queue_positions.update(status.queue_position for status in statuses)
        return all(status.state == "ready" for status in statuses)

    wait_until(is_finished, "every resize to finish", 180)
    assert max(clone_counts) == 2
    assert len(queue_positions - {None}) > 1
    for status in fleet.get_statuses():
        assert status.ack_count == 2
        assert len({instance.host for instance in status.instances}) == 4
        assert {instance.zone for instance in status.instances} == {"a", "b", "c"}
    assert sum(host.used_slots for host in fleet.client.call(api.FLEET, api.Request()).hosts) == 8 * 4
    assert find_logged_exceptions(fleet) == []


def test_resumed_controller_mistakes_nothing_for_a_failure(start_fleet):
    fleet = start_fleet(create_fleet_file(3), controller_count=2, host_count=4)
    owner = fleet.get_status("c0").controller
    process = fleet.find_process(owner)
    process.send_signal(signal.SIGSTOP)
    assert fleet.get_status("c0").controller != owner
    fleet.run_command("resize", "c0", "--replicas", "2", "--wait")
    cursor = fleet.client.call(api.EVENTS, api.EventsRequest()).cursor
    process.send_signal(signal.SIGCONT)
    fleet.wait_for_status("c0", lambda status: status.controller == owner and status.state == "ready")
    assert fleet.client.call(api.EVENTS, api.EventsRequest(after=cursor)).events == ()
    assert "unreachable" not in fleet.launcher.get_log_path(fleet.layout.get_node(owner)).read_text()


def test_cluster_is_not_ready_while_a_host_is_silent_and_others_resize(start_fleet):
    fleet = start_fleet(create_fleet_file(2), host_count=6)
    hosts = {name: {instance.host for instance in fleet.get_status(name).instances} for name in ("c0", "c1")}
    agent = fleet.find_process(min(hosts["c0"] - hosts["c1"]))
    agent.send_signal(signal.SIGSTOP)
    fleet.wait_for_status("c0", lambda status: status.state == "degraded")
    fleet.run_command("resize", "c1", "--replicas", "3", "--wait")
    agent.send_signal(signal.SIGCONT)
    fleet.wait_until_ready()


def test_drain_empties_a_host_and_cordon_blocks_growth_until_uncordon(start_fleet):
    fleet = start_fleet(create_fleet_file(3), host_count=3)
    status = fleet.get_status("c0")
    host = next(instance.host for instance in status.instances if instance.role == "primary")
    fleet.run_command("drain", host, "--wait")
    fleet.wait_until_ready()
    assert host not in {instance.host for status in fleet.get_statuses() for instance in status.instances}
    fleet.run_command("resize", "c0", "--replicas", "2")
    fleet.wait_for_status("c0", lambda status: status.reason_code == "no_capacity")
    fleet.run_command("uncordon", host)
    fleet.wait_until_ready()


def test_lost_host_is_retired_only_after_its_drain(start_fleet):
    fleet = start_fleet(create_fleet_file(1), host_count=3)
    replica = next(instance for instance in fleet.get_status("c0").instances if instance.role == "replica")
    request = api.HostsRequest(hosts=(replica.host,))
    with pytest.raises(ApiError, match="is in use"):
        fleet.client.call(api.RETIRE, request)
    fleet.kill_nodes([fleet.layout.get_node(replica.host)])
    fleet.client.call(api.DRAIN, request)
    fleet.wait_for_status("c0", lambda status: replica.name not in {item.name for item in status.instances})
    fleet.client.call(api.RETIRE, request)
    fleet.wait_until_ready()
    assert replica.host not in {host.name for host in fleet.client.call(api.FLEET, api.Request()).hosts}
    assert find_logged_exceptions(fleet) == []


def test_lost_zone_causes_no_rebuild_before_the_grace_period(start_fleet):
    fleet_file = """
    [limits]
    mass_failure_hosts = 2
    [clusters.pay]
    engine = "sim"
    replicas = 2
    ack_count = 1
    ack_floor = 1
    replace_after = "2s"
    """
    fleet = start_fleet(fleet_file, host_count=6)
    replica = next(instance for instance in fleet.get_status("pay").instances if instance.role == "replica")
    fleet.kill_nodes([node for node in fleet.layout.get_nodes("agent") if node.zone == replica.zone])
    # This reason appears after the failure grace period, which is longer than replace_after.
    status = fleet.wait_for_status("pay", lambda status: status.reason_code == "instance_unhealthy")
    assert [instance.replacement_cause for instance in status.instances] == [None] * 3
    fleet.client.call(api.APPLY, api.ApplyRequest(limits=FleetLimits(mass_failure_grace=0)))
    fleet.wait_until_ready()
    assert replica.zone not in {instance.zone for instance in fleet.get_status("pay").instances}
