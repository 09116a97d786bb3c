"""The time estimates of `plan` and of the status, against the hosts' capacities and a catch-up's progress."""

import pytest
from msgspec.structs import replace

from ackctl.config.spec import ClusterSpec
from ackctl.controller.monitoring.progress import PhaseTracker, estimate_remaining_seconds
from ackctl.controller.preview import preview_changes
from ackctl.protocol import commands
from ackctl.protocol.durations import CACHE_LOAD_RATE, COPY_RATE_PER_CORE, PAGE_RECOVERY_RATE, CloneDurations
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.instance.activity import ActivityState
from ackctl.protocol.observation import CloneTiming
from ackctl.protocol.pacing import HostCapacity
from ackctl.protocol.record_updates import update_instance
from ackctl.protocol.view import ClusterView
from tests.cli.test_preview import CLONE_SECONDS, NOW, SPEC, ModeledFleet
from tests.protocol.test_slow_provisioning import RECIPIENT, create_start_fields, start_clone
from tests.support.planned_cluster import PlannedCluster

UUID = "00000000-0000-0000-0000-000000000001"
COMMIT_RATE = 15_000


@pytest.mark.parametrize(
    ("role", "declared", "learned", "expected_rate"),
    [
        ("recipient", {"disk_bandwidth": 10**8}, {}, 75e6),
        ("recipient", {"disk_bandwidth": 10**8}, {"disk_write_bandwidth": 4e7}, 75e6),
        ("recipient", {"disk_iops": 100}, {}, 75 * 256 * 1024),
        ("recipient", {}, {"disk_write_bandwidth": 4e7}, 30e6),
        ("recipient", {}, {"disk_read_bandwidth": 4e7}, SPEC.max_clone_rate),
        ("donor", {}, {"disk_read_bandwidth": 4e7}, 30e6),
        ("donor", {"link_bandwidth": 10**8}, {}, 85e6),
        ("primary", {"disk_bandwidth": 10**6}, {}, SPEC.max_clone_rate),
    ],
)
def test_copy_is_estimated_at_the_rate_of_its_slowest_host(role, declared, learned, expected_rate):
    fleet = ModeledFleet("pay")
    record, resources = fleet.records["pay"], fleet.resources
    (plan,) = fleet.preview_resize("pay", replicas=3).clusters
    host = {
        "recipient": plan.hosts[0],
        "donor": record.instances[plan.donors[0]].placement.host,
        "primary": record.primary_instance.placement.host,
    }[role]
    resources.hosts[host] = replace(
        resources.hosts[host], spec=replace(resources.hosts[host].spec, **declared)
    )
    resources.capacities[host] = HostCapacity(**learned)
    expected = pytest.approx(CLONE_SECONDS * SPEC.max_clone_rate / expected_rate, rel=0.01)
    assert fleet.preview_resize("pay", replicas=3).estimated_seconds == expected

    fleet.advance_cluster(commands.declare_spec(record, replace(SPEC, replicas=3)), [NOW])
    view = ClusterView(fleet.records["pay"], fleet.observations["pay"], NOW)
    assert estimate_remaining_seconds(view, (), resources) == expected


@pytest.mark.parametrize(
    ("disk_bandwidths", "copy_rate", "recovery_seconds", "warm_up_seconds"),
    [
        ({}, 0, 12e9 / PAGE_RECOVERY_RATE, 60e9 / CACHE_LOAD_RATE),
        ({"donor": 160 * 10**6}, 0, 12e9 / PAGE_RECOVERY_RATE, 60e9 / CACHE_LOAD_RATE),
        ({"recipient": 160 * 10**6}, 0, 2 * 12e9 / 120e6, 60e9 / 120e6),
        ({}, SPEC.max_clone_rate, 12e9 / PAGE_RECOVERY_RATE, 0),
    ],
)
def test_estimate_includes_the_recovery_of_dirty_pages_and_a_warm_up_that_no_clone_has_timed(
    disk_bandwidths, copy_rate, recovery_seconds, warm_up_seconds
):
    fleet = ModeledFleet("pay")
    (plan,) = fleet.preview_resize("pay", replicas=3).clusters
    hosts = {
        "recipient": plan.hosts[0],
        "donor": fleet.records["pay"].instances[plan.donors[0]].placement.host,
    }
    for role, bandwidth in disk_bandwidths.items():
        fleet.resources.capacities[hosts[role]] = HostCapacity(
            disk_read_bandwidth=bandwidth, disk_write_bandwidth=bandwidth
        )

    def estimate_growth(**sizes):
        timing = CloneTiming(setup_seconds=0, restart_seconds=0, copy_rate=copy_rate)
        fleet.observations["pay"] = {
            name: replace(observation, clone_timing=timing, data_size=10**11, recovery_size=10**9, **sizes)
            for name, observation in fleet.observations["pay"].items()
        }
        return fleet.preview_resize("pay", replicas=3).estimated_seconds

    clean_seconds, dirty_seconds = estimate_growth(), estimate_growth(dirty_size=12 * 10**9)
    assert dirty_seconds - clean_seconds == pytest.approx(recovery_seconds, abs=2)
    assert estimate_growth(cached_size=60 * 10**9) - dirty_seconds == pytest.approx(warm_up_seconds, abs=2)


@pytest.mark.parametrize(
    ("copy_rate", "core_count", "expected_rate"),
    [(0, 1.5, 1.5 * COPY_RATE_PER_CORE), (0, 16, 200e6), (0, None, 200e6), (190e6, 1.5, 190e6)],
)
def test_first_mysql_copy_is_estimated_within_the_spare_cores(copy_rate, core_count, expected_rate):
    fleet = ModeledFleet()
    spec = ClusterSpec(engine="mysql", replicas=2, ack_count=1, ack_floor=1)
    fleet.advance_cluster(commands.create_record("pay", spec, "secret"), range(0, 10**6, 10**4))
    timing = CloneTiming(setup_seconds=0, restart_seconds=0, max_rate=10**9, copy_rate=copy_rate)
    observations = {
        name: replace(observation, data_size=10**12, clone_timing=timing)
        for name, observation in fleet.observations["pay"].items()
    }
    fleet.resources.spare_core_counts = dict.fromkeys(fleet.resources.hosts, core_count)
    record = commands.declare_spec(fleet.records["pay"], replace(spec, replicas=3))
    plan = preview_changes([record], {"pay": observations}, fleet.resources, NOW)
    assert plan.estimated_seconds == pytest.approx(10**12 / expected_rate, rel=0.01)


def test_catch_up_overlaps_the_estimated_warm_up():
    observation = replace(
        ModeledFleet("pay").observations["pay"]["pay-2"],
        clone_timing=CloneTiming(setup_seconds=0, restart_seconds=100),
        data_size=10**11,
        cached_size=300 * CACHE_LOAD_RATE,
    )
    durations = CloneDurations(SPEC, [observation], COMMIT_RATE)
    assert (durations.catch_up_seconds, durations.warm_up_seconds) == pytest.approx((100, 200))


def list_catch_up_estimates(apply_rates):
    """The catch-up begins 60 s behind the primary, and has one of `apply_rates` in each second."""
    cluster, tracker, applied_count = PlannedCluster(), PhaseTracker(), 1
    record = update_instance(cluster.record, "db-3", is_caught_up=False)
    for second, apply_rate in enumerate(apply_rates):
        observations, commit_count = cluster.get_observations(), (60 + second) * COMMIT_RATE
        if applied_count >= commit_count:
            return
        for name, count, rate in (("db-1", commit_count, COMMIT_RATE), ("db-3", applied_count, apply_rate)):
            observations[name] = replace(
                observations[name],
                applied_set=GtidSet.from_intervals([(UUID, 1, count)]),
                apply_rate=rate,
                lag_seconds=(commit_count - count) / COMMIT_RATE,
            )
        tracker.add_view(view := ClusterView(record, observations, cluster.now + second))
        yield estimate_remaining_seconds(view, (), cluster.resources, tracker.starts)
        applied_count += apply_rate


def test_estimate_of_an_uneven_catch_up_is_steady():
    estimates = list(list_catch_up_estimates([COMMIT_RATE + 10, 4 * COMMIT_RATE] * 100))
    totals = [second + estimate for second, estimate in enumerate(estimates)]
    assert totals[len(totals) // 4 :] == pytest.approx(
        [len(totals)] * len(totals[len(totals) // 4 :]), rel=0.2
    )


def test_catch_up_that_falls_behind_has_no_estimate():
    assert list(list_catch_up_estimates([COMMIT_RATE // 2] * 70))[-1] is None


def test_estimate_counts_down_in_the_first_recovery_and_stays_positive_when_that_is_overdue():
    cluster, _ = start_clone()
    timing = CloneTiming(setup_seconds=0, restart_seconds=100)
    cluster.overrides = {
        RECIPIENT: create_start_fields(ActivityState.PROGRESSING),
        "db-2": {"clone_timing": timing},
    }
    tracker, estimates = PhaseTracker(), []
    for elapsed_seconds in (0, 60, 200):
        tracker.add_view(
            view := ClusterView(cluster.record, cluster.get_observations(), cluster.now + elapsed_seconds)
        )
        estimates.append(estimate_remaining_seconds(view, (), cluster.resources, tracker.starts))
    assert estimates == pytest.approx([100, 40, 40])
