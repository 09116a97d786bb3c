"""A recipient stores exact files when its relay splits every block."""

import asyncio
import contextlib
import socket

import msgspec
import pytest

from ackctl.engines.disk.client import shorten_socket_path
from ackctl.engines.disk.messages import MAX_MESSAGE_SIZE, Permit, PermitRequest
from ackctl.engines.disk.service_time import MIN_CHUNK_SIZE
from ackctl.relay.messages import RelayUpdate
from benchmarks.relay.relay_chain import ChainMember, run_chain
from tests.mysql.test_deferred_pages import (
    PAGE_SIZE,
    create_workload_tables,
    run_workloads,
    start_pair,
    wait_for_clone_exit,
)
from tests.mysql.test_encrypted_stream import (
    PAYMENT_FILES,
    check_clone,
    cluster,  # noqa: F401
    create_payments,
)
from tests.support.engine_cluster import UNLIMITED_RATE, wait_until

pytestmark = pytest.mark.mysql

SPARSE_FILE = "app/sparse.ibd"


async def grant_permits(listener, process, write_counts):
    """Append the recipient's number of writes at each request."""
    loop = asyncio.get_running_loop()
    with (await loop.sock_accept(listener))[0] as connection:
        while packet := await loop.sock_recv(connection, MAX_MESSAGE_SIZE):
            write_counts.append(process.io_counters().write_count)
            size = msgspec.msgpack.decode(packet, type=PermitRequest).size
            connection.send(msgspec.msgpack.encode(Permit(size, MIN_CHUNK_SIZE, UNLIMITED_RATE)))


async def test_encrypted_and_sparse_files_are_exact_beside_writes(cluster, tmp_path):  # noqa: F811
    donor, recipient = await start_pair(cluster)
    await create_workload_tables(donor)
    await donor.execute_as_root(
        "CREATE TABLE app.sparse LIKE app.large; ALTER TABLE app.sparse COMPRESSION = 'zlib'; "
        "INSERT INTO app.sparse SELECT * FROM app.large; FLUSH TABLES app.sparse FOR EXPORT; UNLOCK TABLES"
    )
    await create_payments(donor)
    members, path, write_counts = (
        {"member": ChainMember(recipient.engine, ())},
        str(tmp_path / "disk.sock"),
        [],
    )
    async with contextlib.AsyncExitStack() as stack:
        listener = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET))
        listener.bind(stack.enter_context(shorten_socket_path(path)))
        listener.listen()
        listener.setblocking(False)
        permits = grant_permits(listener, recipient.engine.find_process(), write_counts)
        stack.callback(asyncio.create_task(permits).cancel)
        await stack.enter_async_context(run_workloads(donor))
        chain = await stack.enter_async_context(
            run_chain(donor.engine, donor.address, members, UNLIMITED_RATE)
        )
        await wait_until(lambda: chain.members[0].exchange_update(RelayUpdate(disk_socket=path)))
        await recipient.engine.start_clone(chain.members[0].read_settings().engine_address, UNLIMITED_RATE)
        await wait_for_clone_exit(recipient)

    assert recipient.engine.has_complete_clone()
    assert write_counts[-1] - write_counts[0] > len(write_counts) / 2 > 500
    sparse_status = (recipient.context.data_directory / SPARSE_FILE).stat()
    assert sparse_status.st_blocks * 512 < sparse_status.st_size
    for name in (*PAYMENT_FILES, SPARSE_FILE):
        expected, actual = ((item.context.data_directory / name).read_bytes() for item in (donor, recipient))
        assert actual[PAGE_SIZE : len(expected)] == expected[PAGE_SIZE:], name
    assert check_clone(recipient)[0] is None
    await recipient.start_process()
    assert await recipient.engine.find_clone_defect() is None
    for table in ("large", "sparse"):
        assert await recipient.execute_as_root(f"SELECT COUNT(DISTINCT name) FROM app.{table}") == 2**13
