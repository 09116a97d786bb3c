"""An operator's throttle, with the real planner and clone queue on a simulated clock."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.controller.preview import preview_changes
from ackctl.protocol.commands import set_throttle
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.disk import FileSystem, HostDisk
from ackctl.protocol.instance.activity import ActivityState
from ackctl.protocol.pacing import PacingMode
from ackctl.protocol.steps import RecordDefect
from ackctl.protocol.throttle import Throttle
from tests.protocol.test_slow_provisioning import (
    CLONE_RATE,
    HOUR,
    RECIPIENT,
    create_clone_fields,
    start_clone,
)
from tests.support.planned_cluster import PlannedCluster, get_kinds


def throttle_cluster(cluster, mode=PacingMode.SUSPENDED, rate=0, duration=HOUR):
    throttle = Throttle(mode=mode, rate=rate, expires_at=cluster.now + duration)
    cluster.record = set_throttle(cluster.record, throttle)


def get_overridden_names(cluster):
    return {name for name, item in cluster.record.instances.items() if item.configuration.pacing_override}


def wipe_replicas(cluster):
    for name in list(cluster.record.instances)[1:3]:
        cluster.record = RecordDefect(name, DefectKind.WIPED).apply(cluster.record, cluster.now)


def test_suspended_clone_is_failed_for_a_stall_only_after_the_expiry():
    cluster, _ = start_clone()
    throttle_cluster(cluster)
    cluster.overrides[RECIPIENT] = create_clone_fields(ActivityState.STALLED, 1)
    assert cluster.list_kinds(HOUR - 1) == "set_pacing"
    assert (cluster.outcome.reason.code, get_overridden_names(cluster)) == ("clone_suspended", {RECIPIENT})

    assert cluster.list_kinds(50) == "expire_throttle set_pacing"
    assert (cluster.record.throttle, get_overridden_names(cluster)) == (UNSET, set())
    assert "fail_clone" in cluster.list_kinds(20)


def test_suspension_starts_no_clone_and_the_plan_includes_it():
    cluster = PlannedCluster()
    throttle_cluster(cluster)
    cluster.declare(replicas=3)
    assert get_kinds(cluster.run_for(5)) == "add_instance set_pacing"
    plan = preview_changes(
        [cluster.record], {"db": cluster.get_observations()}, cluster.resources, cluster.now
    )
    assert plan.estimated_seconds == pytest.approx(HOUR, abs=10)

    cluster.record = set_throttle(cluster.record, None)
    assert get_kinds(cluster.run_for(5)).startswith("set_pacing start_clone")
    assert cluster.outcome.reason.code == "converged"


@pytest.mark.parametrize(("rate", "expected_cap"), [(CLONE_RATE // 2, CLONE_RATE), (9000, 9000)])
def test_rate_raises_the_cap_until_the_expiry(rate, expected_cap):
    cluster, _ = start_clone()
    throttle_cluster(cluster, PacingMode.RATE, rate)
    cluster.list_kinds(1)
    recipient = cluster.record.instances[RECIPIENT]
    assert (recipient.clone_order.max_rate, recipient.configuration.pacing_override.rate) == (
        expected_cap,
        rate,
    )
    cluster.list_kinds(2 * HOUR)
    assert cluster.record.instances[RECIPIENT].clone_order.max_rate == CLONE_RATE


def test_donor_is_unpaced_only_during_its_clone():
    cluster, donor = start_clone()
    throttle_cluster(cluster, PacingMode.UNPACED)
    cluster.list_kinds(1)
    assert get_overridden_names(cluster) == {RECIPIENT, donor}
    cluster.overrides.clear()
    cluster.list_kinds(10)
    assert (cluster.outcome.reason.code, get_overridden_names(cluster)) == ("converged", set())


def test_repair_that_writes_wait_for_ignores_a_suspension():
    cluster = PlannedCluster()
    throttle_cluster(cluster)
    wipe_replicas(cluster)
    assert "start_clone" in get_kinds(cluster.run_for(0.1))
    assert cluster.record.throttle.exemption == "fewer than ack_count=1 ackers work"
    assert get_overridden_names(cluster) == set()
    cluster.run_for(10)
    assert cluster.get_observations()["db-1"].is_gate_open
    assert cluster.record.throttle.exemption is None


def test_suspended_clone_resumes_if_the_writes_of_another_cluster_wait_for_its_budget():
    cluster, _ = start_clone()
    other = PlannedCluster(name="other", resources=cluster.resources)
    throttle_cluster(cluster)
    cluster.resources.limits = replace(cluster.resources.limits, clones_per_fleet=1)
    other.declare(replicas=3)
    other.run_for(0.1)
    assert cluster.list_kinds(1) == "set_pacing"

    wipe_replicas(other)
    other.run_for(0.1)
    assert cluster.list_kinds(1) == "set_throttle_exemption set_pacing"
    assert cluster.record.throttle.exemption == "the writes of other wait for a clone budget"
    assert get_overridden_names(cluster) == set()


def test_suspended_clone_resumes_while_its_donor_is_low_on_disk_space():
    cluster, donor = start_clone()
    throttle_cluster(cluster)
    host = cluster.record.instances[donor].placement.host
    for free_size, exemption in ((10**6, f"{host} is low on disk space"), (10**11, None)):
        cluster.resources.space.set_disk(host, HostDisk(FileSystem(10**12, free_size)))
        cluster.list_kinds(1)
        assert cluster.record.throttle.exemption == exemption
        assert get_overridden_names(cluster) == (set() if exemption else {RECIPIENT})
