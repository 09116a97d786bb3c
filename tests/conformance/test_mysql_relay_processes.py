"""An encrypted clone through relays with workers and TLS processes, each of which is killed."""

import asyncio
import contextlib
import random
import resource
import shutil
import signal
import socket
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from ackctl.agent.resources import relay_process
from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.encryption import cloned_keys
from ackctl.relay.messages import RelayUpdate
from benchmarks.relay import forced_processes, payments
from benchmarks.relay.relay_chain import clone_through_chain
from tests.support.engine_cluster import UNLIMITED_RATE, get_result, wait_until

pytestmark = pytest.mark.mysql

SETTINGS = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True)
TLS_SOCKET_TYPES, WORKER_SOCKET_TYPES = [socket.SOCK_STREAM] * 2, [socket.SOCK_SEQPACKET]
LOW_RATE = 32 * 1024
"""The clone takes minutes at this rate."""


@pytest.fixture(autouse=True)
def force_processes(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    monkeypatch.setattr(relay_process, "RELAY_COMMAND", forced_processes.COMMAND)
    monkeypatch.setattr(relay_process, "_fork_server", relay_process.ForkServer())


async def start_donor(cluster, basis):
    donor = await cluster.start_recipient(settings=SETTINGS)
    await donor.promote(None)
    async with donor.open_root_session() as session:
        await session.execute_batch("CREATE DATABASE shard; USE shard")
        await payments.create_payments(session, 30_000)
        await session.execute_batch("FLUSH TABLES payments, ledger FOR EXPORT; UNLOCK TABLES")
        shutil.copytree(donor.context.data_directory / "shard", basis / "shard")
        await payments.add_payments(session, 30_000, 10_000)
    return donor


async def compute_checksums(instance):
    async with instance.open_root_session() as session:
        return (await session.execute_batch(f"USE shard; {payments.CHECKSUM_QUERY}"))[-1]


async def finish_clone(donor, recipient):
    await get_result(recipient.engine.wait_for_exit())
    cloned_keys.add_master_keys(recipient.context, cloned_keys.encode_master_keys(donor.context))
    assert (await recipient.finish_clone()).is_complete


def list_children(relay, socket_types):
    children = []
    with contextlib.suppress(psutil.Error):
        for child in process.children() if (process := relay.find_process()) else []:
            if [connection.type for connection in child.net_connections("all")] == socket_types:
                children.append(child)
    return children


async def wait_for_children(relay):
    """Return the TLS process and the workers."""

    async def read_children():
        return list_children(relay, TLS_SOCKET_TYPES), list_children(relay, WORKER_SOCKET_TYPES)

    (tls_process, *_), workers = await wait_until(read_children, all)
    return tls_process, workers


async def wait_for_exits(processes):
    async def has_exited(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.status() == psutil.STATUS_ZOMBIE
        return True

    for process in processes:
        await wait_until(lambda process=process: has_exited(process))


async def raise_rate(chain):
    limits = replace(chain.source.read_settings().limits, version=(0, 1), max_rate=UNLIMITED_RATE)
    await wait_until(lambda: chain.source.exchange_update(RelayUpdate(limits)))


async def signal_workers(relays):
    generator = random.Random(0)
    while True:
        if workers := list_children(generator.choice(relays), WORKER_SOCKET_TYPES):
            with contextlib.suppress(psutil.NoSuchProcess):
                generator.choice(workers).send_signal(
                    generator.choice([signal.SIGKILL] * 20 + [signal.SIGSTOP])
                )
        await asyncio.sleep(0.02)


async def test_killed_workers_cost_no_clone_and_killed_members_only_their_own(mysql_cluster, tmp_path):
    donor, *recipients = await asyncio.gather(
        start_donor(mysql_cluster, basis := tmp_path / "basis"),
        *(mysql_cluster.start_recipient(settings=SETTINGS) for _ in range(3)),
    )
    bases = {recipient.engine: [basis] for recipient in recipients}
    async with clone_through_chain(donor.engine, bases, LOW_RATE, core_count=3) as chain:
        first, second, third = chain.members
        (await wait_for_children(first))[0].kill()
        tls_process, workers = await wait_for_children(second)
        for process in (tls_process, *workers):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.suspend()
        second.find_process().kill()
        await wait_for_exits([tls_process, *workers])

        for relay in (chain.source, third):
            process, (tls_process, _) = relay.find_process(), await wait_for_children(relay)
            assert tls_process.nice() == process.nice() > 0
            assert tls_process.rlimit(resource.RLIMIT_CORE)[1] <= 1
            assert int(Path(f"/proc/{tls_process.pid}/coredump_filter").read_text(), 16) == 0
        signal_task = donor.start_task(signal_workers([chain.source, third]))
        await raise_rate(chain)
        await finish_clone(donor, recipients[2])
        assert not signal_task.done()
        signal_task.cancel()

    assert await compute_checksums(recipients[2]) == await compute_checksums(donor)
    assert not any(recipient.engine.has_complete_clone() for recipient in recipients[:2])
    assert (await first.exchange_update(RelayUpdate())).error


async def test_killed_tls_process_of_the_source_fails_the_clone_and_releases_the_donor(
    mysql_cluster, tmp_path
):
    donor, *recipients = await asyncio.gather(
        start_donor(mysql_cluster, tmp_path / "basis"),
        *(mysql_cluster.start_recipient(settings=SETTINGS) for _ in range(2)),
    )
    async with clone_through_chain(donor.engine, {recipients[0].engine: []}, LOW_RATE, core_count=3) as chain:
        tls_process, workers = await wait_for_children(chain.source)
        tls_process.kill()
        await raise_rate(chain)
        status = await wait_until(
            lambda: chain.members[0].exchange_update(RelayUpdate()), lambda status: status and status.error
        )
        assert "the connection to the donor failed" in status.error
    await wait_for_exits(workers)
    assert not recipients[0].engine.has_complete_clone()

    async with clone_through_chain(donor.engine, {recipients[1].engine: []}, UNLIMITED_RATE, core_count=3):
        await finish_clone(donor, recipients[1])
    assert await compute_checksums(recipients[1]) == await compute_checksums(donor)
