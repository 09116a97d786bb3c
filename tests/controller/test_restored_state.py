"""What a backup refuses, and what a restore and a recovery keep or drop."""

import asyncio
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.config.spec import MysqlSettings
from ackctl.controller.agents.client import FleetInventory, HostInventory
from ackctl.controller.http.commands.apply import handle_apply
from ackctl.controller.http.commands.common import CommandContext
from ackctl.controller.state.backup import Backup, back_up_store, restore_store
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import CLUSTER_PREFIX, StoredCluster
from ackctl.lab.faults.store import apply_fleet_file, recover_clusters
from ackctl.lab.model import faults, liveness, restore
from ackctl.lab.model.state import Node
from ackctl.lab.waiting import wait_until
from ackctl.protocol.commands import create_record
from ackctl.protocol.configuration import FENCED_ROLE
from ackctl.protocol.record import CreationDeferred
from ackctl.protocol.recovery.modes import declare_new_cluster
from ackctl.store import StoreSettings, open_store
from ackctl.store.interface import Put, StoreError
from tests.controller.test_recovery import RECORD, create_acker, create_entry, create_primary, recover_entries
from tests.controller.test_restore import kill_controllers
from tests.model.test_store_loss import create_world_that_missed_a_forced_promotion, heal_nodes
from tests.support.controller_records import SPEC, create_resources
from tests.support.fleet_files import format_fleet_file
from tests.support.known_issues import mark_known_issue
from tests.support.stored_records import get_config_path, read_host, read_record


def restore_records(fleet, path, *records):
    values = {
        CLUSTER_PREFIX + record.name: msgspec.Raw(msgspec.json.encode(StoredCluster(record=record)))
        for record in records
    }
    path.write_bytes(msgspec.json.encode(Backup(created_at=0, values=values)))
    return restore_store(get_config_path(fleet), path, overwrites=True)


def create_large_record(name, size):
    return create_record(name, replace(SPEC, mysql=MysqlSettings({"init_connect": "x" * size})), "secret")


def test_lost_store_gets_no_backup(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(replicas=1), host_count=2)
    kill_controllers(fleet)
    for suffix in ("", "-wal", "-shm"):
        Path(f"{fleet.launcher.sqlite_path}{suffix}").unlink(missing_ok=True)
    with pytest.raises(StoreError, match="is missing"):
        back_up_store(get_config_path(fleet), tmp_path / "backup")
    assert not fleet.launcher.sqlite_path.exists()
    fleet.start_process("controller-1")
    with pytest.raises(StoreError, match="is empty"):
        back_up_store(get_config_path(fleet), tmp_path / "backup")
    assert not (tmp_path / "backup").exists()


@pytest.mark.etcd
def test_large_records_are_restored_and_an_oversized_one_deletes_nothing(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(replicas=1), host_count=2, store="etcd", etcd_member_count=1)
    kill_controllers(fleet)
    records = [create_large_record(f"db{index}", 100_000) for index in range(20)]
    assert restore_records(fleet, tmp_path / "backup", *records) == len(records)
    with pytest.raises(StoreError):
        restore_records(fleet, tmp_path / "backup", create_large_record("oversized", 1_800_000))
    assert read_record(fleet, records[-1].name).spec == records[-1].spec


async def test_restore_keeps_the_keys_of_a_nested_namespace(start_fleet, tmp_path):
    fleet = await asyncio.to_thread(start_fleet, format_fleet_file(replicas=1), host_count=2)
    kill_controllers(fleet)
    store = await open_store(StoreSettings(path=str(fleet.launcher.sqlite_path)))
    try:
        await store.compare_and_swap({}, [Put("eu/clusters/pay", b"record")])
        await asyncio.to_thread(restore_records, fleet, tmp_path / "backup")
        keys = [entry.key for entry in (await store.read_prefix("")).entries]
    finally:
        await store.close()
    assert [key for key in keys if not key.startswith("events/")] == ["eu/clusters/pay", "head"]


def test_restored_drain_and_tombstone_have_no_effect(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file("payments", "old", replicas=1), host_count=3)
    status = fleet.get_status("payments")
    (host,) = fleet.layout.get_host_specs().keys() - {instance.host for instance in status.instances}
    fleet.run_command("delete", "old", "--confirm", "old", "--wait")
    fleet.run_command("drain", host, "--wait")
    back_up_store(get_config_path(fleet), tmp_path / "backup")
    kill_controllers(fleet)
    restore_store(get_config_path(fleet), tmp_path / "backup", overwrites=True)
    fleet.start_process("controller-1")
    recover_clusters(fleet, {"payments": status.spec})
    fleet.run_command("adopt", "*", "--create")
    apply_fleet_file(fleet, {"new": status.spec})
    stored_host = read_host(fleet, host)
    assert (read_record(fleet, "new").is_managed, stored_host.is_cordoned, stored_host.is_draining) == (
        True,
        True,
        False,
    )
    fleet.kill_nodes([fleet.layout.get_node(host)])
    fleet.run_command("drain", host)


def test_backup_and_restore_do_not_count_a_deleted_cluster(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file("old", replicas=1), host_count=2)
    fleet.run_command("delete", "old", "--confirm", "old", "--wait")
    wait_until(lambda: read_record(fleet, "old").is_tombstone, "the deletion", 60)
    backup_count = back_up_store(get_config_path(fleet), tmp_path / "backup")
    kill_controllers(fleet)
    output = fleet.run_command(
        "store", "restore", str(tmp_path / "backup"), "--config", str(get_config_path(fleet)), "--overwrite"
    ).stdout
    fleet.start_process("controller-1")
    assert "no clusters" in fleet.run_command("status").stdout
    assert (backup_count, "restored 0 clusters" in output, "adopt '*' --wait" in output) == (0, True, False)


def test_unconfirmed_creation_needs_its_confirmation_after_a_restore(start_fleet, tmp_path):
    fleet = start_fleet(format_fleet_file(replicas=1), host_count=2)
    kill_controllers(fleet)
    record = replace(create_record("new", SPEC, "secret"), mode=CreationDeferred((), needs_confirmation=True))
    restore_records(fleet, tmp_path / "backup", record)
    fleet.start_process("controller-1")
    apply_fleet_file(fleet, {"new": SPEC})
    assert "adopt new --create" in fleet.run_command("adopt", "new", check=False).stderr
    fleet.run_command("adopt", "new", "--create")


async def compute_applied_values(cache, request, entries_by_host):
    """No agent knows the options of a component."""

    async def read_inventory(hosts, timeout):
        return FleetInventory(
            hosts, {host: HostInventory(host, entries_by_host.get(host, [])) for host in hosts}
        )

    async def post_request(*arguments):
        return "unknown variable"

    agents = SimpleNamespace(read_inventory=read_inventory, post_request=post_request)
    cache.catch_up = lambda timeout: asyncio.sleep(0)
    edits = await handle_apply(CommandContext(cache, agents), request)
    return {edit.name: edit.compute_value()[0] for edit in edits}


async def test_empty_store_accepts_the_options_with_which_a_cluster_runs(store):
    spec = replace(SPEC, engine="mysql", mysql=MysqlSettings({"some_component.limit": "1"}))
    (entry,) = create_primary(1, [])["a1"]
    entry = replace(entry, configuration=replace(entry.configuration, engine_settings=spec.mysql))
    hosts = {name: host.spec for name, host in create_resources("a1 a2 a3").hosts.items()}
    request = api.ApplyRequest(hosts=hosts, clusters={"pay": spec})
    values = await compute_applied_values(StoreCache(store), request, {"a1": [entry]})
    assert values["pay"].record.spec == spec


async def test_outdated_record_does_not_fix_the_address_of_a_host(store):
    cache = StoreCache(store)
    cache.hosts.values, cache.clusters.values = (
        create_resources("a1").hosts,
        {"pay": StoredCluster(record=RECORD)},
    )
    spec = replace(cache.hosts.values["a1"].spec, address="other:7400")
    values = await compute_applied_values(cache, api.ApplyRequest(hosts={"a1": spec}), {})
    assert values["a1"].spec == spec


def test_recovered_replica_that_does_not_serve_needs_the_check_of_its_settings():
    record = recover_entries(
        create_primary(1, [2]) | create_acker(2, source=1) | create_entry(3, FENCED_ROLE)
    )
    assert [name for name, item in record.instances.items() if item.needs_settings_check] == ["pay-3"]


def test_transaction_count_of_a_history_is_unknown_until_its_servers_run():
    world, names = create_world_that_missed_a_forced_promotion(), ("db-3", "db-4")

    def describe_history():
        restore.apply_fleet_file(world)
        return world.store.record.mode.conflicting_histories[1].describe()

    heal_nodes(world)
    for name in names:
        faults.kill_process(world, name)
    assert restore.review_hosts(world)
    assert describe_history().endswith("transactions=unknown)")
    for name in names:
        world.nodes[name].incarnation = f"restarted-{name}"
    assert describe_history().endswith(f"transactions={world.nodes['db-3'].held.bit_count()})")


@mark_known_issue("once the list of hosts is confirmed, a cluster on omitted hosts looks like a new one")
def test_fleet_file_without_any_host_of_a_lost_cluster_creates_no_second_one():
    world = liveness.create_ready_world(2, 1, 1)
    restore.restore_store(world, None)
    world.nodes["spare"] = Node("spare", "a")
    assert not declare_new_cluster(
        "db", world.record.spec, "other", restore._read_inventory(world)
    ).is_managed
