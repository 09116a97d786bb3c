"""Clients, authentication and malformed input."""

import asyncio
import random
import stat

import pytest
import redis.asyncio
from hypothesis import given
from hypothesis import strategies as st

from ackctl.engines.interface import EngineError
from ackctl.engines.sim.engine import SimEngine
from ackctl.sim.faults import AdminError, call_admin
from ackctl.sim.offline import read_log
from ackctl.sim.options import read_options
from ackctl.sim.peer import FRAME_HEADER, FrameKind, encode_frame
from ackctl.sim.records import Batch, encode_batch, encode_record
from ackctl.sim.resp import ProtocolError, encode_array, parse_request
from tests.support.sim_cluster import CLUSTER_SECRET, TIMEOUT

ORIGIN = "00000000-0000-0000-0000-000000000001"
VALID_RECORD = encode_batch(Batch(ORIGIN, 1, 1, 0.0, 0.0, [b"key"], [b"value"]))

argument_bytes = st.binary(max_size=20) | st.sampled_from([b"SET", b"COMMIT", b"\r\n", b"a\r\n$1\r\nb"])


@given(st.lists(argument_bytes, min_size=1, max_size=4))
def test_parser_inverts_the_encoder_and_waits_for_the_last_byte(arguments):
    request = encode_array(arguments)
    assert parse_request(b"xx" + request + b"*3\r\n", 2) == (arguments, 2 + len(request))
    assert all(parse_request(request[:length], 0) is None for length in range(len(request)))


@pytest.mark.parametrize(
    "request_bytes",
    [
        b"*2147483647\r\n",
        b"*-1\r\n",
        b"*1\r\n$99999999\r\n",
        b"*1\r\n:1\r\n",
        b"*1\r\n$1\r\nab\r\n",
        b"x" * 5000,
    ],
    ids=lambda request_bytes: repr(request_bytes[:20]),
)
def test_parser_rejects_malformed_requests(request_bytes):
    with pytest.raises(ProtocolError):
        parse_request(request_bytes, 0)


@pytest.mark.parametrize("protocol", [2, 3])
async def test_redis_py_works_unchanged(cluster, protocol):
    primary, replica = await cluster.start_members(1, 1)
    async with redis.asyncio.Redis(host="127.0.0.1", port=primary.port, protocol=protocol) as client:
        assert await client.ping()
        assert await client.set("key", b"a\r\nb")
        assert await client.mget("key", "missing") == [b"a\r\nb", None]
        assert (await client.info())["ack_count"] == 1
    async with redis.asyncio.Redis(host="127.0.0.1", port=replica.port, protocol=protocol) as client:
        with pytest.raises(redis.ReadOnlyError):
            await client.set("key", "value")


async def test_pipelined_replies_keep_the_order_of_requests(cluster):
    primary, _ = await cluster.start_members(1, 1)
    client = await primary.open_client()
    client.writer.write(b"SET k 1\r\nGET k\r\nSET k 2\r\nSET k\r\nget k\r\nSET k 3\r\n*x\r\n")
    replies = [await client.read_reply() for _ in range(8)]
    assert [reply[:4] for reply in replies] == ["+OK", b"1", "+OK", "-ERR", b"2", "+OK", "-ERR", ""]


async def test_pipeline_above_the_pending_write_limit_completes(cluster):
    primary, _ = await cluster.start_members(1, 1)
    await (await primary.open_client()).write_rows(20_000, group_size=20_000)


async def test_fenced_instance_serves_neither_reads_nor_writes(cluster):
    client = await (await cluster.start_instance(is_first_copy=True)).open_client()
    assert (await client.run_command("GET", "key")).startswith("-LOADING")
    assert (await client.run_command("SET", "key", "value")).startswith("-READONLY")
    assert b"gate_open:0" in await client.run_command("INFO")


async def test_sessions_require_their_own_password(cluster):
    primary, replica = await cluster.start_members(1, 1)
    options = read_options(primary.runtime_directory)
    clone_password = options.derive_password("clone")
    for login, refusal in [
        (("ADMIN", clone_password), b"WRONGPASS"),
        (("AGENT", read_options(replica.runtime_directory).admin_password), b"WRONGPASS"),
        (("REPLICATE", replica.name, options.derive_password("replica:other"), "1", ""), b"access denied"),
        (("CLONE", "", "1000"), b"access denied"),
        (("CLONE", clone_password, "0"), b"invalid arguments"),
        (("REPLICATE", replica.name), b"invalid arguments"),
    ]:
        client = await primary.open_client()
        client.send_command(*login)
        assert refusal in await asyncio.wait_for(client.reader.read(), TIMEOUT)
    assert (await primary.read_status()).connected_acker_count == 1
    assert stat.S_IMODE((primary.runtime_directory / "sim.json").stat().st_mode) == 0o600
    assert CLUSTER_SECRET not in (primary.runtime_directory / "sim.log").read_text()


async def test_new_agent_session_ends_its_predecessor(cluster):
    instance = await cluster.start_instance()
    successor = SimEngine(instance.context)
    await successor.connect()
    with pytest.raises(EngineError, match="session has ended"):
        await instance.set_gate(is_open=True)
    assert not (await successor.read_status()).is_gate_open

    await instance.restart_process()
    with pytest.raises(EngineError, match="session has ended"):
        await successor.read_status()


@pytest.mark.parametrize(
    ("method", "arguments", "message"),
    [
        ("set_ack_count", {"ack_count": 0}, ">= 1"),
        ("set_gate", {}, "takes"),
        ("set_source", {"address": "host", "acking": True}, "expected host:port"),
        ("set_faults", {"faults": {"typo": True}}, "unknown faults"),
        ("__init__", {}, "unknown method"),
    ],
)
async def test_invalid_admin_call_is_refused(cluster, method, arguments, message):
    instance = await cluster.start_instance()
    with pytest.raises(AdminError, match=message):
        call_admin(instance.runtime_directory, method, **arguments)


async def test_random_client_bytes_crash_nothing(cluster):
    (primary,) = await cluster.start_members(0, None)
    generator = random.Random(1)
    password = read_options(primary.runtime_directory).admin_password.encode()
    requests = [encode_array([b"SET", b"k", b"v"]), encode_array([b"REPLICATE", b"a", b"b", b"1", b"c:1"])]
    for _ in range(200):
        request = bytearray(generator.choice(requests))
        request[generator.randrange(len(request))] = generator.randrange(256)
        client = await primary.open_client()
        client.writer.write(generator.choice([b"", b"ADMIN %b\r\n" % password]) + request)
        client.writer.write_eof()
        await asyncio.wait_for(client.reader.read(), TIMEOUT)
        client.writer.close()
    await primary.write_marker()


@pytest.mark.parametrize(
    "frame",
    [encode_frame(FrameKind.ACK, 2**60), encode_frame(FrameKind.RECORDS), FRAME_HEADER.pack(4, 2**31, 0)],
    ids=["unsent position", "wrong kind", "oversized"],
)
async def test_malformed_frame_from_a_replica_ends_its_session_and_acks_nothing(cluster, frame):
    (primary,) = await cluster.start_members(0, 1)
    await primary.set_allowed_replicas(frozenset({"mock"}))
    (await primary.open_client()).send_command("SET", "key", "value")
    status = await primary.wait_for_status(lambda status: status.has_waiting_commits)
    password = read_options(primary.runtime_directory).derive_password("replica:mock")
    client = await primary.open_client()
    client.send_command("REPLICATE", "mock", password, "1", str(status.applied_set))
    await primary.wait_for_status(lambda status: status.connected_replicas)
    client.writer.write(frame)
    assert (await primary.wait_for_status(lambda status: not status.connected_replicas)).has_waiting_commits


MALFORMED_SOURCE_FRAMES = {
    "checksum": encode_frame(FrameKind.RECORDS, 1, VALID_RECORD[:-1] + b"X"),
    "truncated": encode_frame(FrameKind.RECORDS, 1, VALID_RECORD[:5]),
    "batch header": encode_frame(FrameKind.RECORDS, 1, encode_record(b"short")),
    "count": encode_frame(FrameKind.RECORDS, 1, encode_batch(Batch(ORIGIN, 1, 2, 0.0, 0.0, [b""], [b""]))),
    "origin": encode_frame(FrameKind.RECORDS, 1, encode_batch(Batch("a,b", 1, 1, 0.0, 0.0, [b""], [b""]))),
    "kind": FRAME_HEADER.pack(99, 0, 0),
    "oversized": FRAME_HEADER.pack(FrameKind.RECORDS, 2**31, 0),
    "file name": encode_frame(FrameKind.CLONE_FILE, 1, b"../snapshot"),
    "early end": encode_frame(FrameKind.CLONE_END),
}


@pytest.mark.parametrize("frame", MALFORMED_SOURCE_FRAMES.values(), ids=MALFORMED_SOURCE_FRAMES)
async def test_malformed_frame_from_a_source_or_donor_is_reported_and_not_stored(cluster, frame):
    disconnections = asyncio.Queue()

    async def send_frame(reader, writer):
        writer.write(frame)
        await reader.read()
        writer.close()
        disconnections.put_nowait(None)

    instance = await cluster.start_instance()
    async with await asyncio.start_server(send_frame, "127.0.0.1", 0) as server:
        address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        await instance.start_clone(address, 1000)
        await asyncio.wait_for(disconnections.get(), TIMEOUT)
        assert (await instance.read_clone_status()).error
        await instance.set_source(address, acking=True)
        status = await instance.wait_for_status(lambda status: status.replication_error)
        await instance.set_source(None, acking=False)
    assert not status.held_set and "nothing received" not in status.replication_error


async def test_concurrent_clients_get_their_own_replies_while_others_disconnect(cluster):
    primary, _ = await cluster.start_members(1, 1)
    keys_by_gtid = {}

    async def run_client(client_index):
        client = await primary.open_client()
        for round_index in range(10):
            keys = [f"{client_index}:{round_index}:{index}" for index in range(3)]
            for key in keys:
                client.send_command("COMMIT", key, key)
            if client_index % 3 == 0:
                await asyncio.sleep(0)
                client.writer.transport.abort()
                client = await primary.open_client()
                continue
            client.send_command("GET", keys[-1])
            for key in keys:
                keys_by_gtid[await client.read_reply()] = key
            assert await client.read_reply() == keys[-1].encode()

    await asyncio.gather(*map(run_client, range(300)))
    transactions = (
        item for batch in read_log(primary.data_directory) for item in batch.iterate_transactions()
    )
    logged_keys = {f"+{item.origin}:{item.number} 1": item.key.decode() for item in transactions}
    assert len(keys_by_gtid) == 200 * 30 and keys_by_gtid.items() <= logged_keys.items()
