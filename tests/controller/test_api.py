"""The API of two controllers. No agent runs, so the records change only through requests."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.api.client import ApiError, Client, ClientSettings
from ackctl.controller.main import serve_controller
from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state.schema import EVENT_PREFIX
from ackctl.store import StoreSettings
from ackctl.store.interface import StoreUnavailableError
from ackctl.store.sqlite.client import SqliteStore
from ackctl.transport.client import create_session
from ackctl.transport.settings import SecuritySettings
from tests.support.controller_records import SPEC

MAX_EVENT_BATCHES = 20


class Controller:
    def __init__(self, address, security):
        self.address, self.security = address, security
        self._client = Client(ClientSettings(controllers=(address,), security=security))

    async def call(self, route, **fields):
        return await asyncio.to_thread(self._client.call, route, route.request_type(**fields))

    async def get_replica_counts(self):
        return {status.name: status.spec.replicas for status in (await self.call(api.STATUS)).clusters}


@pytest.fixture
async def controllers(tmp_path):
    security = SecuritySettings(
        token_file=str(tmp_path / "token"), read_only_token_file=str(tmp_path / "read.token")
    )
    settings = ControllerSettings(
        store=StoreSettings(path=str(tmp_path / "store.db")),
        security=security,
        listen_address="127.0.0.1:0",
        max_event_batches=MAX_EVENT_BATCHES,
    )
    addresses, tasks, controllers = asyncio.Queue(), [], []
    for name in ("first", "second"):
        tasks.append(
            asyncio.create_task(serve_controller(replace(settings, name=name), addresses.put_nowait))
        )
        controllers.append(Controller(await asyncio.wait_for(addresses.get(), 30), security))
    clusters = {"pay": SPEC, "ads": replace(SPEC, labels={"tier": "2"})}
    await controllers[0].call(api.APPLY, clusters=clusters)
    yield controllers
    for task in tasks:
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task


async def test_each_controller_reads_the_changes_of_the_other(controllers):
    for replicas in range(3, 9):
        writer, reader = controllers if replicas % 2 else controllers[::-1]
        await writer.call(api.RESIZE, clusters=("*",), replicas=replicas)
        assert await reader.get_replica_counts() == {"ads": replicas, "pay": replicas}


@pytest.mark.parametrize(
    ("spec", "message"),
    [
        (replace(SPEC, replicas=1, ack_count=2, ack_floor=2), "replicas=1 is below ack_floor=2"),
        (replace(SPEC, engine="mysql"), "engine cannot change"),
    ],
)
async def test_apply_with_one_invalid_cluster_changes_nothing(controllers, spec, message):
    with pytest.raises(ApiError, match=message) as caught:
        await controllers[0].call(
            api.APPLY, clusters={"new": SPEC, "ads": replace(SPEC, replicas=5), "pay": spec}
        )
    assert caught.value.code == "invalid"
    assert await controllers[1].get_replica_counts() == {"ads": 2, "pay": 2}


@pytest.mark.parametrize("first_replicas", [2, 3], ids=["unchanged", "changed"])
async def test_delayed_retry_does_not_undo_a_newer_spec(controllers, first_replicas):
    fields = {"clusters": ("pay",), "replicas": first_replicas, "idempotency_key": "first"}
    response = await controllers[0].call(api.RESIZE, **fields)
    await controllers[0].call(api.RESIZE, clusters=("pay",), replicas=5)
    assert await controllers[1].call(api.RESIZE, **fields) == response
    with pytest.raises(ApiError, match="used for a different request"):
        await controllers[1].call(api.RESIZE, **fields | {"replicas": 7})
    assert (await controllers[0].get_replica_counts())["pay"] == 5


async def test_invalid_or_repeated_throttle_keeps_the_current_one(controllers):
    fields = {"clusters": ("pay",), "mode": "suspended", "idempotency_key": "first"}
    await controllers[0].call(api.THROTTLE, **fields)
    await controllers[0].call(api.THROTTLE, clusters=("*",), mode="rate", rate=10**7)
    await controllers[1].call(api.THROTTLE, **fields)
    for invalid_fields, message in (
        ({"mode": "rate"}, "needs a rate"),
        ({"mode": "unpaced", "rate": 10**7}, "no other mode takes one"),
        ({"mode": "rate", "rate": 0}, "expected 1MB/s to 1TB/s"),
        ({"mode": "suspended", "duration": 0}, "expected 1s to 168h"),
        ({"mode": "suspended", "duration": 1e300}, "expected 1s to 168h"),
        ({"mode": "reset", "duration": 60}, "takes no duration"),
    ):
        with pytest.raises(ApiError, match=message):
            await controllers[0].call(api.THROTTLE, clusters=("pay",), **invalid_fields)
    statuses = (await controllers[1].call(api.STATUS)).clusters
    assert [(item.throttle.mode, item.throttle.rate) for item in statuses] == [("rate", 10**7)] * 2


async def test_one_of_concurrent_changes_meets_the_expected_generation(controllers):
    calls = [
        controllers[index % 2].call(api.RESIZE, clusters=("pay",), replicas=3 + index, expected_generation=1)
        for index in range(4)
    ]
    results = await asyncio.gather(*calls, return_exceptions=True)
    assert sorted(getattr(result, "code", "stored") for result in results) == ["conflict"] * 3 + ["stored"]


@pytest.fixture
def is_history_readable(monkeypatch):
    is_readable, read_prefix = asyncio.Event(), SqliteStore.read_prefix

    async def read_prefix_or_fail(store, prefix, **options):
        if prefix == EVENT_PREFIX and not is_readable.is_set():
            raise StoreUnavailableError("no answer")
        return await read_prefix(store, prefix, **options)

    monkeypatch.setattr(SqliteStore, "read_prefix", read_prefix_or_fail)
    return is_readable


async def test_only_the_events_request_waits_for_the_event_history(is_history_readable, controllers):
    events_call = asyncio.create_task(controllers[1].call(api.EVENTS, cluster="pay", after=0))
    await controllers[1].call(api.RESIZE, clusters=("pay",), replicas=3)
    assert await controllers[0].get_replica_counts() == {"ads": 2, "pay": 3}
    assert not events_call.done()
    is_history_readable.set()
    assert [event.kind for event in (await events_call).events if event.kind != "blocked"] == [
        "apply",
        "resize",
    ]


async def test_selection_by_label_and_suggestion_for_a_misspelled_name(controllers):
    response = await controllers[0].call(api.PAUSE, labels=("tier=2",))
    assert [(result.name, result.outcome) for result in response.results] == [("ads", "changed")]
    with pytest.raises(ApiError, match="did you mean 'pay'"):
        await controllers[0].call(api.STATUS, clusters=("payy",))
    with pytest.raises(ApiError, match="needs clusters or labels"):
        await controllers[0].call(api.PAUSE)


async def test_missing_capacity_is_a_reported_state(controllers):
    response = await controllers[1].call(api.WAIT, timeout=30)
    assert not response.is_ready
    assert {(status.state, status.reason_code) for status in response.clusters} == {
        ("blocked", "no_capacity")
    }


async def test_follow_returns_a_later_event_with_its_actor(controllers):
    await controllers[0].call(api.WAIT, timeout=30)
    cursor = (await controllers[0].call(api.EVENTS)).cursor

    async def follow_until_pause(cursor):
        while True:
            response = await controllers[1].call(api.EVENTS, cluster="pay", after=cursor, timeout=30)
            if events := [event for event in response.events if event.kind == "pause"]:
                return events
            cursor = response.cursor

    events, _ = await asyncio.gather(
        follow_until_pause(cursor), controllers[0].call(api.PAUSE, clusters=("*",))
    )
    assert [(event.cluster, event.actor.startswith("local:")) for event in events] == [("pay", True)]


async def test_event_log_keeps_only_its_newest_batches(controllers):
    for index in range(2 * MAX_EVENT_BATCHES):
        await controllers[0].call(api.RESIZE, clusters=("pay",), replicas=3 + index % 2)
    async with asyncio.timeout(30):
        while len(events := (await controllers[1].call(api.EVENTS)).events) > MAX_EVENT_BATCHES:
            await asyncio.sleep(0.1)
    assert events[-1].details["generation"] == 2 * MAX_EVENT_BATCHES + 1


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("POST", "/v1/resize", b"{"),
        ("POST", "/v1/resize", b'{"clusters": ["\xff"]}'),
        ("POST", "/v1/resize", b'{"clusters": ["pay"], "replica": 3}'),
        ("POST", "/v1/resize", b'{"clusters": ["pay"], "replicas": 99999999999999999999999}'),
        ("POST", "/v1/pause", b'{"clusters": ["pay"], "idempotency_key": "a/b"}'),
        pytest.param("POST", "/v1/apply", b" " * (api.MAX_REQUEST_SIZE + 1), id="oversized"),
        ("GET", "/v1/wait?timeout=nan", None),
        ("GET", "/v1/events?after=-1", None),
        ("GET", "/v1/status?labels=tier", None),
    ],
)
@pytest.mark.filterwarnings("ignore:Sending a large body")
async def test_malformed_request_gets_an_error(controllers, method, path, body):
    controller = controllers[0]
    async with create_session(controller.security) as session:
        response = await session.request(method, f"http://{controller.address}{path}", data=body)
        assert (response.status, (await response.json())["code"]) == (400, "invalid")


async def test_read_only_token_reads_but_cannot_change(controllers):
    security = SecuritySettings(token_file=controllers[0].security.read_only_token_file)
    reader = Controller(controllers[0].address, security)
    with pytest.raises(ApiError) as caught:
        await reader.call(api.RESIZE, clusters=("pay",), replicas=3)
    assert caught.value.code == "forbidden"
    assert await reader.get_replica_counts() == {"ads": 2, "pay": 2}


@pytest.mark.parametrize(("dry_run", "expected_code"), [(False, "forbidden"), (True, "not_found")])
async def test_read_only_token_only_checks_a_log_reader(controllers, dry_run, expected_code):
    security = SecuritySettings(token_file=controllers[0].security.read_only_token_file)
    reader, gtid_set = Controller(controllers[0].address, security), "3e11fa47-71ca-11e1-9e33-c80aa9429562:1"
    with pytest.raises(ApiError) as caught:
        await reader.call(api.RESUME_READER, cluster="unknown", gtid_set=gtid_set, dry_run=dry_run)
    assert caught.value.code == expected_code
