"""Repeated and overlapping commands, on a real store without a control loop."""

import asyncio
import contextlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.rollouts import RolloutOptions
from ackctl.config.validation import ValidationError
from ackctl.controller.agents.client import FleetInventory
from ackctl.controller.http.command_service import ChangeService
from ackctl.controller.http.errors import RequestError
from ackctl.controller.rollouts.changes import apply_change
from ackctl.controller.rollouts.writer import commit_rollout
from ackctl.controller.state.cache import StoreCache
from ackctl.controller.state.schema import CLUSTER_PREFIX, HOST_PREFIX, StoredCluster, create_put
from ackctl.protocol.commands import create_record
from ackctl.protocol.configuration import Disposition
from ackctl.protocol.lifecycle_commands import request_decommission, request_restart
from ackctl.protocol.record import Decommission
from ackctl.store import StoreSettings, open_store
from ackctl.store.interface import Delete, Put
from tests.support.controller_records import SPEC, create_resources
from tests.support.planned_cluster import PlannedCluster, get_kinds

RAISED_SPEC = replace(SPEC, ack_count=2, ack_floor=2)
HOSTS = "a1 b1 c1 a2 b2 c2"
CANARY = RolloutOptions(canary_count=1)


class StoredFleet:
    def __init__(self, cache):
        async def read_inventory(hosts, timeout):
            return FleetInventory(hosts, {})

        self.cache = cache
        agents = SimpleNamespace(read_inventory=read_inventory)
        self._service = ChangeService(cache, create_resources(HOSTS), None, agents)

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
    hosts = create_resources(HOSTS).hosts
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


@pytest.mark.parametrize("rollout", [None, CANARY])
@pytest.mark.parametrize("selection", [{"clusters": ("db*",)}, {"labels": ("tier=gold",)}])
async def test_repeated_key_leaves_a_newer_cluster_alone(fleet, selection, rollout):
    spec = replace(RAISED_SPEC, labels={"tier": "gold"})
    fields = selection | {"ack_floor": 1, "idempotency_key": "ticket", "rollout": rollout}
    await fleet.create_cluster("db", spec)
    response = await fleet.execute_change(api.RESIZE, **fields)
    await fleet.create_cluster("db-new", spec)
    assert (await fleet.execute_change(api.RESIZE, **fields)).results == response.results
    assert fleet.get_record("db-new").spec == spec


async def test_retire_is_repeatable_only_with_its_key(fleet):
    await fleet.execute_change(api.CORDON, hosts=("a1",))
    response = await fleet.execute_change(api.RETIRE, hosts=("a1",), idempotency_key="ticket")
    assert await fleet.execute_change(api.RETIRE, hosts=("a1",), idempotency_key="ticket") == response
    with pytest.raises(RequestError, match="no host matches"):
        await fleet.execute_change(api.RETIRE, hosts=("a1",))


async def list_apply_warnings(fleet, replicas):
    return (await fleet.execute_change(api.APPLY, clusters={"db": replace(SPEC, replicas=replicas)})).warnings


async def test_apply_warns_of_a_resize_that_precedes_a_cancelled_one(fleet):
    await fleet.create_cluster("db", SPEC)
    for replicas in (3, 8):
        await fleet.execute_change(api.RESIZE, clusters=("db",), replicas=replicas)
    await fleet.execute_change(api.CANCEL, clusters=("db",))
    assert await list_apply_warnings(fleet, 2) == ("db: this file undoes a resize: replicas 3->2",)


async def test_apply_warns_of_a_resize_that_follows_one_which_the_file_has_taken_over(fleet):
    await fleet.create_cluster("db", SPEC)
    await fleet.execute_change(api.RESIZE, clusters=("db",), replicas=5)
    response = await fleet.execute_change(api.APPLY, clusters={"db": replace(SPEC, replicas=5)})
    assert (response.results[0].outcome, response.warnings) == ("unchanged", ())
    await fleet.execute_change(api.RESIZE, clusters=("db",), replicas=3)
    assert await list_apply_warnings(fleet, 5) == ("db: this file undoes a resize: replicas 3->5",)


LOWERING = {"clusters": ("db",), "ack_count": 1, "ack_floor": 1}


async def start_lowering(fleet, options, state="pending"):
    """Return a rollout that lowers the floor of `db`. In a later `state`, that resize is complete."""
    await fleet.create_cluster("db")
    await fleet.execute_change(api.RESIZE, **LOWERING, rollout=options)
    (rollout,) = fleet.cache.list_unfinished_rollouts()
    if state != "pending":
        await fleet.create_cluster("db", SPEC)
    assert await commit_rollout(fleet.cache, rollout, rollout.replace_states({"db": state}), "")
    return fleet.cache.list_unfinished_rollouts()[0]


@pytest.mark.parametrize("options", [None, CANARY])
@pytest.mark.parametrize(
    ("route", "fields"), [(api.RESIZE, LOWERING), (api.APPLY, {"clusters": {"db": SPEC}})]
)
async def test_retry_does_not_bypass_a_halt(fleet, route, fields, options):
    rollout = await start_lowering(fleet, CANARY)
    assert await commit_rollout(fleet.cache, rollout, rollout.halt_after_restore(), "")
    await fleet.execute_change(route, **fields, rollout=options)
    assert fleet.get_record("db").spec == RAISED_SPEC
    assert fleet.cache.list_unfinished_rollouts() == [rollout.halt_after_restore()]


@pytest.mark.parametrize(
    ("route", "fields"),
    [
        (api.RESIZE, LOWERING),
        (api.RESIZE, {"clusters": ("db",), "ack_floor": 1}),
        (api.APPLY, {"clusters": {"db": SPEC}}),
    ],
)
async def test_repeated_schedule_keeps_the_revert(fleet, route, fields):
    rollout = await start_lowering(fleet, RolloutOptions(revert_at=2**32), "done")
    await fleet.execute_change(route, **fields, rollout=RolloutOptions(revert_at=2**32))
    with pytest.raises(RequestError, match="has scheduled"):
        await fleet.execute_change(route, **fields, rollout=RolloutOptions(revert_at=2**32 + 1))
    assert fleet.cache.list_unfinished_rollouts() == [rollout]


async def test_cancel_of_a_complete_change_is_refused_and_keeps_the_revert(fleet):
    rollout = await start_lowering(fleet, CANARY, "changing")
    with pytest.raises(ValidationError, match="no resize is in progress"):
        await fleet.execute_change(api.CANCEL, clusters=("db",))
    assert fleet.cache.list_unfinished_rollouts() == [rollout]


async def test_cancel_of_a_restart_keeps_the_revert(fleet):
    rollout = await start_lowering(fleet, RolloutOptions(revert_at=2**32), "done")
    await fleet.put_record(request_restart(fleet.get_record("db")))
    await fleet.execute_change(api.CANCEL, clusters=("db",))
    assert fleet.cache.list_unfinished_rollouts() == [rollout]


@pytest.mark.parametrize("state", ["pending", "changing"])
async def test_cancel_of_a_restart_keeps_a_revert_that_has_yet_to_reach_the_cluster(fleet, state):
    rollout = await start_lowering(fleet, RolloutOptions(revert_at=2**32), "done")
    reverting = replace(rollout, phase="reverting").replace_states({"db": state})
    assert await commit_rollout(fleet.cache, rollout, reverting, "")
    await fleet.put_record(request_restart(fleet.get_record("db")))
    await fleet.execute_change(api.CANCEL, clusters=("db",))
    assert (fleet.cache.list_unfinished_rollouts(), fleet.get_record("db").restart) == ([reverting], None)


async def test_cancel_withdraws_the_deletion_of_a_cluster_that_awaits_a_rollout(fleet):
    await start_lowering(fleet, CANARY)
    await fleet.create_cluster("db", decommission=Decommission(Disposition.DELETION, stopped_at=1.0))
    await fleet.execute_change(api.CANCEL, clusters=("db",))
    assert fleet.get_record("db").decommission is None


async def test_uncordon_withdraws_the_replacements_of_a_staged_drain(fleet):
    cluster = PlannedCluster(HOSTS)
    hosts = (cluster.record.primary_instance.placement.host,)
    await fleet.put_record(cluster.record)
    await fleet.execute_change(api.DRAIN, hosts=hosts, rollout=CANARY)
    (rollout,) = fleet.cache.list_unfinished_rollouts()
    cluster.record = apply_change(cluster.record, rollout.get_change("db"))
    assert "start_clone" in get_kinds(cluster.run_for(0.5))
    await fleet.put_record(cluster.record)
    await fleet.execute_change(api.UNCORDON, hosts=hosts)
    cluster.record = fleet.get_record("db")
    assert "promote" not in get_kinds(cluster.run_for(10))
    assert list(cluster.record.instances) == ["db-1", "db-2", "db-3"]


async def test_deletion_of_a_lost_cluster_is_blocked_until_its_hosts_are_retired(fleet):
    cluster = PlannedCluster(HOSTS)
    hosts = tuple(instance.placement.host for instance in cluster.record.instances.values())
    cluster.unreachable = set(cluster.record.instances)
    await fleet.put_record(cluster.record)
    await fleet.execute_change(api.CORDON, hosts=hosts)
    with pytest.raises(ValidationError, match="is in use"):
        await fleet.execute_change(api.RETIRE, hosts=hosts)
    cluster.record = request_decommission(cluster.record, Disposition.DELETION)
    for host in hosts:
        cluster.run_for(1)
        assert cluster.outcome.reason.code == "deletion_unconfirmed"
        await fleet.put_record(cluster.record)
        await fleet.execute_change(api.RETIRE, hosts=(host,))
        cluster.record = fleet.get_record("db")
        del cluster.resources.hosts[host]
    cluster.run_for(1)
    assert cluster.record.is_tombstone


@pytest.mark.parametrize("rollout", [None, CANARY])
async def test_key_without_a_stored_selection_changes_no_further_cluster(fleet, rollout):
    fields = {"clusters": ("db*",), "ack_floor": 1, "idempotency_key": "ticket", "rollout": rollout}
    await fleet.create_cluster("db")
    await fleet.execute_change(api.RESIZE, **fields)
    (entry,) = (await fleet.cache.store.read_prefix("requests/ticket/selection/")).entries
    assert await fleet.cache.commit_transaction({}, [Delete(entry.key)], None)
    await fleet.create_cluster("db-new")
    with pytest.raises(RequestError, match="use a new key"):
        await fleet.execute_change(api.RESIZE, **fields)
    assert fleet.get_record("db-new").spec == RAISED_SPEC
