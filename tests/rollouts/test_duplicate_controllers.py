"""Two runners of one rollout on one store. Neither cache has a watch, so each can be outdated."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions
from ackctl.config.limits import FleetLimits
from ackctl.controller.rollouts.changes import compare_specs
from ackctl.controller.rollouts.creation import create_rollout
from ackctl.controller.rollouts.decisions import cancel_rollout
from ackctl.controller.rollouts.runner import RolloutRunner
from ackctl.controller.rollouts.writer import commit_rollout
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import StoredCluster
from ackctl.controller.state.writer import commit_cluster
from ackctl.protocol.commands import create_record, set_paused
from ackctl.protocol.safety.guard import Command
from ackctl.store import StoreSettings, open_store
from tests.support.api_statuses import create_status
from tests.support.controller_records import SPEC, create_resources

ROLLOUT = create_rollout(
    api.ResizeRequest(rollout=RolloutOptions(canary_count=0, max_concurrent=1)),
    dict.fromkeys("ab", compare_specs(SPEC, replace(SPEC, replicas=8))),
    FleetLimits(),
    "alice",
    0,
)


@pytest.fixture
async def store(tmp_path):
    store = await open_store(StoreSettings(path=str(tmp_path / "store.db")))
    for name in ROLLOUT.entries:
        await put_record(store, create_record(name, SPEC, "secret"))
    yield store
    await store.close()


async def load_cache(store):
    cache = StoreCache(store)
    cache.events.add_history(())
    for entry in (await store.read_prefix("")).entries:
        await cache.refresh_key(entry.key)
    return cache


async def put_record(store, record):
    cache = await load_cache(store)
    assert await commit_cluster(cache, create_resources(""), StoredCluster(record=record), Command(), "", [])


async def create_runner(store):
    async def get_status(selection):
        return api.StatusResponse(clusters=tuple(map(create_status, selection.clusters)))

    context = SimpleNamespace(
        cache=await load_cache(store),
        resources=create_resources(""),
        clock=SimpleNamespace(is_stalled=False),
        controller_name="controller",
    )
    return RolloutRunner(ROLLOUT.name, context, SimpleNamespace(get_status=get_status))


async def read_generations(store):
    return [cluster.record.generation for cluster in (await load_cache(store)).clusters.values.values()]


async def test_controllers_with_different_views_share_one_concurrency_limit(store):
    assert await commit_rollout(await load_cache(store), None, ROLLOUT, "alice")
    outdated_runner = await create_runner(store)
    await put_record(store, set_paused(create_record("a", SPEC, "secret"), True))
    current_runner = await create_runner(store)
    await put_record(store, create_record("a", SPEC, "secret"))
    for runner in (current_runner, outdated_runner) * 3:
        await runner.run_pass()
    assert await read_generations(store) == [1, 2]


@pytest.mark.parametrize(
    ("interrupt_rollout", "expected_generation"),
    [
        (lambda rollout: rollout, 2),
        (lambda rollout: cancel_rollout(rollout, 0, reverts=False), 1),
        (lambda rollout: rollout.skip_clusters({"a": "superseded"}), 1),
    ],
)
async def test_outdated_controller_changes_no_cluster_after_a_cancel(
    store, interrupt_rollout, expected_generation
):
    cache, started = (
        await load_cache(store),
        replace(ROLLOUT.replace_states({"a": "changing"}), canaries_done_at=0),
    )
    assert await commit_rollout(cache, None, started, "alice")
    outdated_runner = await create_runner(store)
    assert await commit_rollout(cache, started, interrupt_rollout(started), "alice")
    await outdated_runner.run_pass()
    assert await read_generations(store) == [expected_generation, 1]
