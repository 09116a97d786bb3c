"""Disk space, zones and clone queues in placement, at full size."""

from collections import Counter

import pytest
from msgspec.structs import replace

from ackctl.config.fleet_file import parse_fleet_file
from ackctl.config.spec import MysqlSettings
from ackctl.config.validation import ValidationError
from ackctl.controller.capacity.claims import HOST_CLONE_POOL
from ackctl.controller.capacity.donors import omit_backlogged_hosts
from ackctl.controller.preview import preview_changes
from ackctl.controller.state.schema import CLAIM_PREFIX
from ackctl.protocol.disk import FileSystem, HostDisk, InstanceDisk
from ackctl.protocol.durations import DEFAULT_CHANGED_SHARE
from ackctl.protocol.reasons import Blocked
from ackctl.protocol.record_updates import update_instance
from tests.support.controller_records import (
    create_placed_record,
    create_resources,
    get_placement,
    start_clone,
)
from tests.support.fleet_files import format_fleet_file
from tests.support.planned_cluster import PlannedCluster, get_kinds

GB = 10**9


def set_disk(resources, host, free_size, *names, deleting_size=0, **usage):
    """A disk of 8,000 GB. A clone of an instance needs 2,120 GB at the recipient and 60 GB at the donor."""
    values = {"total_size": 2000 * GB, "data_size": 2000 * GB, "log_write_rate": 6 * 10**6} | usage
    instances = {name: InstanceDisk(cluster=name.rpartition("-")[0], **values) for name in names}
    file_system = FileSystem(8000 * GB, free_size * GB, (8000 - free_size) * GB)
    resources.space.set_disk(host, HostDisk(file_system, deleting_size * GB, instances))


def create_fleet(free_size):
    resources = create_resources("a1 b1", slots=100)
    for cluster in ("pay", "other"):
        resources.put_record(create_placed_record(cluster, "a1"))
    set_disk(resources, "a1", 3000, "pay-1", "other-1")
    set_disk(resources, "b1", free_size)
    return resources


def can_grow(resources):
    return resources.choose_host(create_placed_record("pay", "a1"), None) is not None


def preview_clusters(*clusters):
    observations = {cluster.record.name: cluster.get_observations() for cluster in clusters}
    resources = clusters[0].resources.copy_resources()
    return preview_changes([cluster.record for cluster in clusters], observations, resources, clusters[0].now)


def list_zones(cluster):
    return [instance.placement.zone for instance in cluster.record.instances.values()]


@pytest.mark.parametrize(("free_size", "expected"), [(2920, True), (2919, False)])
def test_host_needs_room_for_data_redo_backlog_and_its_reserve(free_size, expected):
    assert can_grow(create_fleet(free_size)) == expected


@pytest.mark.parametrize(("free_size", "expected"), [(5040, True), (5039, False)])
def test_clone_of_another_cluster_reserves_what_it_has_yet_to_copy(free_size, expected):
    resources = create_fleet(free_size)
    resources.put_record(start_clone(create_placed_record("other", "a1 b1")))
    assert can_grow(resources) == expected
    set_disk(resources, "b1", free_size - 1500, "other-2", total_size=1500 * GB, data_size=0)
    assert can_grow(resources) == expected


@pytest.mark.parametrize(
    ("directory", "free_size", "has_recipient", "expected"),
    [
        ("/logs", 170, False, True),
        ("/logs", 169, False, False),
        ("/logs", 290, True, True),
        ("/logs", 289, True, False),
        ("/other", 1, False, True),
    ],
)
def test_log_volume_needs_room_for_the_redo_and_backlog_of_each_clone(
    directory, free_size, has_recipient, expected
):
    resources, record = create_fleet(8000), create_placed_record("pay", "a1")
    set_disk(
        resources,
        "b1",
        8000,
        "third-1",
        log_volumes={directory: FileSystem(500 * GB, free_size * GB, 300 * GB)},
    )
    if has_recipient:
        resources.put_record(start_clone(create_placed_record("other", "a1 b1")))
    spec = replace(record.spec, mysql=MysqlSettings(options={"log_bin": "/logs/binlog"}))
    assert (resources.choose_host(replace(record, spec=spec), None) is not None) == expected


@pytest.mark.parametrize(("free_size", "expected"), [(50, False), (49, True)])
def test_pressure_on_a_log_volume_evicts_its_stopped_copies(free_size, expected):
    resources, record = create_resources("a1"), create_placed_record("pay", "a1")
    log_volumes = {"/logs": FileSystem(500 * GB, free_size * GB, 400 * GB)}
    set_disk(resources, "a1", 6000, "pay-1", is_stopped=True, log_volumes=log_volumes)
    assert resources.should_evict(record.instances["pay-1"]) == expected


def test_placement_in_a_transaction_in_flight_reserves_space():
    resources = create_fleet(4000)
    resources.ledger.set_claims("other/1", resources.choose_claims(create_placed_record("other", "a1 b1")))
    assert not can_grow(resources)
    resources.ledger.set_claims("other/1", frozenset())
    assert can_grow(resources)


def test_two_controllers_that_use_the_last_space_of_a_host_claim_the_same_key():
    first, second = (
        create_fleet(4000).choose_claims(create_placed_record(name, "a1 b1")) for name in ("pay", "other")
    )
    assert "claims/slots/b1/0" in first & second


@pytest.mark.parametrize(
    ("free_size", "is_urgent", "expected"),
    [(260, False, None), (259, False, "the donor's disk space on a1"), (259, True, None)],
)
def test_donor_needs_room_for_the_redo_archive_unless_writes_are_stopped(free_size, is_urgent, expected):
    resources, record = create_fleet(8000), create_placed_record("pay", "a1 b1")
    set_disk(resources, "a1", free_size, "pay-1")
    donor, recipient = record.instances.values()
    assert bool(resources.get_clone_queue_position(record, recipient, donor, is_urgent)) == bool(expected)
    entry = resources.create_queue_entry(record, recipient, donor, 0.0, is_urgent)
    assert resources.find_exhausted_budget(entry) == expected


@pytest.mark.parametrize(
    ("free_size", "deleting_size", "expected_count"), [(800, 0, 0), (799, 0, 1), (399, 0, 2), (399, 2000, 0)]
)
def test_pressure_evicts_only_the_stopped_copies_that_it_requires(free_size, deleting_size, expected_count):
    resources, record = create_resources("a1"), create_placed_record("pay", "a1 a1")
    set_disk(resources, "a1", free_size, *record.instances, deleting_size=deleting_size, is_stopped=True)
    assert sum(map(resources.should_evict, record.instances.values())) == expected_count


def shrink_to_unusable_copy(cluster, replicas=1):
    cluster.declare(replicas=replicas, removal_retention=3600)
    cluster.run_for(5)
    (stopped,) = (instance for instance in cluster.record.instances.values() if instance.is_removed)
    cluster.record = update_instance(cluster.record, stopped.name, retained_set=None)
    primary_host = cluster.record.primary_instance.placement.host
    set_disk(cluster.resources, primary_host, 6000, "db-1", log_write_rate=0)
    return stopped


def test_growth_that_lacks_the_space_of_another_clusters_copy_finishes_after_the_deletion():
    cluster = PlannedCluster("a1 b1 c1")
    host = shrink_to_unusable_copy(cluster).placement.host
    set_disk(cluster.resources, host, 2000, "other-1", is_stopped=True)
    cluster.declare(replicas=2)
    assert "add_instance" not in get_kinds(cluster.run_for(5))
    assert cluster.outcome.reason.code == "no_disk_space" and not isinstance(cluster.outcome, Blocked)
    set_disk(cluster.resources, host, 4000)
    assert "complete_resize" in get_kinds(cluster.run_for(10))


@pytest.mark.parametrize(("free_size", "is_deleted"), [(2000, True), (4000, False)])
def test_basis_is_deleted_early_only_if_its_host_cannot_hold_two_copies(free_size, is_deleted):
    cluster = PlannedCluster("a1 b1 c1")
    basis = shrink_to_unusable_copy(cluster)
    set_disk(cluster.resources, basis.placement.host, free_size, basis.name, is_stopped=True)
    assert not cluster.run_for(5)
    cluster.declare(replicas=2)
    kinds = get_kinds(cluster.run_for(10))
    assert "complete_resize" in kinds and ("delete_instance" in kinds) == is_deleted


@pytest.mark.parametrize("donor", ["db-2", "db-3"])
def test_regrowth_takes_the_host_of_a_basis_and_the_donor_of_its_lineage(donor):
    cluster = PlannedCluster(replicas=3)
    basis = shrink_to_unusable_copy(cluster, replicas=2)
    cluster.record = update_instance(cluster.record, basis.name, cloned_from=donor, is_timing_recorded=True)
    cluster.resources.put_record(create_placed_record("other", basis.placement.host))
    cluster.declare(replicas=3)

    (plan,) = preview_clusters(cluster).clusters
    assert (plan.hosts, plan.donors) == ((basis.placement.host,), (donor,))
    assert plan.link_size == cluster.record.spec.sim.data_size * DEFAULT_CHANGED_SHARE


def test_plan_adds_up_the_space_of_all_its_clusters():
    resources = create_resources("a1 b1")
    clusters = [PlannedCluster(name=name, resources=resources, replicas=1) for name in ("one", "two")]
    resources.hosts |= create_resources("c1").hosts
    for host in ("a1", "b1"):
        set_disk(resources, host, 4000, "one-1", "one-2", "two-1", "two-2", log_write_rate=0)
    set_disk(resources, "c1", 4000)
    for cluster in clusters:
        cluster.declare(replicas=2)
    plan = preview_clusters(*clusters)
    first, second = plan.clusters
    assert (first.hosts, first.disk_size, plan.available_sizes) == (("c1",), 2000 * GB, {"c1": 1200 * GB})
    assert "needs 2TB of disk space; the best host, c1, has 1.2TB" in second.blocked_reason
    assert resources.space.get_reserved_size("c1") == 0


@pytest.mark.parametrize("name", ["db", "pay", "orders", "users"])
@pytest.mark.parametrize(("replicas", "ack_count"), [(3, 1), (6, 1), (5, 2)])
def test_grown_cluster_fails_over_after_the_loss_of_the_primary_zone(name, replicas, ack_count):
    cluster = PlannedCluster(name=name)
    cluster.declare(replicas=replicas, ack_count=ack_count)
    assert "complete_resize" in get_kinds(cluster.run_for(10))
    zone = list_zones(cluster)[0]
    cluster.unreachable = {
        name for name, item in cluster.record.instances.items() if item.placement.zone == zone
    }
    assert "promote" in get_kinds(cluster.run_for(20, interval=0.1))


def grow_in_the_primary_zone():
    cluster = PlannedCluster()
    cluster.declare(replicas=3, zones=(list_zones(cluster)[0],))
    assert not any("zone" in warning for warning in preview_clusters(cluster).clusters[0].warnings)
    assert "complete_resize" in get_kinds(cluster.run_for(10))
    assert cluster.record.durability.instance_names == {"db-2", "db-3"}
    return cluster


def test_cluster_that_grew_in_the_primary_zone_fails_over_after_its_loss():
    cluster = grow_in_the_primary_zone()
    cluster.unreachable = {"db-1", "db-4"}
    assert "promote" in get_kinds(cluster.run_for(20, interval=0.1))


def test_replica_in_the_primary_zone_acks_once_the_cluster_has_no_other_spare():
    cluster = grow_in_the_primary_zone()
    cluster.declare(ack_count=2)
    assert "complete_resize" in get_kinds(cluster.run_for(10))
    assert cluster.record.durability.instance_names == {"db-2", "db-3", "db-4"}


def test_plan_warns_if_the_only_spare_acker_is_in_the_primary_zone():
    cluster = PlannedCluster(replicas=1)
    cluster.declare(replicas=2, zones=(list_zones(cluster)[0],))
    (plan,) = preview_clusters(cluster).clusters
    assert any("loss of a zone would stop writes" in warning for warning in plan.warnings)
    assert plan.survives_zone_loss is False


def test_instances_are_placed_only_in_the_named_zones():
    cluster = PlannedCluster(zones=("b", "c"))
    cluster.declare(replicas=6)
    cluster.run_for(10)
    assert sorted(list_zones(cluster)) == list("bbbccc") and cluster.outcome.reason.code == "no_capacity"


@pytest.mark.parametrize(
    "settings", [{"zones": []}, {"zones": "a"}, {"zones": ["a b"]}, {"max_log_size": "0B"}]
)
def test_invalid_zones_and_log_sizes_are_rejected(settings):
    with pytest.raises(ValidationError, match=next(iter(settings))):
        parse_fleet_file(format_fleet_file(**settings).encode())


def test_growth_of_many_clusters_uses_the_budgets_of_every_safe_zone():
    resources = create_resources(" ".join(zone + number for zone in "abc" for number in "123456"), slots=50)
    clusters = [
        PlannedCluster(name=f"db{index}", resources=resources, replicas=1, zones=("a",))
        for index in range(12)
    ]
    for cluster in clusters:
        for replicas, zones in ((3, "b"), (4, "c")):
            cluster.declare(replicas=replicas, ack_count=2, zones=tuple(zones))
            assert "complete_resize" in get_kinds(cluster.run_for(10, interval=0.1))
        cluster.declare(replicas=5, zones=tuple("abc"))
    resources.limits = replace(resources.limits, clones_per_zone=2)
    plan = preview_clusters(*clusters)
    assert Counter(host[0] for item in plan.clusters for host in item.hosts) == {"b": 6, "c": 6}
    assert plan.binding_budget.startswith("clones_per_zone=2 in zone ")


def test_growth_with_a_higher_ack_count_uses_the_primary_zone_and_always_survives_its_loss():
    cluster = PlannedCluster(" ".join(zone + number for zone in "abc" for number in "1234"), replicas=4)
    cluster.declare(replicas=6, ack_count=2)
    for _ in range(300):
        cluster.run_for(0.02)
        assert cluster.list_critical_zones() == []
    assert sorted(Counter(list_zones(cluster)).values()) == [2, 2, 3]
    assert (cluster.record.ack_count, len(cluster.record.durability.active_members)) == (2, 6)


def queue_recipients(resources, host, count):
    for index in range(count):
        resources.put_record(create_placed_record(f"other{index}", host))


@pytest.mark.parametrize(("recipient_count", "expected_zone"), [(3, "c"), (4, "a")])
def test_growth_avoids_a_small_zone_whose_host_budgets_are_full(recipient_count, expected_zone):
    resources = create_resources("a1 a2 a3 a4 c1 c2", slots=50)
    queue_recipients(resources, "c2", recipient_count)
    record = replace(create_placed_record("pay", "a1 a2 c1"), completed_generation=1)
    assert resources.choose_host(record, None).zone == expected_zone


@pytest.mark.parametrize("backlogged_donor", ["db-2", "db-3"])
def test_planned_clone_takes_no_donor_from_a_host_on_which_many_recipients_wait(backlogged_donor):
    cluster = PlannedCluster()
    queue_recipients(cluster.resources, cluster.record.instances[backlogged_donor].placement.host, 4)
    cluster.declare(replicas=3)
    donors = [step.order.donor.instance for step in cluster.run_for(10) if step.kind == "start_clone"]
    assert donors == list({"db-2", "db-3"} - {backlogged_donor})


@pytest.mark.parametrize(("other_count", "expected_hosts"), [(0, "c1"), (8, "b1 c1")])
def test_host_with_recipients_donates_unless_they_outlast_those_of_the_fleet(other_count, expected_hosts):
    recipient_counts = Counter({"b1": 10, "a1": other_count, "a2": other_count})
    donors = omit_backlogged_hosts([get_placement("b1"), get_placement("c1")], recipient_counts, 4, 2)
    assert [donor.host for donor in donors] == expected_hosts.split()


@pytest.mark.parametrize("free_donor", ["db-2", "db-3"])
def test_queued_clone_is_woken_for_the_budget_of_any_donor(free_donor):
    cluster = PlannedCluster()
    resources = cluster.resources
    for donor in ("db-2", "db-3"):
        pool = CLAIM_PREFIX + HOST_CLONE_POOL + cluster.record.instances[donor].placement.host
        resources.ledger.set_claims(f"beside-{donor}", frozenset({f"{pool}/0", f"{pool}/1"}))
    cluster.declare(replicas=3)
    assert get_kinds(cluster.run_for(1)) == "add_instance"
    assert list(resources.find_admissible_clusters(lambda _: True)) == []

    resources.ledger.set_claims(f"beside-{free_donor}", frozenset())

    assert list(resources.find_admissible_clusters(lambda _: True)) == ["db"]
    assert cluster.run_for(0.01)[0].order.donor.instance == free_donor


def test_placements_in_flight_spread_over_hosts_of_unequal_load():
    resources = create_resources("a1 b1 b2 b3", slots=100)
    for index in range(20):
        resources.ledger.set_claims(
            f"old{index}", resources.choose_claims(create_placed_record("old", "b2 b3"))
        )
    hosts = []
    for index in range(12):
        hosts.append(resources.choose_host(create_placed_record(f"db{index}", "a1"), None).host)
        claims = resources.choose_claims(create_placed_record(f"db{index}", hosts[-1]))
        resources.ledger.set_claims(f"db{index}/transaction", claims)
    assert Counter(hosts) == {"b1": 4, "b2": 4, "b3": 4}
