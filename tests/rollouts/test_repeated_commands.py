"""Repeated and overlapping commands, on a real store without a control loop."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions
from ackctl.controller.agents.client import FleetInventory
from ackctl.controller.http.command_service import ChangeService
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import CLUSTER_PREFIX, HOST_PREFIX, StoredCluster, create_put
from ackctl.protocol.commands import create_record
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.record import Decommission
from ackctl.store import StoreSettings, open_store
from ackctl.store.interface import Put
from tests.support.controller_records import SPEC, create_resources

RAISED_SPEC = replace(SPEC, ack_count=2, ack_floor=2)
CANARY = RolloutOptions(canary_count=1)


class StoredFleet:
    def __init__(self, cache):
        async def read_inventory(hosts, timeout):
            return FleetInventory(hosts, {})

        self.cache = cache
        agents = SimpleNamespace(read_inventory=read_inventory)
        self._service = ChangeService(cache, create_resources("a1 b1 c1"), None, agents)

    async def execute_change(self, route, **fields):
        return await self._service.execute_change(route, route.request_type(**fields), "alice")

    async def put_record(self, record):
        put = Put(CLUSTER_PREFIX + record.name, msgspec.json.encode(StoredCluster(record=record)))
        assert await self.cache.commit_transaction({}, [put], None)

    async def create_cluster(self, name, spec=RAISED_SPEC, **fields):
        await self.put_record(replace(create_record(name, spec, "secret"), completed_generation=1, **fields))

    def get_record(self, name):
        return self.cache.clusters.values[name].record


@pytest.fixture
async def fleet(tmp_path):
    store = await open_store(StoreSettings(path=str(tmp_path / "store.db")))
    hosts = create_resources("a1 b1 c1").hosts
    await store.compare_and_swap({}, [create_put(HOST_PREFIX + name, host) for name, host in hosts.items()])
    cache = StoreCache(store)
    watch = asyncio.create_task(cache.follow_store())
    await cache.has_snapshot.wait()
    yield StoredFleet(cache)
    watch.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await watch
    await store.close()


async def test_apply_with_a_rollout_creates_a_cluster_under_a_freed_name_at_once(fleet):
    await fleet.create_cluster("db", decommission=Decommission(Disposition.DELETION, is_final=True))
    response = await fleet.execute_change(api.APPLY, clusters={"db": SPEC}, rollout=CANARY)
    assert response.rollout is None
    assert not fleet.get_record("db").is_tombstone
