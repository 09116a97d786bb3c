"""A primary without a shutdown guard can report success without acks, and its agent may be cut off too."""

import pytest
from msgspec.structs import replace

from ackctl.protocol.observation import InstanceState
from ackctl.protocol.reasons import FailoverUnsafe
from tests.support.planned_cluster import PlannedCluster, get_kinds


class AdoptedCluster(PlannedCluster):
    def __init__(self, **primary_changes):
        self.changes = {"db-1": primary_changes}
        super().__init__()

    def get_observations(self):
        observations = super().get_observations()
        return {name: replace(item, **self.changes.get(name, {})) for name, item in observations.items()}


@pytest.mark.parametrize("lacks_shutdown_guard", [False, True])
def test_unreachable_primary_is_replaced_only_if_it_has_a_guard(lacks_shutdown_guard):
    cluster = AdoptedCluster(lacks_shutdown_guard=lacks_shutdown_guard)
    cluster.unreachable.add("db-1")
    kinds = get_kinds(cluster.run_for(60, 0.5)).split()
    assert ("promote" in kinds) != lacks_shutdown_guard
    assert isinstance(cluster.outcome.reason, FailoverUnsafe) == lacks_shutdown_guard


def test_crash_that_the_agent_has_seen_needs_no_log():
    cluster = AdoptedCluster(lacks_shutdown_guard=True)
    cluster.changes["db-1"] = {"state": InstanceState.DOWN, "incarnation": None, "confirmed_version": None}
    kinds = get_kinds(cluster.run_for(10, 0.5)).split()
    assert "promote" in kinds and "mark_exposed" not in kinds


def test_loss_of_only_the_agent_starts_no_failover_that_would_block():
    cluster = AdoptedCluster(lacks_shutdown_guard=True)
    cluster.unreachable.add("db-1")
    for name in ("db-2", "db-3"):
        cluster.changes[name] = {"is_source_connected": True, "is_source_agent_lost": True}
    assert "start_failover" not in get_kinds(cluster.run_for(60, 0.5))
