from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.api.types import DrainRequest
from ackctl.config.limits import FleetLimits
from ackctl.controller.agents.client import FleetInventory
from ackctl.controller.capacity.claims import FLEET_CLONE_POOL, HOST_CLONE_POOL, count_required_claims
from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.http.commands.common import CommandContext
from ackctl.controller.http.commands.hosts import handle_drain
from ackctl.controller.state.cache import StoreCache
from ackctl.protocol.defects import Defect, DefectKind
from ackctl.protocol.record import RequestedReplacement
from ackctl.protocol.record_updates import configure_instance, update_instance
from ackctl.protocol.safety.invariant import Member
from tests.support.controller_records import SPEC, create_placed_record, create_resources, start_clone
from tests.support.planned_cluster import PlannedCluster, get_kinds


def get_position(resources, record):
    donor, *_, recipient = record.instances.values()
    return resources.get_clone_queue_position(record, recipient, donor)


def enqueue_clone(resources, record, now):
    donor, *_, recipient = record.instances.values()
    resources.set_queued_clones(record.name, (resources.create_queue_entry(record, recipient, donor, now),))


def fail_hosts(resources, times):
    for host, time in times.items():
        resources.mark_host_unreachable(host, time)


def get_holds(resources, hosts, replace_after=0):
    return [resources.get_rebuild_hold(host, replace_after) for host in hosts.split()]


def test_placement_prefers_the_emptiest_zone_and_then_the_emptiest_host():
    resources = create_resources("a1 a2 b1 b2 c1 c2")
    resources.put_record(create_placed_record("other", "c1"))
    assert resources.choose_host(create_placed_record("pay", "a1 b1"), None).host == "c2"


def test_replacement_stays_in_the_zone_of_the_replaced_instance():
    resources = create_resources("a1 a2 b1 b2 c1 c2")
    record = create_placed_record("pay", "a1 b1 c1")
    record = update_instance(record, "pay-2", request=RequestedReplacement())
    assert resources.choose_host(record, None).host == "b2"


def test_cross_zone_acks_place_ack_count_replicas_outside_the_primary_zone():
    resources = create_resources("a1 a2 b1 b2 b3")
    spec = replace(SPEC, replicas=3, ack_count=3, cross_zone_acks=True)
    record = replace(create_placed_record("pay", "a1 b1 b2"), spec=spec, primary=Member("pay-1", "run"))
    assert resources.choose_host(record, None).host == "b3"


@pytest.mark.parametrize("requested_host", [None, "a1", "a2", "a3", "a4", "unregistered"])
def test_placement_skips_occupied_full_cordoned_and_unreachable_hosts(requested_host):
    resources = create_resources("a1 a2 a3 a4", slots=1)
    resources.put_record(create_placed_record("other", "a2"))
    resources.hosts["a3"] = replace(resources.hosts["a3"], is_cordoned=True)
    resources.unreachable_since["a4"] = 0.0
    assert resources.choose_host(create_placed_record("pay", "a1"), requested_host) is None


def test_rebuild_can_use_the_slot_of_a_defective_instance():
    resources = create_resources("a1 a2", slots=1)
    record = create_placed_record("pay", "a1 a2")
    resources.put_record(record)
    record = update_instance(record, "pay-2", defect=Defect(DefectKind.WIPED))
    assert resources.choose_host(record, None).host == "a2"


@pytest.mark.parametrize(
    ("limits", "hosts", "is_admitted"),
    [
        ({"clones_per_host": 1}, "a1 c1", False),
        ({"clones_per_host": 1}, "c1 b1", False),
        ({"clones_per_host": 1}, "a2 b2", True),
        ({"clones_per_zone": 1}, "c1 b2", False),
        ({"clones_per_zone": 1}, "c1 c2", True),
        ({"clones_per_fleet": 1}, "c1 c2", False),
    ],
)
def test_each_budget_limits_clones_until_the_running_one_ends(limits, hosts, is_admitted):
    resources = create_resources("a1 a2 b1 b2 c1 c2", **limits)
    running = start_clone(create_placed_record("other", "a1 b1"))
    resources.put_record(running)
    record = create_placed_record("pay", hosts)
    assert get_position(resources, record) == (0 if is_admitted else 1)
    resources.put_record(configure_instance(running, "other-2", provisioning=None))
    assert get_position(resources, record) == 0


def test_clone_that_is_planned_but_not_stored_counts():
    resources = create_resources("a1 a2 a3", clones_per_fleet=1)
    record = start_clone(create_placed_record("pay", "a1 a2 a3"))
    assert (
        resources.get_clone_queue_position(record, record.instances["pay-2"], record.instances["pay-1"]) == 1
    )


def test_repair_precedes_older_planned_clones():
    resources = create_resources("a1 a2 a3 a4", clones_per_fleet=1)
    first, second = create_placed_record("first", "a1 a2"), create_placed_record("second", "a1 a2")
    repair = create_placed_record("repair", "a3 a4", is_repair=True)
    for now, record in enumerate((first, second, repair)):
        enqueue_clone(resources, record, now)
    assert [get_position(resources, record) for record in (repair, first, second)] == [0, 2, 3]
    assert list(resources.find_admissible_clusters(lambda _: True)) == ["repair"]


def test_repair_that_waits_for_its_host_leaves_the_fleet_budget_to_others():
    resources = create_resources("a1 a2 a3 a4 a5", clones_per_host=1, clones_per_fleet=2)
    resources.put_record(start_clone(create_placed_record("running", "a1 a2")))
    enqueue_clone(resources, create_placed_record("repair", "a2 a3", is_repair=True), 0)
    assert get_position(resources, create_placed_record("pay", "a4 a5")) == 0
    assert get_position(resources, create_placed_record("pay", "a4 a3")) == 2


def test_only_hosts_that_fail_together_hold_rebuilds():
    resources = create_resources("a1 a2 a3 b1", mass_failure_hosts=3, mass_failure_grace=500)
    fail_hosts(resources, {"b1": 0.0, "a1": 1000.0, "a2": 1001.0})
    assert get_holds(resources, "a1") == [0]
    fail_hosts(resources, {"a3": 1002.0})
    assert get_holds(resources, "a1 a2 b1") == [1500.0, 1501.0, 0]
    resources.hosts["a2"] = replace(resources.hosts["a2"], is_draining=True)
    assert get_holds(resources, "a1 a2") == [1500.0, 0]


def test_host_that_was_draining_before_its_failure_makes_no_mass_failure():
    resources = create_resources("a1 a2 a3", mass_failure_hosts=3)
    resources.hosts["a2"] = replace(resources.hosts["a2"], is_draining=True)
    fail_hosts(resources, dict.fromkeys(resources.hosts, 1000.0))
    assert get_holds(resources, "a1 a2") == [0, 0]


def test_hosts_that_return_from_a_mass_failure_get_time_to_attach():
    resources = create_resources("a1 a2 a3 b1 b2 b3", mass_failure_hosts=3, mass_failure_grace=500)
    fail_hosts(resources, {"a1": 1000.0, "a2": 1000.0, "a3": 1000.0})
    resources.mark_host_reachable("a1", 1100.0)
    assert get_holds(resources, "a1 a2 a3 b1") == [1220.0, 1500.0, 1500.0, 0]


def test_controller_that_was_isolated_holds_rebuilds_in_its_own_zone():
    resources = create_resources("a1 a2 b1 b2 c1 c2")
    fail_hosts(resources, dict.fromkeys(("a1", "a2", "b1", "b2"), 1000.0))
    resources.mark_host_reachable("a1", 1100.0)
    assert get_holds(resources, "c1 c2") == [1220.0, 1220.0]


@pytest.mark.parametrize(("replace_after", "expected_delay"), [(30, 30), (600, 120)])
def test_new_controller_observes_an_unhealthy_replica_before_it_replaces_it(replace_after, expected_delay):
    cluster = PlannedCluster(replace_after=replace_after)
    cluster.unreachable.add("db-3")
    cluster.run_for(replace_after - 1, interval=1)
    hosts, cluster.resources = cluster.resources.hosts, FleetResources(started_at=cluster.now)
    cluster.resources.hosts = hosts
    assert "schedule_replacement" not in get_kinds(cluster.run_for(expected_delay - 1, interval=1))
    assert "schedule_replacement" in get_kinds(cluster.run_for(3, interval=1))


@pytest.mark.parametrize(
    ("limits", "expected_count"),
    [({}, 6), ({"clones_per_host": 1}, 2), ({"clones_per_fleet": 4}, 4)],
)
def test_each_hop_of_a_chain_counts_against_the_budgets(limits, expected_count):
    cluster = PlannedCluster()
    resources = cluster.resources
    resources.limits = FleetLimits(**limits)
    cluster.declare(replicas=8)
    cluster.run_for(0.1)
    counts = count_required_claims(cluster.record)
    assert counts[FLEET_CLONE_POOL] == expected_count
    assert (
        sum(count for pool, count in counts.items() if pool.startswith(HOST_CLONE_POOL)) == 2 * expected_count
    )
    assert all(count <= resources.get_limit(pool) for pool, count in counts.items())


async def test_hold_survives_a_drain_and_a_restart_of_the_controller():
    resources = create_resources("a1 a2 a3", mass_failure_hosts=3)
    fail_hosts(resources, dict.fromkeys(resources.hosts, 1000.0))
    cache = StoreCache(None)
    cache.hosts.values = resources.hosts
    agents = mock.Mock(read_inventory=mock.AsyncMock(return_value=FleetInventory(resources.hosts, {})))
    (edit,) = await handle_drain(CommandContext(cache, agents), DrainRequest(hosts=("a2",)))
    resources.hosts["a2"], _ = edit.compute_value()
    restarted = FleetResources()
    restarted.hosts = resources.hosts
    fail_hosts(restarted, dict.fromkeys(resources.hosts, 1100.0))
    assert get_holds(restarted, "a1") >= get_holds(resources, "a1")
