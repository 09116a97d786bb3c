from collections import Counter
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ackctl.controller.capacity.resources import FleetResources
from ackctl.controller.clock import RunningClock
from ackctl.controller.reconcile.reachability import ReachabilityTracker
from ackctl.controller.reconcile.sharding import SHARD_COUNT, choose_owner, rank_controllers
from ackctl.controller.state.schema import StoredController
from tests.support.planned_cluster import PlannedCluster

CONTROLLERS = [StoredController(name=f"controller-{index}", address=f"host:{index}") for index in range(4)]


def assign_shards(controllers):
    return [ranking[0] for ranking in rank_controllers(controllers)]


def test_shards_are_balanced_and_only_those_of_a_dead_controller_move():
    before, after = assign_shards(CONTROLLERS), assign_shards(CONTROLLERS[1:])
    assert min(Counter(before)[controller] for controller in CONTROLLERS) > 0.8 * SHARD_COUNT / 4
    assert {old for old, new in zip(before, after, strict=True) if old != new} == {CONTROLLERS[0]}


def test_controller_that_reaches_few_hosts_owns_shards_only_when_no_other_can():
    isolated = StoredController(name="isolated", address="host:9", reaches_most_hosts=False)
    assert isolated not in assign_shards([isolated, *CONTROLLERS])
    assert set(assign_shards([isolated])) == {isolated}


# For each controller, the numbers of the instances whose hosts it has lost. Instance 1 is the primary.
@pytest.mark.parametrize(
    ("lost_numbers", "confirmed_numbers", "expected_index"),
    [
        (("1", "2", ""), "12", 2),
        (("2", "", ""), "2", 1),
        (("1", "", ""), "", 0),
        (("1", "23"), "123", 1),
        (("234", "1"), "1234", 1),
    ],
    ids=["two zones", "one replica", "a host is down", "K can fall", "only a failover helps"],
)
def test_cluster_belongs_to_a_controller_that_reaches_its_members(
    lost_numbers, confirmed_numbers, expected_index
):
    record = PlannedCluster(replicas=3, ack_count=2).record

    def get_hosts(numbers):
        return frozenset(record.instances[f"db-{number}"].placement.host for number in numbers)

    ranking = [
        replace(controller, unreachable_hosts=get_hosts(numbers))
        for controller, numbers in zip(CONTROLLERS, lost_numbers, strict=False)
    ]
    assert choose_owner(ranking, record, get_hosts(confirmed_numbers)) is ranking[expected_index]


def test_host_is_confirmed_only_by_a_report_after_its_loss_on_a_stable_connection():
    clock = RunningClock()
    clock.now = 100
    streams = {
        "silent": SimpleNamespace(reachable_since=0, last_report_at=99),
        "working": SimpleNamespace(reachable_since=0, last_report_at=99),
        "returned": SimpleNamespace(reachable_since=99, last_report_at=99),
    }
    controllers = {"other": replace(CONTROLLERS[0], unreachable_hosts=frozenset(streams))}
    tracker = ReachabilityTracker(controllers, streams, FleetResources(), clock)
    assert not tracker.update_reachability().confirmed_hosts
    clock.now = streams["working"].last_report_at = streams["returned"].last_report_at = 101
    assert tracker.update_reachability().confirmed_hosts == {"working"}
