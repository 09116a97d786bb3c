"""Commands on clusters that an unfinished rollout changes."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions
from ackctl.config.limits import FleetLimits
from ackctl.controller.agents.client import FleetInventory
from ackctl.controller.http.command_service import ChangeService
from ackctl.controller.rollouts.changes import apply_change, compare_specs
from ackctl.controller.rollouts.creation import create_rollout
from ackctl.controller.rollouts.submission import RolloutSubmission
from ackctl.controller.rollouts.writer import commit_rollout
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import HOST_PREFIX, StoredCluster, create_put
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.commands import create_record
from ackctl.protocol.record import Recovering
from ackctl.protocol.safety.guard import Command
from ackctl.store import StoreSettings, open_store
from tests.support.controller_records import SPEC, create_resources

RAISED_SPEC = replace(SPEC, ack_count=2, ack_floor=2)


@pytest.fixture
async def cache(tmp_path):
    store = await open_store(StoreSettings(path=str(tmp_path / "store.db")))
    hosts = create_resources("a1 b1 c1").hosts
    await store.compare_and_swap({}, [create_put(HOST_PREFIX + name, host) for name, host in hosts.items()])
    cache = StoreCache(store)
    watch = asyncio.create_task(cache.follow_store())
    await cache.has_snapshot.wait()
    yield cache
    watch.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await watch
    await store.close()


async def put_record(cache, record):
    assert await commit_cluster(cache, create_resources(""), StoredCluster(record=record), Command(), "", [])


async def start_rollout(cache, before, after, **fields):
    """Return the record as the rollout will change it."""
    record = replace(create_record("db", before, "secret"), completed_generation=1, **fields)
    await put_record(cache, record)
    request, change = api.ApplyRequest(rollout=RolloutOptions(canary_count=0)), compare_specs(before, after)
    assert await commit_rollout(
        cache, None, create_rollout(request, {"db": change}, FleetLimits(), "", 0), ""
    )
    return apply_change(record, change)


async def execute_change(cache, route, request, concurrent_record=None):
    async def read_inventory(hosts, timeout):
        if concurrent_record:
            await put_record(cache, concurrent_record)
        return FleetInventory(hosts, {})

    service = ChangeService(cache, create_resources(""), None, SimpleNamespace(read_inventory=read_inventory))
    await service.execute_change(route, request, "alice")
    return cache.clusters.values["db"].record.spec


async def test_apply_keeps_the_floor_that_a_rollout_raises_during_the_request(cache):
    record = await start_rollout(cache, SPEC, RAISED_SPEC)
    request = api.ApplyRequest(clusters={"db": RAISED_SPEC})
    assert await execute_change(cache, api.APPLY, request, record) == RAISED_SPEC


async def test_cancel_restores_the_floor_that_a_rollout_lowers_during_the_request(cache, monkeypatch):
    record = await start_rollout(cache, RAISED_SPEC, SPEC)
    commit_rollouts = RolloutSubmission.commit_rollouts

    async def commit_after_the_change(submission):
        await put_record(cache, record)
        await commit_rollouts(submission)

    monkeypatch.setattr(RolloutSubmission, "commit_rollouts", commit_after_the_change)
    assert await execute_change(cache, api.CANCEL, api.CancelRequest(clusters=("db",))) == RAISED_SPEC


async def test_record_that_awaits_its_recovery_takes_the_values_of_the_file(cache):
    await start_rollout(cache, SPEC, RAISED_SPEC, mode=Recovering(needs_fleet_file=True))
    assert (
        await execute_change(cache, api.APPLY, api.ApplyRequest(clusters={"db": RAISED_SPEC})) == RAISED_SPEC
    )
    (rollout,) = cache.list_unfinished_rollouts()
    assert rollout.entries["db"].state == "pending"
