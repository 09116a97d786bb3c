"""The time estimates of `plan` and of the status, against the hosts' capacities and a catch-up's progress."""

import pytest
from msgspec.structs import replace

from ackctl.controller.monitoring.progress import PhaseTracker, estimate_remaining_seconds
from ackctl.protocol import commands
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
