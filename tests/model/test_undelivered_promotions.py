"""A promotion that only a lost store had recorded, and that appears after the recovery."""

from msgspec.structs import replace

from ackctl.lab.model import agent, commands, controller, database, faults, liveness, restore, state
from ackctl.lab.model.execution import Execution
from ackctl.protocol.recovery import histories
from tests.model.test_regressions import apply_and_recover, commit_write, run_rounds, run_until


def recover_without_the_promotion():
    """Return the world, in which db-1 is still primary, and the lost record that promotes db-2."""
    world = liveness.create_ready_world(2, 1, 1)
    commands.order_failover(world, False)
    run_until(world, lambda: world.record.primary.instance == "db-2")
    lost_record = world.record
    restore.restore_store(world, None)
    assert apply_and_recover(world) and world.record.primary.instance == "db-1"
    return world, lost_record


def test_history_whose_transactions_another_holds_cannot_be_kept():
    world, lost_record = recover_without_the_promotion()
    assert not controller.deliver_configurations(world, lost_record, ("db-2",))
    world.nodes["db-2"].closed_epoch = None  # It has expired.
    assert controller.deliver_configurations(world, lost_record, ("db-2",))
    assert agent.supervise_instance(world, "db-2")
    run_rounds(world)
    commit_write(world)
    assert restore.review_hosts(world) and not apply_and_recover(world)
    newer, older = histories.find_histories(world.store.record, restore._read_inventory(world))
    assert not restore.recover_cluster(world, older.history_id)
    # What a copy holds is unknown while it is down, so nothing shows that its history may be dropped.
    crashed_world = state.copy_world(world)
    faults.kill_process(crashed_world, "db-2")
    found = histories.find_histories(world.store.record, restore._read_inventory(crashed_world))
    assert newer.contains(older) and not found[0].contains(found[1])
    assert restore.recover_cluster(world, newer.history_id)
    assert liveness.check_completion(Execution(world)) == "ready"


def test_recorded_primary_that_cannot_apply_its_backlog_is_replaced():
    world, lost_record = recover_without_the_promotion()
    run_until(world, lambda: database.get_connected_replicas(world, world.nodes["db-1"]))
    faults.add_permanent_condition(world, "db-2", state.APPLIER_STALLED)
    run_until(world, lambda: world.nodes["db-2"].held != world.nodes["db-2"].applied)
    restore.restore_store(world, replace(lost_record, forced_epoch=1))
    restore.apply_fleet_file(world)
    faults.kill_process(world, "db-1")
    world.has_accepted_data_loss = True
    assert restore.choose_history(world, 1) and world.record.primary.instance == "db-2"
    assert liveness.check_completion(Execution(world)).startswith("ready")
    assert world.record.primary.instance != "db-2"


def test_abandoned_cluster_stays_abandoned_when_the_history_of_a_late_promotion_is_kept():
    world = liveness.create_ready_world(1, 1, 1)
    commands.order_failover(world, False)
    run_until(world, lambda: world.record.primary.instance == "db-2")
    lost_record = world.record
    restore.reveal_foreign_cluster(world, 1)
    restore.restore_store(world, None)
    assert restore.apply_fleet_file(world) and restore.choose_history(world, 0)
    world.nodes["db-2"].closed_epoch = None
    assert controller.deliver_configurations(world, lost_record, ("db-1", "db-2"))
    assert restore.review_hosts(world) and restore.choose_history(world, 1)
    restore.review_hosts(world)
    assert world.store is None
