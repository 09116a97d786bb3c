"""The model checker must catch the removal of each recovery rule, without the guard."""

from unittest import mock

import pytest
from msgspec.structs import replace

from ackctl.lab.model import campaign, database, faults, liveness, restore, state
from ackctl.lab.model.random_search import RandomSchedule
from ackctl.lab.model.state import ViolationError
from ackctl.protocol.configuration import Lifecycle
from ackctl.protocol.record import Managed, Recovering
from ackctl.protocol.recovery import identity, modes, orphans, rebuild, serving
from tests.model.test_regressions import apply_and_recover, run_rounds, run_until
from tests.model.test_store_loss import (
    create_world_that_missed_a_forced_promotion,
    heal_nodes,
    run_until_idle,
)

MAX_SCHEDULE_COUNT = 30_000
MUTANTS = {}


def register_mutant(owner, attribute, first_seed=0):
    """The search starts at a seed that has caught the mutant. If it no longer does, the search goes on."""

    def register(replacement):
        original = getattr(owner, attribute)
        patch = mock.patch.object(owner, attribute, lambda *arguments: replacement(original, *arguments))
        MUTANTS[replacement.__name__] = patch, first_seed

    return register


@register_mutant(modes, "choose_initial_mode")
def rule_r2_create_while_a_host_is_unreachable(original, record, inventory):
    return original(record, inventory) if inventory.list_instances() else Managed()


@register_mutant(rebuild, "choose_history")
def rule_r3_follow_the_lowest_term(original, *arguments):
    history = original(*arguments)
    manifests = [history.manifest, *(instance.configuration.manifest for instance in history.instances)]
    return replace(history, manifest=min(manifests, key=lambda manifest: manifest.term))


@register_mutant(rebuild, "choose_history")
def rule_r3_keep_the_history_with_the_highest_version(original, record, histories, kept_history_id):
    return histories[0]


@register_mutant(serving, "has_ack_quorum")
def rule_r3_trust_a_primary_without_ackers(original, primary, instances):
    return True


@register_mutant(rebuild._Recovery, "_find_missing_hosts")
def rule_r3_ignore_missing_hosts(original, recovery):
    return set()


@register_mutant(rebuild._Recovery, "_restore_roles", 534)
def rule_r3_omit_unverified_ackers(original, *arguments):
    record = original(*arguments)
    durability = replace(record.durability, ack_set=record.durability.active_members, retiring=frozenset())
    return replace(record, durability=durability)


@register_mutant(orphans, "contradicts_record")
def rule_r4_stop_another_cluster_as_an_orphan(original, record, instance):
    return False


@register_mutant(orphans, "create_orphan_configuration", first_seed=446)
def rule_r4_delete_orphans(original, *arguments):
    configuration = original(*arguments)
    return configuration and replace(configuration, lifecycle=Lifecycle.DELETED)


def find_broken_promise(mutant_name):
    patch, first_seed = MUTANTS[mutant_name]
    for seed in range(first_seed, first_seed + MAX_SCHEDULE_COUNT):
        schedule = RandomSchedule(seed, favors_restores=True)
        try:
            with patch, mock.patch.object(restore, "check_transition"):
                schedule.run_schedule()
        except ViolationError as error:
            if error.property_name.startswith("promise"):
                return seed
    pytest.fail(f"{mutant_name} breaks no promise in {MAX_SCHEDULE_COUNT} schedules")


@pytest.mark.parametrize("mutant_name", MUTANTS)
def test_mutant_breaks_a_promise_in_a_schedule_that_otherwise_passes(mutant_name):
    assert campaign.replay_seed(find_broken_promise(mutant_name), favors_restores=True)[1]


def test_agent_that_accepts_a_history_without_its_term_breaks_a_promise():
    world = create_world_that_missed_a_forced_promotion()
    heal_nodes(world)
    with mock.patch.object(identity, "find_identity_conflict", return_value=None):
        run_rounds(world)
    with pytest.raises(ViolationError, match="db-3 loses its history"):
        restore.review_hosts(world)


def test_recovered_record_that_is_not_exposed_breaks_a_promise():
    world = liveness.create_ready_world(2, 1, 1)
    faults.add_condition(world, "db-1", state.ISOLATED)
    assert faults.disable_semi_sync(world, "db-1")
    run_until(world, lambda: world.record.durability.is_exposed)
    restore.restore_store(world, None)
    assert apply_and_recover(world)
    faults.partition_host(world, "db-1")
    run_until_idle(state.copy_world(world))
    world.record = replace(world.record, durability=replace(world.record.durability, is_exposed=False))
    with pytest.raises(ViolationError, match="promise 1"):
        run_until_idle(world)


def test_recovery_that_trusts_the_hosts_of_a_backup_breaks_a_promise():
    """The backup lists only a host that never received its instance."""
    world = liveness.create_world(1, 1, 1)
    run_until(world, lambda: "db-1" in world.nodes)
    backup = world.record
    faults.partition_host(world, "db-1")
    run_until_idle(world)
    database.submit_write(world, "db-2")
    run_until_idle(world)
    assert world.acknowledged_writes
    restore.restore_store(world, backup, has_stale_sender=False)
    heal_nodes(world)
    assert not restore.recover_cluster(world)
    world.store = world.store._replace(record=replace(world.store.record, mode=Recovering()))
    with mock.patch.object(restore, "check_transition"), pytest.raises(ViolationError, match="promise 1"):
        restore.recover_cluster(world)
