"""`primary_zones`, with the real planner and placement, and modeled agents."""

from types import SimpleNamespace

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.spec import ClusterSpec, HostSpec
from ackctl.config.validation import ValidationError, validate_cluster, validate_primary_zones
from ackctl.controller.capacity.rebalance import plan_rebalance
from ackctl.controller.http.commands.apply import _validate_request
from ackctl.controller.state.schema import StoredCluster
from ackctl.protocol import commands, lifecycle_commands
from ackctl.protocol.planner.slow_disk import MIN_SWITCHOVER_INTERVAL
from ackctl.protocol.view import ClusterView
from tests.support.planned_cluster import PlannedCluster

INTERVAL = 0.1
ZONE_PAIRS = [("a", "b"), ("b", "c"), ("a", "c")]


class ZonedCluster(PlannedCluster):
    slow_names = fast_names = ()

    def get_observations(self):
        return {
            name: replace(item, is_disk_slow=name in self.slow_names, is_disk_fast=name in self.fast_names)
            for name, item in super().get_observations().items()
        }

    @property
    def primary_zone(self):
        return self.record.primary_instance.placement.zone

    def list_members(self):
        return ClusterView(self.record, {}, self.now).instances

    def list_zones(self):
        return "".join(sorted(item.placement.zone for item in self.list_members()))

    def find_outside_replica(self):
        members = self.list_members()
        return next(item for item in members if not self.record.spec.is_primary_zone(item.placement.zone))

    def collect_promotions(self, duration=30):
        """Return the zone of each new primary."""
        zones = []
        for _ in range(round(duration / INTERVAL)):
            previous = self.record.primary
            self.run_for(INTERVAL / 2, INTERVAL)
            if self.record.primary != previous:
                zones.append(self.primary_zone)
        return "".join(zones)

    def cordon_zone(self, zone, is_cordoned=True):
        for name, host in self.resources.hosts.items():
            if host.spec.zone == zone:
                self.resources.hosts[name] = replace(host, is_cordoned=is_cordoned)

    def start_rebalance(self):
        requests = plan_rebalance([self.record], ["db"], self.resources, self.now, moves_replicas=True)
        if requests:
            self.record = commands.request_rebalance(self.record, requests["db"])
        return requests


@pytest.mark.parametrize(
    ("settings", "expected_zones"),
    [
        ({"replicas": 2}, "bcc"),
        ({"replicas": 3}, "bbcc"),
        ({"replicas": 1}, "bc"),
        ({"replicas": 2, "ack_count": 2, "cross_zone_acks": True}, "bbc"),
    ],
)
def test_new_cluster_has_its_primary_and_a_candidate_in_the_zone(settings, expected_zones):
    cluster = ZonedCluster("b1 b2 b3 c1 c2 c3", primary_zones=("c",), **settings)
    assert (cluster.primary_zone, cluster.list_zones()) == ("c", expected_zones)


@pytest.mark.parametrize("zones", ZONE_PAIRS)
@pytest.mark.parametrize("operation", ["failover", "switchover", "restart", "replace", "drain"])
def test_each_promotion_stays_in_the_zones(zones, operation):
    cluster = ZonedCluster(primary_zones=zones)
    record, first_zone = cluster.record, cluster.primary_zone
    assert first_zone in zones and cluster.list_zones() == "abc"
    if operation == "failover":
        cluster.set_lost_zones([first_zone])
    elif operation == "switchover":
        cluster.record = commands.request_switchover(record, None, cluster.now)
    elif operation == "restart":
        cluster.record = lifecycle_commands.request_restart(record)
    elif operation == "replace":
        cluster.record = commands.request_replacement(record, record.primary.instance)
    else:
        cluster.cordon_zone(first_zone)
        cluster.record = commands.request_primary_drain(record)
    assert cluster.collect_promotions() in zones


def test_replacement_of_the_only_candidate_promotes_its_successor():
    cluster = ZonedCluster()
    zone = cluster.primary_zone
    cluster.declare(primary_zones=(zone,))
    cluster.record = commands.request_replacement(cluster.record, cluster.record.primary.instance)
    assert cluster.collect_promotions() == zone
    assert cluster.list_zones() == "abc"


def test_restart_of_the_only_candidate_leaves_the_zone_and_returns():
    cluster = ZonedCluster("a1 b1 c1", primary_zones=("c",))
    cluster.record = lifecycle_commands.request_restart(cluster.record)
    assert cluster.collect_promotions() in ("ac", "bc")
    assert cluster.outcome.reason.code == "converged"


def test_failover_leaves_a_lost_zone_and_returns_with_a_growing_backoff():
    cluster = ZonedCluster("a1 b1 c1", primary_zones=("c",), replace_after=3600)
    for expected_promotions in ("c", "c", ""):
        cluster.set_lost_zones(["c"])
        assert cluster.collect_promotions(15) in ("a", "b")
        cluster.set_lost_zones([])
        assert cluster.collect_promotions(10) == expected_promotions
    assert cluster.outcome.reason.code == "primary_outside_zones"
    assert cluster.collect_promotions(60) == "c"


def test_drain_of_the_zone_holds_the_primary_outside_until_the_uncordon():
    cluster = ZonedCluster(primary_zones=("c",))
    cluster.cordon_zone("c")
    cluster.record = commands.request_primary_drain(cluster.record)
    assert cluster.collect_promotions() in ("a", "b")
    assert cluster.record.completed_generation == cluster.record.generation
    cluster.cordon_zone("c", is_cordoned=False)
    assert cluster.collect_promotions() == "c"


def test_declaration_moves_the_primary_once_but_not_during_a_pause_or_a_closed_window():
    cluster = ZonedCluster()
    zone = max({"a", "b", "c"} - {cluster.primary_zone})
    cluster.declare(primary_zones=(zone,), switchover_window="12:00-13:00 UTC")
    assert cluster.collect_promotions(5) == ""
    assert cluster.outcome.reason.code == "awaiting_switchover_window"
    cluster.declare(switchover_window=UNSET)
    cluster.record = commands.set_paused(cluster.record, True)
    assert cluster.collect_promotions(5) == ""
    cluster.record = commands.set_paused(cluster.record, False)
    assert cluster.collect_promotions() == zone
    assert cluster.record.last_instance_number == 3


def test_declaration_clones_nothing_and_a_rebalance_provides_the_candidates():
    cluster = ZonedCluster(zones=("a", "b"), replicas=3)
    cluster.declare(zones=UNSET, primary_zones=("c",))
    assert cluster.collect_promotions(5) == ""
    assert cluster.outcome.reason.code == "primary_outside_zones"
    assert cluster.record.completed_generation == cluster.record.generation
    assert cluster.start_rebalance()
    assert cluster.collect_promotions() == "c"
    assert cluster.list_zones() == "abcc"
    assert not cluster.start_rebalance()


@pytest.mark.parametrize("zone", "abc")
def test_shrink_and_rebalance_keep_the_candidate(zone):
    cluster = ZonedCluster(primary_zones=(zone,), replicas=4)
    cluster.declare(replicas=2)
    assert cluster.collect_promotions() == ""
    assert cluster.list_zones().count(zone) == 2 and len(cluster.list_zones()) == 3
    assert not cluster.start_rebalance()


@pytest.mark.parametrize("zones", ZONE_PAIRS)
def test_switchover_from_a_slow_disk_prefers_a_candidate(zones):
    cluster = ZonedCluster(primary_zones=zones)
    cluster.slow_names = {cluster.record.primary.instance}
    cluster.fast_names = cluster.record.instances.keys() - cluster.slow_names
    assert cluster.collect_promotions() in zones


def test_primary_does_not_return_to_a_disk_that_may_be_slow():
    cluster = ZonedCluster("a1 b1 c1", primary_zones=("c",))
    cluster.slow_names = {cluster.record.primary.instance}
    cluster.fast_names = cluster.record.instances.keys() - cluster.slow_names
    assert cluster.collect_promotions() in ("a", "b")
    cluster.slow_names = ()
    assert cluster.collect_promotions() == ""
    cluster.now += MIN_SWITCHOVER_INTERVAL
    assert cluster.collect_promotions() == "c"


def test_switchover_that_would_leave_the_zones_is_refused():
    cluster = ZonedCluster("a1 b1 c1", primary_zones=("c",))
    for target in (None, cluster.find_outside_replica().name):
        with pytest.raises(commands.CommandError, match=r"primary_zones=\['c'\]"):
            commands.request_switchover(cluster.record, target, cluster.now)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"primary_zones": ()}, "the number of primary_zones=0"),
        ({"primary_zones": ("a b",)}, "primary_zones has the invalid name 'a b'"),
        ({"primary_zones": ("a",), "zones": ("b",)}, r"primary_zones=\['a'\] has none of zones=\['b'\]"),
        ({"primary_zones": ("d",)}, r"primary_zones=\['d'\] has no host.*\['a'\]"),
    ],
)
def test_impossible_declaration_is_refused(settings, message):
    spec = ClusterSpec(engine="sim", replicas=2, ack_count=1, ack_floor=1, **settings)
    with pytest.raises(ValidationError, match=message):
        validate_cluster("db", spec)
        validate_primary_zones("db", spec, {"a1": HostSpec(address="a1:7400", zone="a")})


def test_apply_refuses_host_labels_that_exclude_the_primary_zones():
    cluster = ZonedCluster("a1 b1 c1", primary_zones=("c",))
    hosts = {
        name: replace(host, spec=replace(host.spec, labels={"generation": "6" if name == "c1" else "7"}))
        for name, host in cluster.resources.hosts.items()
    }
    clusters = {"db": StoredCluster(record=cluster.record)}
    cache = SimpleNamespace(
        hosts=SimpleNamespace(values=hosts),
        clusters=SimpleNamespace(values=clusters),
        get_existing_cluster=clusters.get,
    )
    spec = replace(cluster.record.spec, host_labels={"generation": "7"})
    with pytest.raises(ValidationError, match=r"primary_zones=\['c'\] has no host.*\['a', 'b'\]"):
        _validate_request(cache, api.ApplyRequest(clusters={"db": spec}))
