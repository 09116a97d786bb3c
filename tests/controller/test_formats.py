"""Values of other releases, and restores that are interrupted."""

import asyncio
import json
import subprocess
from unittest import mock

import msgspec
import pytest
import tomli_w

from ackctl.controller.state import backup, schema
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.writer import commit_cluster
from ackctl.lab.local.nodes import ACKCTL_COMMAND
from ackctl.protocol.commands import create_record
from ackctl.protocol.safety.guard import Command
from ackctl.store import StoreSettings, open_store
from ackctl.store.interface import Put, StoreError, StoreUnavailableError
from ackctl.transport.settings import SettingsError
from tests.support.controller_records import SPEC, create_placed_record, create_resources
from tests.support.etcd_cluster import EtcdCluster

CLUSTER = schema.StoredCluster(record=create_placed_record("pay", "a1"))
CLUSTER_JSON = msgspec.json.encode(CLUSTER)
NEWER_VALUES = {
    "format_version=6": CLUSTER_JSON.replace(b'"format_version":5', b'"format_version":6'),
    "unknown field `future`": CLUSTER_JSON.replace(b'"lifecycle"', b'"future":1,"lifecycle"'),
}


@pytest.fixture(params=["sqlite", pytest.param("etcd", marks=pytest.mark.etcd)])
def store_settings(request, tmp_path):
    if request.param == "sqlite":
        yield StoreSettings(path=str(tmp_path / "store.db"))
    else:
        with EtcdCluster(tmp_path) as cluster:
            yield cluster.settings


@pytest.fixture
async def store(store_settings):
    store = await open_store(store_settings)
    yield store
    await store.close()


@pytest.fixture
def config_path(tmp_path, store_settings):
    settings = {
        "listen_address": "127.0.0.1:0",
        "store": msgspec.to_builtins(store_settings),
        "security": {"token_file": str(tmp_path / "token")},
    }
    (tmp_path / "controller.toml").write_text(tomli_w.dumps(settings))
    return tmp_path / "controller.toml"


async def restore_values(config_path, values, format_version=2, **options):
    path = config_path.with_name("backup")
    values = {key: json.loads(value) for key, value in values.items()}
    path.write_text(json.dumps({"format_version": format_version, "created_at": 0, "values": values}))
    return await asyncio.to_thread(backup.restore_store, config_path, path, **options)


async def create_cluster(store, name):
    cluster = schema.StoredCluster(record=create_record(name, SPEC, "secret"))
    return await commit_cluster(StoreCache(store), create_resources(""), cluster, Command(), "tester", [])


async def read_exit_message(config_path):
    command = [*ACKCTL_COMMAND, "controller", "--config", config_path]
    result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1
    return result.stderr


def test_every_struct_that_is_rewritten_refuses_unknown_fields():
    _, structs = msgspec.json.schema_components(
        [schema.StoredCluster, schema.StoredHost, schema.StoredLimits]
    )
    objects = {name: struct for name, struct in structs.items() if struct.get("type") == "object"}
    assert "Configuration" in objects
    assert [name for name, struct in objects.items() if struct.get("additionalProperties", True)] == []


@pytest.mark.parametrize("message", NEWER_VALUES)
async def test_value_of_a_newer_release_is_neither_rewritten_nor_restored(store, config_path, message):
    await store.compare_and_swap({}, [Put("clusters/pay", NEWER_VALUES[message])])
    snapshot = await store.read_prefix("")
    assert message in await read_exit_message(config_path)
    with pytest.raises(StoreError, match=message):
        await create_cluster(store, "pay")
    with pytest.raises(SettingsError, match=message):
        await restore_values(config_path, {"clusters/pay": NEWER_VALUES[message]}, overwrites=True)
    with pytest.raises(SettingsError, match="format_version=6"):
        await restore_values(config_path, {}, format_version=6, overwrites=True)
    assert await store.read_prefix("") == snapshot


async def test_interrupted_restore_stops_controllers_until_it_is_repeated(store, config_path):
    write_batches = backup.write_batches

    async def fail_after_clusters(store, writes, *arguments, **options):
        await write_batches(store, writes, *arguments, **options)
        if await store.read_key("clusters/pay"):
            raise StoreUnavailableError("no answer")

    with (
        mock.patch.object(backup, "write_batches", fail_after_clusters),
        pytest.raises(StoreUnavailableError),
    ):
        await restore_values(config_path, {"clusters/pay": CLUSTER_JSON})
    snapshot = await store.read_prefix("")
    assert "complete `ackctl store restore` first" in await read_exit_message(config_path)
    assert not await create_cluster(store, "ads")
    with pytest.raises(StoreError, match="was interrupted"):
        await asyncio.to_thread(backup.back_up_store, config_path, config_path.with_name("partial"))
    assert await store.read_prefix("") == snapshot

    assert await restore_values(config_path, {"clusters/pay": CLUSTER_JSON}) == 1
    assert await create_cluster(store, "ads")
