"""Relay logs that are discarded or damaged, and a mutant of each decision in `protocol.log.continuity`."""

from unittest import mock

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from ackctl.lab.model import agent, controller, database, faults, liveness, relay_log
from ackctl.lab.model.execution import Execution, list_system_actions
from ackctl.lab.model.state import APPLIER_STALLED, ISOLATED, ViolationError, convert_to_sparse_set
from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.protocol.log import continuity
from ackctl.protocol.reasons import FailoverUnsafe
from tests.model.test_restarted_ackers import commit_write

UPDATE_CONTINUITY, FIND_PREDECESSORS = continuity.update_continuity, continuity.find_predecessors


def ignore_relay_log(previous, token_identity, held_set, _):
    return FIND_PREDECESSORS(previous, token_identity, held_set, held_set)


def ignore_every_loss(*arguments):
    return replace(ignore_unknown_loss(*arguments), discarded_set=EMPTY_GTID_SET)


def ignore_unknown_loss(*arguments):
    return replace(UPDATE_CONTINUITY(*arguments), has_unknown_loss=False)


def discard_unobserved_write():
    """The agent of db-2, the only acker, reads one status after the discard, and then the primary is lost."""
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    assert relay_log.discard_relay_log(world, "db-2")
    agent.supervise_instance(world, "db-2")
    return fail_over(world)


def discard_write_and_restart():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    assert relay_log.discard_relay_log(world, "db-2")
    faults.kill_process(world, "db-2")
    return fail_over(world)


def discard_observed_write():
    """The receiver is disconnected, so the agent can ask no source about the loss."""
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    controller.send_report(world, "db-2", 0)
    faults.add_condition(world, "db-1", ISOLATED)
    assert relay_log.discard_relay_log(world, "db-2")
    agent.supervise_instance(world, "db-2")
    faults.kill_process(world, "db-2")
    return fail_over(world)


def discard_damaged_write():
    """The agent discards the relay log before it has reported the write."""
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    assert relay_log.damage_relay_log(world, "db-2")
    agent.supervise_instance(world, "db-2")
    assert not world.nodes["db-2"].unreadable
    return fail_over(world)


def fail_over(world):
    faults.partition_host(world, "db-1")
    liveness.run_until_idle(Execution(world))
    return world


@pytest.mark.parametrize(
    "run",
    [discard_unobserved_write, discard_write_and_restart, discard_observed_write, discard_damaged_write],
)
def test_failover_is_blocked_after_the_only_acker_has_discarded_a_write(run):
    assert isinstance(run().controllers[0].outcome.reason, FailoverUnsafe)


@pytest.mark.parametrize(
    ("run", "name", "mutant"),
    [
        (discard_unobserved_write, "update_continuity", ignore_unknown_loss),
        (
            discard_unobserved_write,
            "bound_unknown_loss",
            lambda previous, _: replace(previous, has_unknown_loss=False),
        ),
        (discard_unobserved_write, "needs_restart", lambda *_: False),
        (discard_observed_write, "update_continuity", ignore_every_loss),
        (
            discard_observed_write,
            "find_predecessors",
            lambda previous, *_: (previous.incarnation,) if previous else (),
        ),
        (discard_write_and_restart, "find_predecessors", ignore_relay_log),
        (discard_damaged_write, "needs_restart", lambda *_: False),
    ],
)
def test_mutant_loses_the_discarded_write(run, name, mutant):
    liveness.create_ready_world(1, 1, 1)  # The cached world must not come from the mutant.
    with (
        mock.patch.object(continuity, name, mutant),
        pytest.raises(ViolationError, match=r"^(promise 1|invariant): "),
    ):
        liveness.check_completion(Execution(run()))


@pytest.mark.parametrize("fault", [relay_log.discard_relay_log, relay_log.damage_relay_log])
def test_replica_that_has_received_the_write_again_is_promoted(fault):
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    assert fault(world, "db-2")
    assert liveness.check_completion(Execution(world)) == "ready"
    assert world.record.last_instance_number == 2
    assert fail_over(world).record.primary.incarnation == "db-2-run1"


@pytest.mark.parametrize("is_mutant", [False, True])
def test_damaged_relay_log_of_a_fenced_replica_stays_as_evidence(is_mutant):
    world = liveness.create_ready_world(2, 1, 1)
    commit_write(world, "db-2", "db-3")
    database.apply_transactions(world, "db-3")
    assert relay_log.damage_relay_log(world, "db-2")
    mutant = mock.Mock(side_effect=lambda status, _: status.is_relay_log_damaged)
    decide = mutant if is_mutant else continuity.should_discard_relay_log
    with mock.patch.object(continuity, "should_discard_relay_log", decide):
        fail_over(world)
    assert world.record.primary.instance == ("db-1" if is_mutant else "db-3")


@pytest.mark.parametrize(
    ("lose_writes", "restart", "primary"),
    [(faults.roll_back_log, faults.kill_process, "db-2"), (faults.cut_power, faults.cut_power, "db-1")],
    ids=["rollback", "power loss"],
)
def test_loss_of_unobserved_acks_leaves_no_evidence_without_the_primary(lose_writes, restart, primary):
    """docs/limits.md depends on this: no decision can be right for both worlds."""
    worlds = damaged, intact = [liveness.create_ready_world(1, 1, 1) for _ in range(2)]
    for _ in range(2):
        commit_write(damaged, "db-2")
        commit_write(intact)
    assert lose_writes(damaged, "db-2") and restart(intact, "db-2")
    assert len(damaged.acknowledged_writes) == len(intact.acknowledged_writes) + 2
    for world in worlds:
        fail_over(world)
    assert damaged.record == intact.record and intact.record.primary.instance == primary
    assert damaged.controllers[0] == intact.controllers[0]
    assert damaged.nodes["db-2"].continuity == intact.nodes["db-2"].continuity


def test_operator_can_promote_the_last_copy_although_its_relay_log_is_damaged():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    assert relay_log.damage_relay_log(world, "db-2")
    faults.destroy_host(world, "db-1")
    assert liveness.check_completion(Execution(world)) == "ready after accepted data loss"
    assert world.record.primary.incarnation == "db-2-run1"


@pytest.mark.parametrize("has_write", [False, True])
def test_no_op_in_the_damaged_relay_log_of_a_successor_is_discarded_too(has_write):
    world = liveness.create_ready_world(2, 1, 1)
    faults.add_condition(world, "db-2", APPLIER_STALLED)
    assert faults.write_no_op(world, "db-3")
    while Execution(world).run_actions(list_system_actions(world)):
        pass
    node, no_op = world.nodes["db-2"], world.nodes["db-3"].no_ops
    faults.heal_node(world, "db-2")
    if has_write:
        commit_write(world, "db-2")
    assert relay_log.damage_relay_log(world, "db-2") and no_op & node.unreadable
    for name in ("db-1", "db-3"):
        faults.destroy_host(world, name)
    assert liveness.check_completion(Execution(world)) == "ready after accepted data loss"


def test_primary_role_discards_no_backlog_beyond_the_accepted_loss():
    """A recovery can assign that role to a replica whose backlog has acknowledged writes."""
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    assert relay_log.damage_relay_log(world, "db-2")
    node = world.nodes["db-2"]
    backlog = convert_to_sparse_set(world, node.unreadable)
    for abandoned_set in (UNSET, EMPTY_GTID_SET, backlog):
        assert node.unreadable
        role = replace(world.record.primary_role, abandoned_set=abandoned_set)
        node.configuration = replace(node.configuration, role=role)
        relay_log.repair_relay_log(world, node)
    assert not node.unreadable and not node.continuity.has_loss


def test_accepted_loss_includes_the_writes_received_after_the_damage():
    world = liveness.create_ready_world(1, 1, 1)
    commit_write(world, "db-2")
    assert relay_log.damage_relay_log(world, "db-2")
    commit_write(world, "db-2")
    faults.destroy_host(world, "db-1")
    assert liveness.check_completion(Execution(world)) == "ready after accepted data loss"
