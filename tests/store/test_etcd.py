import asyncio
import contextlib
import signal

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

from ackctl.store import StoreSettings, open_store
from ackctl.store.etcd import client
from ackctl.store.interface import ABSENT, Delete, Put, StoreUnavailableError
from ackctl.transport.settings import SettingsError
from tests.support.etcd_cluster import EtcdCluster

pytestmark = pytest.mark.etcd


async def start_members(exit_stack, handlers):
    endpoints = []
    for handler in handlers:
        application = web.Application()
        application.router.add_post("/v3/{route:.*}", handler)
        endpoints.append(f"127.0.0.1:{(await exit_stack.enter_async_context(TestServer(application))).port}")
    return StoreSettings(kind="etcd", endpoints=tuple(endpoints), request_timeout_seconds=11)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_requests_and_watches_leave_a_failed_member(
    tmp_path, exit_stack, connect, create_mirror, signal_number
):
    cluster = exit_stack.enter_context(EtcdCluster(tmp_path, member_count=3))
    store = await connect(cluster.settings)
    mirror = await create_mirror(await connect(cluster.settings), "", {})
    await store.compare_and_swap({}, [Put("a", b"1")])
    await mirror.wait_for_values({"a": b"1"})
    cluster.processes[0].send_signal(signal_number)
    async with asyncio.timeout(60):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await store.compare_and_swap({}, [Put("a", b"2")])
                break
    await mirror.wait_for_values({"a": b"2"})


@pytest.mark.parametrize("is_probe_slow", [False, True], ids=["disk", "network"])
async def test_slow_member_has_the_whole_timeout(exit_stack, connect, is_probe_slow):
    transactions = []

    async def answer_slowly(request):
        if is_transaction := request.path == "/v3/kv/txn":
            transactions.append(request.url)
        await asyncio.sleep(4 if is_transaction or is_probe_slow else 0)
        return web.json_response({"header": {"revision": "7"}, "succeeded": True})

    store = await connect(await start_members(exit_stack, [answer_slowly] * 3))
    assert await store.compare_and_swap({"a": ABSENT}, [Put("a", b"")]) == 7
    assert len(transactions) == 1


async def test_read_leaves_a_member_whose_disk_hangs(exit_stack, connect):
    async def answer_from_memory(request):
        if request.path != "/v3/cluster/member/list":
            await asyncio.Future()
        return web.json_response({"header": {}})

    async def answer_at_once(request):
        return web.json_response({"header": {"revision": "7"}})

    store = await connect(await start_members(exit_stack, [answer_from_memory] * 2 + [answer_at_once]))
    assert (await store.read_prefix("")).revision == 7


async def test_election_ends_a_dropped_transaction_and_keeps_the_member(exit_stack, connect):
    transaction_ports = []

    async def drop_first_transaction(request):
        if request.path == "/v3/kv/txn":
            transaction_ports.append(request.url.port)
            if len(transaction_ports) == 1:
                await asyncio.Future()
        header = {"revision": "7", "raft_term": "3" if transaction_ports else "2"}
        return web.json_response({"header": header, "succeeded": True})

    store = await connect(await start_members(exit_stack, [drop_first_transaction] * 3))
    await store.read_key("a")
    with pytest.raises(StoreUnavailableError, match="since an election"):
        await store.compare_and_swap({}, [Put("a", b"")])
    assert await store.compare_and_swap({}, [Put("a", b"")]) == 7
    assert transaction_ports[0] == transaction_ports[1]


async def test_request_leaves_a_suspended_member_within_its_timeout(tmp_path, exit_stack, connect):
    cluster = exit_stack.enter_context(EtcdCluster(tmp_path, member_count=3))
    store = await connect(replace(cluster.settings, request_timeout_seconds=30))
    await store.compare_and_swap({}, [Put("a", b"1")])
    cluster.processes[0].send_signal(signal.SIGSTOP)
    assert (await store.read_key("a")).value == b"1"


async def test_minority_answers_no_read(tmp_path, exit_stack, connect):
    cluster = exit_stack.enter_context(EtcdCluster(tmp_path, member_count=3))
    store = await connect(replace(cluster.settings, request_timeout_seconds=1))
    for index in (1, 2):
        cluster.processes[index].kill()
        cluster.processes[index].wait()
    with pytest.raises(StoreUnavailableError):
        await store.read_key("a")


async def test_watch_resynchronizes_after_compaction(tmp_path, exit_stack, connect, create_mirror):
    cluster = exit_stack.enter_context(EtcdCluster(tmp_path))
    store = await connect(cluster.settings)
    await store.compare_and_swap({}, [Put("a", b"")])
    mirror = await create_mirror(store, "", {"a": b""})
    await store.compare_and_swap({}, [Delete("a")])
    revision = await store.compare_and_swap({}, [Put("b", b"")])
    async with aiohttp.ClientSession(raise_for_status=True) as session:
        await session.post(
            f"http://{cluster.settings.endpoints[0]}/v3/kv/compaction", json={"revision": revision}
        )
    await mirror.wait_for_values({"b": b""})
    assert mirror.snapshot_count == 2


async def test_mutual_tls_and_namespaces(tmp_path, exit_stack, connect):
    cluster = exit_stack.enter_context(EtcdCluster(tmp_path, uses_tls=True))
    assert await (await connect(cluster.settings)).compare_and_swap({}, [Put("a", b"")])
    other_store = await connect(replace(cluster.settings, namespace="/other/"))
    assert (await other_store.read_prefix("")).entries == ()
    plaintext_store = await connect(replace(cluster.settings, tls=None, request_timeout_seconds=0.5))
    with pytest.raises(StoreUnavailableError):
        await plaintext_store.read_key("a")


async def test_transaction_with_unknown_outcome_is_not_repeated(exit_stack, connect):
    requests = []

    async def report_timeout(request):
        requests.append(request.path)
        return web.json_response({"code": 14, "message": "etcdserver: request timed out"}, status=503)

    application = web.Application()
    application.router.add_post("/v3/kv/txn", report_timeout)
    server = await exit_stack.enter_async_context(TestServer(application))
    store = await connect(StoreSettings(kind="etcd", endpoints=(f"127.0.0.1:{server.port}",)))
    with pytest.raises(StoreUnavailableError, match="request timed out"):
        await store.compare_and_swap({"a": ABSENT}, [Put("a", b"")])
    assert requests == ["/v3/kv/txn"]


async def test_plaintext_beyond_loopback_is_refused_when_opening():
    with pytest.raises(SettingsError, match="not loopback"):
        await open_store(StoreSettings(kind="etcd", endpoints=("etcd.invalid:2379",)))


@pytest.mark.parametrize(("other_namespace", "compacted_count"), [(None, 5), ("/aa/", 0), ("/ackctl0", 0)])
async def test_history_is_compacted_by_its_size_unless_etcd_is_shared(
    tmp_path, exit_stack, connect, create_mirror, monkeypatch, other_namespace, compacted_count
):
    monkeypatch.setattr(client, "MIN_RETAINED_BYTES", 1000)
    monkeypatch.setattr(client, "MIN_RETAINED_SECONDS", 0)
    cluster = exit_stack.enter_context(EtcdCluster(tmp_path))
    store = await connect(cluster.settings)
    if other_namespace:
        other_store = await connect(replace(cluster.settings, namespace=other_namespace))
        await other_store.compare_and_swap({}, [Put("key", b"")])
    mirror = await create_mirror(store, "", {})
    revisions = []
    for index in range(10):
        value = bytes([index]) * 400
        revisions.append(await store.compare_and_swap({}, [Put("a", value)]))
        await mirror.wait_for_values({"a": value})
        await store.compact_history()
    url = f"http://{cluster.settings.endpoints[0]}/v3/kv/range"
    async with aiohttp.ClientSession() as session:
        is_retained = [
            (await session.post(url, json={"key": "AA==", "revision": revision})).ok for revision in revisions
        ]
    assert is_retained == [False] * compacted_count + [True] * (10 - compacted_count)
