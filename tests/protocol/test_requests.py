"""A request does what it says exactly once, or fails."""

import pytest

from ackctl.api.types import ResizeRequest
from ackctl.controller.http.commands.clusters import resize_record
from ackctl.protocol import commands
from ackctl.protocol.defects import DefectKind
from ackctl.protocol.record import ReplacementCause
from ackctl.protocol.steps import BeginRemoval, RecordDefect, ScheduleReplacement
from tests.support.planned_cluster import PlannedCluster


@pytest.fixture
def cluster():
    return PlannedCluster(replicas=3)


def apply_step(cluster, step):
    cluster.record = step.apply(cluster.record, cluster.now)


def remove_instance(cluster, name):
    cluster.record = resize_record(ResizeRequest(remove=(name,)), cluster.record)


def replace_instance(cluster, name, to_host=None):
    cluster.record = commands.request_replacement(cluster.record, name, to_host)


def get_hosts(cluster):
    return {
        name: item.placement.host for name, item in cluster.record.instances.items() if not item.is_removed
    }


def get_free_host(cluster):
    return max(cluster.resources.hosts.keys() - get_hosts(cluster).values())


@pytest.mark.parametrize(
    "step",
    [
        RecordDefect("db-2", DefectKind.ERRANT),
        RecordDefect("db-2", DefectKind.WIPED),
        ScheduleReplacement("db-2", ReplacementCause.LOST),
    ],
)
@pytest.mark.parametrize("earlier_request_count", [0, 1])
def test_repeated_removal_of_a_defective_replica_lowers_the_count_once(cluster, step, earlier_request_count):
    for _ in range(earlier_request_count):
        remove_instance(cluster, "db-2")
    apply_step(cluster, step)
    remove_instance(cluster, "db-2")
    remove_instance(cluster, "db-2")
    cluster.run_for(10)
    assert list(get_hosts(cluster)) == ["db-1", "db-3", "db-4"]


def test_removal_supersedes_a_replacement(cluster):
    replace_instance(cluster, "db-2", get_free_host(cluster))
    cluster.run_for(0.1)
    remove_instance(cluster, "db-2")
    cluster.run_for(10)
    assert list(get_hosts(cluster)) == ["db-1", "db-3", "db-4"]


def test_replica_that_a_shrink_removes_is_not_counted_twice_or_replaced(cluster):
    cluster.declare(replicas=2)
    apply_step(cluster, BeginRemoval("db-2"))
    with pytest.raises(commands.CommandError, match="db-2 is being removed"):
        replace_instance(cluster, "db-2")
    remove_instance(cluster, "db-2")
    assert cluster.record.spec.replicas == 2


def test_host_request_supersedes_a_successor_on_another_host(cluster):
    replace_instance(cluster, "db-2")
    cluster.run_for(0.1)
    host = get_free_host(cluster)
    replace_instance(cluster, "db-2", host)
    cluster.run_for(0.1)
    replace_instance(cluster, "db-2", host)
    cluster.run_for(10)
    assert list(get_hosts(cluster)) == ["db-1", "db-3", "db-4", "db-6"]
    assert get_hosts(cluster)["db-6"] == host


def test_one_host_cannot_be_requested_for_two_instances(cluster):
    replace_instance(cluster, "db-2", get_free_host(cluster))
    with pytest.raises(commands.CommandError, match="is requested for the successor of db-2"):
        replace_instance(cluster, "db-3", get_free_host(cluster))


def test_failure_on_the_requested_host_blocks_the_request_until_it_clears_but_no_repair(cluster):
    original_hosts, host = get_hosts(cluster), get_free_host(cluster)
    replace_instance(cluster, "db-2", host)
    cluster.run_for(0.1)
    apply_step(cluster, ScheduleReplacement("db-5", ReplacementCause.PROVISIONING_FAILED))
    cluster.unreachable.add("db-6")
    cluster.run_for(10)
    assert cluster.outcome.reason.code == "requested_host_failed"
    assert get_hosts(cluster) == original_hosts | {"db-6": host}
    apply_step(cluster, RecordDefect("db-3", DefectKind.WIPED))
    cluster.run_for(10)
    assert cluster.record.instances["db-7"].is_caught_up
    assert get_hosts(cluster)["db-2"] == original_hosts["db-2"]

    cluster.unreachable.clear()
    cluster.run_for(10)
    assert cluster.outcome.reason.code == "converged"
    assert list(get_hosts(cluster)) == ["db-1", "db-4", "db-6", "db-7"]
