"""No defect in the planning of a resize stops writes."""

import pytest

from ackctl.protocol import commands, steps
from ackctl.protocol.observation import InstanceState
from ackctl.protocol.planner import advance_record, replication, sizing
from tests.support.guard_refusals import NOW, create_ready_cluster, create_state
from tests.support.planned_cluster import PlannedCluster


def test_shrink_during_the_move_of_every_replica_completes():
    cluster = PlannedCluster(replicas=2, ack_count=2)
    for name, host in (("db-2", "b3"), ("db-3", "c3")):
        cluster.record = commands.request_replacement(cluster.record, name, host)
    cluster.run_for(0.1)
    cluster.declare(replicas=1, ack_count=1)
    cluster.run_for(30)
    assert cluster.outcome.reason.code == "converged"
    _, replica = cluster.record.instances.values()
    assert replica.placement.host in ("b3", "c3")


def raise_error(view, resources):
    raise KeyError("defect")


def repeat_step(view, resources):
    yield steps.UpdateCloneStall("db-2", is_stalled=False)


@pytest.mark.parametrize("defect", [raise_error, repeat_step])
def test_ack_count_falls_although_another_operation_fails(defect, monkeypatch):
    down = {"state": InstanceState.DOWN}
    record, observations = create_state(
        [steps.StopAcking("db-3", "test"), steps.StopAcking("db-4", "test")],
        {"db-1": {"is_gate_open": False}, "db-3": down, "db-4": down},
    )
    monkeypatch.setattr(sizing, "plan_additions", defect)
    progress = advance_record(record, observations, NOW, create_ready_cluster().resources)
    assert (progress.record.ack_count, progress.outcome.reason.code) == (1, "planning_restricted")


def test_promotion_is_stored_although_an_essential_operation_fails_after_it(monkeypatch):
    fences = map(steps.FenceInstance, ("db-2", "db-3", "db-4"))
    record, observations = create_state([steps.StartFailover("test"), *fences], {"db-1": None})
    monkeypatch.setattr(replication, "plan_catch_up", raise_error)
    progress = advance_record(record, observations, NOW, create_ready_cluster().resources)
    assert progress.record.primary.instance == "db-2"
