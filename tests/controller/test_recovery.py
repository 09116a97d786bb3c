"""Recovery from configurations without a manifest, as format version 1 and an import leave them."""

import pytest
from msgspec.structs import replace

from ackctl.config.spec import SimSettings
from ackctl.protocol import commands
from ackctl.protocol.backup import RestoreOrder, RestorePlan
from ackctl.protocol.commands import CommandError
from ackctl.protocol.configuration import (
    FENCED_ROLE,
    Bootstrap,
    Configuration,
    Lifecycle,
    Peer,
    PrimaryRole,
    ReplicaRole,
    Version,
)
from ackctl.protocol.gtid import GtidSet
from ackctl.protocol.observation import InstanceState, Observation
from ackctl.protocol.record import CreationDeferred, Managed, Orphan, Recovering
from ackctl.protocol.recovery.identity import attach_manifest
from ackctl.protocol.recovery.inventory import Inventory, InventoryEntry
from ackctl.protocol.recovery.modes import declare_new_cluster, declare_stored_cluster, find_unmanaged_reason
from ackctl.protocol.recovery.orphans import review_host
from ackctl.protocol.recovery.rebuild import SKIPPED_NAME_COUNT, recover_cluster
from ackctl.protocol.safety.invariant import Member
from ackctl.protocol.steps import AddInstance
from tests.support.controller_records import create_placed_record, get_placement

RECORD = replace(create_placed_record("pay", "a1 a2 a3"), mode=Recovering())
PLACEMENTS = {f"a{number}": get_placement(f"a{number}") for number in range(1, 5)}


def create_entry(number, role, version=10, lifecycle=Lifecycle.RUNNING):
    name, incarnation = f"pay-{number}", f"run{number}"
    configuration = Configuration(
        cluster="pay",
        instance=name,
        version=Version(1, version),
        engine_settings=SimSettings(),
        cluster_secret=RECORD.cluster_secret,
        incarnation=incarnation,
        role=role,
        lifecycle=lifecycle,
    )
    observation = Observation(
        cluster="pay",
        instance=name,
        state=InstanceState.RUNNING,
        incarnation=incarnation,
        held_set=GtidSet.parse("run1:1-5"),
    )
    return {f"a{number}": [InventoryEntry(configuration, observation)]}


def create_primary(number, replicas, version=10):
    allowed_replicas = frozenset(f"pay-{replica}" for replica in replicas)
    return create_entry(number, PrimaryRole(1, 1.0, allowed_replicas=allowed_replicas), version)


def create_acker(number, source, version=10):
    return create_entry(
        number, ReplicaRole(Peer(f"pay-{source}", "", f"a{source}:7400"), True, True), version
    )


def recover_entries(entries, lost_hosts=()):
    return recover_cluster(RECORD, Inventory(PLACEMENTS, entries, lost_hosts), now=100.0)


def test_unreachable_acker_counts_for_failover_until_a_barrier_passes():
    record = recover_entries(create_primary(1, [2, 4]) | create_acker(2, source=1) | {"a3": []})
    assert record.primary_role.allowed_replicas == {"pay-2"}
    assert {member.instance for member in record.durability.ack_set} == {"pay-2", "pay-4"}
    assert record.durability.active_members == {Member("pay-2", "run2")}
    assert record.durability.is_exposed and record.failover is None
    assert record.instances.keys() == {"pay-1", "pay-2", "pay-4"}
    assert record.last_instance_number > 4
    assert all(instance.configuration.version.epoch > 1 for instance in record.instances.values())


def test_wrong_engine_is_refused_until_the_fleet_file_is_corrected():
    inventory = Inventory(PLACEMENTS, create_primary(1, [2]) | create_acker(2, source=1))
    record = declare_new_cluster("pay", replace(RECORD.spec, engine="mysql"), "new", inventory)
    with pytest.raises(CommandError, match="engine=mysql, but pay-1 runs engine=sim"):
        recover_cluster(record, inventory, now=100.0)
    assert recover_cluster(declare_stored_cluster(record, RECORD.spec), inventory, now=100.0).is_managed


@pytest.mark.parametrize(
    "run_command",
    [
        lambda record: commands.order_failover(record, True, 0),
        lambda record: commands.request_switchover(record, None, 0),
        lambda record: commands.request_replacement(record, "pay-2"),
        lambda record: commands.request_removal(record, "pay-2"),
    ],
)
def test_command_that_a_recovery_would_drop_is_refused(run_command):
    with pytest.raises(CommandError, match="not managed yet"):
        run_command(replace(RECORD, primary=Member("pay-1", "run1")))


def test_former_primary_that_missed_its_fence_is_fenced():
    entries = (
        create_primary(1, [2, 3]) | create_primary(2, [3], version=20) | create_acker(3, source=2, version=21)
    )
    record = recover_entries(entries)
    assert record.primary == Member("pay-2", "run2")
    assert record.instances["pay-1"].configuration.role == FENCED_ROLE


def test_primary_without_ackers_is_refused_while_a_host_may_hide_its_successor():
    entries = create_primary(1, [2, 3]) | create_entry(3, FENCED_ROLE, version=20) | {"a4": []}
    with pytest.raises(CommandError, match="on a2 the agent does not answer"):
        recover_entries(entries)


def test_lost_primary_leaves_a_failover_that_has_no_quorum():
    entries = create_acker(2, source=4) | create_acker(3, source=4) | {"a1": []}
    record = recover_entries(entries, lost_hosts={"a4"})
    assert record.primary.instance == "pay-4" and record.failover
    assert record.durability.active_members == frozenset() != record.durability.ack_set
    assert {instance.configuration.role for instance in record.instances.values()} == {FENCED_ROLE}


def test_no_empty_cluster_replaces_a_recorded_one_whose_hosts_are_lost():
    record = replace(RECORD, primary=Member("pay-1", "run1"))
    with pytest.raises(CommandError, match="no reachable agent has a copy"):
        recover_cluster(record, Inventory(PLACEMENTS, {"a4": []}, lost_hosts={"a1", "a2", "a3"}), now=100.0)


@pytest.mark.parametrize(("silent_number", "allowed_numbers"), [(3, [2, 4]), (4, [2, 3, 4])])
def test_replica_on_a_silent_host_counts_toward_the_recovered_size(silent_number, allowed_numbers):
    entries = create_primary(1, allowed_numbers)
    for number in {2, 3, 4} - {silent_number}:
        entries |= create_acker(number, source=1)
    assert (RECORD.spec.replicas, recover_entries(entries).spec.replicas) == (2, 3)


def test_restored_record_needs_the_current_hosts_unless_the_primary_has_its_ackers():
    inventory = Inventory(
        PLACEMENTS, {"a3": [], "a4": []} | create_primary(1, [2]) | create_entry(2, FENCED_ROLE)
    )
    with pytest.raises(CommandError, match="the backup may lack newer hosts"):
        recover_cluster(replace(RECORD, mode=Recovering(needs_fleet_file=True)), inventory, now=100.0)
    assert recover_cluster(RECORD, inventory, now=100.0).primary.instance == "pay-1"


def test_names_on_unregistered_hosts_are_not_reused():
    entries = create_primary(1, [2]) | create_acker(2, source=1) | {"a3": [], "a4": []}
    record = recover_cluster(
        replace(RECORD, mode=Recovering(needs_fleet_file=True)), Inventory(PLACEMENTS, entries), now=100.0
    )
    assert record.last_instance_number >= SKIPPED_NAME_COUNT


def test_new_record_takes_the_secret_of_the_agents():
    entries = create_primary(1, [2]) | create_acker(2, source=1) | {"a3": [], "a4": []}
    inventory = Inventory(PLACEMENTS, entries)
    record = recover_cluster(declare_new_cluster("pay", RECORD.spec, "new", inventory), inventory, now=100.0)
    secrets = {instance.configuration.cluster_secret for instance in record.instances.values()}
    assert secrets == {record.cluster_secret} == {RECORD.cluster_secret}


@pytest.mark.parametrize(("host", "expected_orphans"), [("a2", ()), ("a4", (Orphan("pay-2", "a4"),))])
def test_second_instance_with_a_listed_name_is_an_orphan(host, expected_orphans):
    record = recover_entries(create_primary(1, [2]) | create_acker(2, source=1) | {"a3": [], "a4": []})
    (entry,) = create_acker(2, source=1)["a2"]
    entry = replace(entry, observation=replace(entry.observation, incarnation="restarted"))
    instances = Inventory(PLACEMENTS, {host: [entry]}).list_instances()
    assert review_host(record, host, instances) == replace(record, orphans=expected_orphans)


def test_name_of_a_deleted_instance_is_not_reused():
    tombstone = create_entry(4, FENCED_ROLE, lifecycle=Lifecycle.DELETED)
    record = recover_entries(create_primary(1, [2]) | create_acker(2, source=1) | {"a3": []} | tombstone)
    assert record.last_instance_number >= 4 and "pay-4" not in record.instances


def test_unlisted_instance_that_is_newer_than_the_record_blocks_the_cluster():
    instances = Inventory(
        PLACEMENTS, create_primary(4, [2], version=RECORD.version.number + 1)
    ).list_instances()
    expected = replace(RECORD, mode=Recovering(needs_fleet_file=True))
    assert review_host(replace(RECORD, mode=Managed()), "a4", instances) == expected


def create_restore_order():
    plan = RestorePlan(backup_id="1")
    return RestoreOrder(
        url="file:///b", cluster="old", cluster_id="1", plan=plan, engine_version="", data_size=1
    )


def test_unconfirmed_restore_is_not_described_as_empty():
    record = replace(commands.create_record("pay", RECORD.spec, "new"), mode=CreationDeferred((), True))
    assert "create it empty with" in find_unmanaged_reason(record, []).next_action
    record = replace(record, restore=create_restore_order())
    assert "create it from backup 1 with" in find_unmanaged_reason(record, []).next_action


def test_replacement_of_a_recovered_restore_restores_too():
    order = create_restore_order()
    lost_record = replace(commands.create_record("pay", RECORD.spec, "lost"), restore=order)
    lost_record = AddInstance("pay-1", PLACEMENTS["a1"]).apply(lost_record, 0.0)
    observation = Observation(cluster="pay", instance="pay-1", state=InstanceState.PROVISIONING)
    entries = {host: [] for host in PLACEMENTS}
    entries["a1"] = [InventoryEntry(attach_manifest(lost_record, "pay-1"), observation)]
    inventory = Inventory(PLACEMENTS, entries)
    record = recover_cluster(declare_new_cluster("pay", RECORD.spec, "new", inventory), inventory, now=100.0)
    record = AddInstance("pay-9", PLACEMENTS["a2"]).apply(record, 100.0)
    assert record.instances["pay-9"].configuration.provisioning == Bootstrap(order)
