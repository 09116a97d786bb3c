"""Findings of the search with the durations of 2 TB, as schedules that do not depend on a seed."""

import pytest

from ackctl.lab.model import agent, commands, database, faults, liveness, state
from ackctl.lab.model.campaign import replay_seed
from ackctl.lab.model.execution import Execution
from ackctl.protocol.log.tail import FindMarkers
from ackctl.protocol.planner.sizing import MAX_CLONE_ATTEMPTS
from ackctl.protocol.reasons import FailoverUnsafe
from ackctl.protocol.record_updates import update_instance
from tests.model.test_regressions import run_until


@pytest.mark.parametrize("seed", [1517001868, 1517079864, 1801032225, 1884158257])
@pytest.mark.parametrize("has_log_faults", [False, True])
def test_seed_that_has_failed(seed, has_log_faults, monkeypatch):
    """These seeds failed before any schedule had purges by an agent or damaged relay logs."""
    for name in ("PURGING_SEED_INTERVAL", "RELAY_LOG_SEED_INTERVAL"):
        monkeypatch.setattr(f"ackctl.lab.model.random_search.{name}", 1 if has_log_faults else seed + 1)
    trace, is_passed = replay_seed(seed)
    assert is_passed, "\n".join(trace)


def test_replica_under_examination_is_no_donor():
    world = liveness.create_ready_world(1, 1, 1)
    world.has_capacity = False
    faults.partition_host(world, "db-1")
    database.submit_write(world, "db-1")
    faults.kill_process(world, "db-1")
    liveness.run_until_idle(Execution(world))
    faults.heal_node(world, "db-1")
    run_until(world, lambda: world.record.instances["db-1"].member.incarnation == "db-1-run2")
    assert isinstance(world.record.instances["db-1"].configuration.tail_order, FindMarkers)
    faults.add_condition(world, "db-1", state.REPORTS_HELD)
    # A long crash recovery counts as healthy.
    world.record = update_instance(world.record, "db-1", unhealthy_since=None)
    faults.toggle_capacity(world)
    run_until(world, lambda: "db-3" in world.nodes and world.record.instances["db-3"].clone_order)
    assert world.record.instances["db-3"].clone_order.donor.instance == "db-2"


def test_recipient_is_not_replaced_for_the_defect_of_its_last_donor():
    world = liveness.create_ready_world(1, 1, 1)
    world.is_full_size = True
    commands.resize_cluster(world, 2, 1, 1)
    run_until(world, lambda: "db-3" in world.nodes and world.nodes["db-3"].work)
    world.record = update_instance(world.record, "db-3", failed_donors=("db-1",) * (MAX_CLONE_ATTEMPTS - 1))
    faults.write_errant_transaction(world, "db-2")
    assert liveness.check_completion(Execution(world)) == "ready"
    assert len(world.record.instances["db-3"].failed_donors) == MAX_CLONE_ATTEMPTS


@pytest.mark.parametrize("is_healed_before_stop", [False, True])
def test_stop_after_an_isolation_is_one_failure_of_the_primary(is_healed_before_stop):
    """With a paused acker that makes two failures at K=1, for which rule 9 needs an operator."""
    world = liveness.create_ready_world(3, 1, 1)
    primary = world.nodes["db-1"]
    faults.add_condition(world, "db-1", state.ISOLATED)
    database.submit_write(world, "db-1")
    run_until(world, lambda: not primary.is_gate_open)
    commands.order_failover(world, False)
    run_until(world, lambda: primary.configuration.tail_order)
    if is_healed_before_stop:
        faults.heal_node(world, "db-1")
    agent.supervise_instance(world, "db-1")
    assert (primary.incarnation, world.failure_count) == (None, 1)
    faults.add_permanent_condition(world, "db-3", state.PAUSED)
    liveness.run_until_idle(Execution(world))
    assert isinstance(world.controllers[0].outcome.reason, FailoverUnsafe)
    assert liveness.check_completion(Execution(world)) == "ready after accepted data loss"
