"""The life of the guard process: its death, its suspension, an upgrade and the agent's absence."""

import asyncio
import errno
import os
import shutil
import signal
import struct
import sys
from pathlib import Path
from unittest import mock

import pytest

import ackctl
from ackctl.engines.interface import ProcessState
from ackctl.engines.mysql import syscall_guard
from ackctl.engines.mysql.connection.credentials import ADMIN_USER
from ackctl.engines.mysql.engine import MysqlEngine
from ackctl.engines.mysql.server import guard_command, guard_monitor
from ackctl.engines.mysql.syscall_guard import seccomp
from ackctl.lab.local.processes import is_process_alive
from tests.support.engine_cluster import get_result, wait_until
from tests.support.syscall_guard import find_guard, is_in_suspended_call, read_final_notices, watch_guard

pytestmark = pytest.mark.mysql

LARGE_VALUE = "x" * 3_000_000
UNPRIVILEGED_LAUNCHER = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if os.geteuid() == 0 else []


async def wait_for_exit(process):
    await wait_until(lambda: asyncio.to_thread(is_process_alive, process), lambda is_alive: not is_alive)


async def test_death_of_the_guard_kills_the_server_without_an_agent(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=1)
    write = await primary.start_waiting_write("key")
    assert not (await primary.engine.read_status()).lacks_syscall_guard
    await primary.engine.disconnect()
    find_guard(primary).kill()
    await get_result(primary.engine.wait_for_exit())
    assert not await get_result(write)
    assert primary.engine.get_process_state() is ProcessState.EXITED
    assert [kind for kind, _ in await read_final_notices(MysqlEngine(primary.context))] == ["guard_lost"]
    await primary.start_process()
    assert not (await primary.engine.read_status()).lacks_syscall_guard


async def test_stopped_guard_delays_no_ordinary_commit_and_gets_its_server_killed(series_cluster):
    (primary,) = await series_cluster.start_members(0, ack_count=None)
    guard = find_guard(primary)
    async with primary.open_app_session() as session:
        # This session keeps its cache file.
        await session.execute("INSERT INTO items VALUES ('large', %s)", LARGE_VALUE)
        guard.suspend()
        for index in range(100):
            await get_result(session.execute("INSERT INTO items VALUES (%s, '')", index))
    rotation = primary.start_task(primary.execute_as_root("FLUSH LOCAL BINARY LOGS"))
    await wait_until(lambda: asyncio.to_thread(is_in_suspended_call, primary, "openat"))
    write = primary.start_task(primary.write_row("behind the rotation"))
    watch_guard(primary)
    await get_result(primary.engine.wait_for_exit())
    assert "its guard has not answered" in primary.engine.pop_kill_cause()
    assert not await get_result(write)
    assert (await asyncio.gather(rotation, return_exceptions=True))[0] is not None
    await wait_for_exit(guard)


async def test_server_that_is_stopped_with_its_guard_is_not_killed(mysql_cluster, monkeypatch):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    server, guard = primary.engine.find_process(), find_guard(primary)
    server.suspend()
    await wait_until(lambda: asyncio.to_thread(server.status), lambda status: status == "stopped")
    guard.suspend()
    monkeypatch.setattr(guard_monitor, "PROBE_INTERVAL", 0.001)
    with mock.patch.object(
        guard_monitor, "is_server_stopped", wraps=guard_monitor.is_server_stopped
    ) as check:
        watch = primary.start_task(primary.engine.watch_guard(print))
        expected_count = 3 * guard_monitor.MAX_SILENT_INTERVAL_COUNT
        await wait_until(lambda: asyncio.to_thread(lambda: watch.done() or check.call_count > expected_count))
    assert watch.cancel()
    guard.resume()
    server.resume()
    assert await primary.write_row("key", LARGE_VALUE)


async def test_interrupted_calls_damage_no_transaction(series_cluster):
    """SIGSTOP cancels each suspended call, which its thread repeats after SIGCONT."""
    primary, replica = await series_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    values = [os.urandom(1_200_000).hex() for _ in range(12)]

    async def write_rows(first_index):
        for index in range(first_index, len(values), 3):
            assert await primary.write_row(str(index), values[index])
            await primary.execute_as_root("FLUSH LOCAL BINARY LOGS")

    writes = primary.start_task(asyncio.wait_for(asyncio.gather(*map(write_rows, range(3))), 300))
    while not writes.done():
        primary.send_signal(signal.SIGSTOP)
        primary.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.001)
    await writes
    await replica.wait_until_applied(primary)
    for index, value in enumerate(values):
        assert await replica.read_row(str(index)) == value


async def test_repetitions_of_a_call_get_no_threads(mysql_cluster):
    """The rotation holds a lock that blocks the hook's query, so the hook outlasts many repetitions."""
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    guard = find_guard(primary)
    rotation = primary.start_task(primary.execute_as_root("SET GLOBAL binlog_checksum = NONE"))
    thread_counts = [guard.num_threads()]
    for _ in range(200):
        primary.send_signal(signal.SIGSTOP)
        primary.send_signal(signal.SIGCONT)
        await asyncio.sleep(0.005)
        thread_counts.append(guard.num_threads())
    await get_result(rotation)
    assert max(thread_counts) < 40


async def test_guard_without_privileges_outlives_its_package(mysql_cluster, tmp_path, monkeypatch):
    package_path = tmp_path / "site-packages" / "ackctl"
    shutil.copytree(Path(ackctl.__file__).parent, package_path)
    monkeypatch.setattr(syscall_guard, "__file__", str(package_path / "engines/mysql/syscall_guard/x"))
    wrap_command = guard_command.wrap_command
    monkeypatch.setattr(
        guard_command, "wrap_command", lambda command: UNPRIVILEGED_LAUNCHER + wrap_command(command)
    )
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    guard = find_guard(primary)
    assert guard.cmdline()[0] == sys.executable and str(package_path) in " ".join(guard.cmdline())
    assert "CapEff:\t0000000000000000" in Path(f"/proc/{guard.pid}/status").read_text()
    shutil.rmtree(package_path)
    await primary.engine.disconnect()
    await primary.execute_as_root("FLUSH LOCAL LOGS; CREATE TABLE app.other (id INT PRIMARY KEY)")
    assert await primary.write_row("key", LARGE_VALUE)
    primary.engine = MysqlEngine(primary.context)
    await primary.engine.connect()
    assert not (await primary.engine.read_status()).lacks_syscall_guard
    await primary.shut_down_process()
    await wait_for_exit(guard)
    assert await read_final_notices(primary.engine) == []


async def test_guard_logs_in_after_a_rotation_of_the_passwords(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    for secrets in (("new-secret", primary.context.cluster_secret), ("new-secret",)):
        primary.engine.declare_secrets(secrets)
        await get_result(primary.engine.update_passwords())
    # The next agent ends the guard's sessions, and is then lost too.
    primary.engine = MysqlEngine(primary.context)
    await primary.engine.connect()
    monitor = primary.engine._process.guard_monitor
    last_number = max((event[0] for event in (await monitor._probe_guard()).events), default=0)
    await primary.engine.disconnect()
    async with primary.open_root_session() as session:
        await session.execute("FLUSH LOCAL BINARY LOGS")
        assert await session.list_threads("user = %s", ADMIN_USER)
    assert all(event[0] <= last_number for event in (await monitor._probe_guard()).events)


@pytest.mark.parametrize("machine", seccomp.ARCHITECTURES)
def test_filter_suspends_only_creations_and_supervised_descriptors(machine):
    architecture = seccomp.ARCHITECTURES[machine]
    program = list(struct.iter_unpack("HBBI", seccomp.build_filter(architecture, range(100, 200))))

    def run_filter(number, descriptor=0, flags=0):
        data = struct.pack("iI8x3Q", number, architecture.audit_number, descriptor, 0, flags)
        index = value = 0
        while (instruction := program[index])[0] != 0x06:
            code, true_offset, false_offset, operand = instruction
            value = struct.unpack_from("I", data, operand)[0] if code == 0x20 else value
            is_true = {0x15: value == operand, 0x35: value >= operand, 0x45: value & operand}.get(code)
            index += 1 + (true_offset if is_true else false_offset)
        return {0x7FFF0000: "allow", 0x7FC00000: "notify", 0x50000 | errno.EOPNOTSUPP: "fail"}[instruction[3]]

    for number in (architecture.read, architecture.write, architecture.close):
        actions = [run_filter(number, descriptor) for descriptor in (99, 100, 199, 200)]
        assert actions == ["allow", "notify", "notify", "allow"]
    open_flags = (os.O_RDWR, os.O_DIRECTORY, os.O_CREAT, os.O_TMPFILE)
    actions = [run_filter(architecture.openat, 100, flags) for flags in open_flags]
    assert actions == ["allow", "allow", "notify", "fail"]
    actions = [run_filter(architecture.fdatasync, descriptor) for descriptor in (98, 99, 100)]
    assert actions == ["allow", "notify", "allow"]
    assert run_filter(architecture.rt_sigtimedwait) == "notify"
    assert run_filter(architecture.seccomp, 100, os.O_CREAT) == "allow"


async def test_server_starts_without_hooks_if_its_memory_is_unreadable(mysql_cluster, monkeypatch):
    """This is what kernel.yama.ptrace_scope = 2 does."""
    wrap_command = guard_command.wrap_command

    def wrap_undumpable_command(command):
        script = "import ctypes, runpy, sys; ctypes.CDLL(None).prctl(4, 0); del sys.argv[0]; "
        script += "runpy.run_path(sys.argv[0], run_name='__main__')"
        arguments = wrap_command(command)
        return [*UNPRIVILEGED_LAUNCHER, *arguments[:3], "-c", script, *arguments[3:]]

    monkeypatch.setattr(guard_command, "wrap_command", wrap_undumpable_command)
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    status = await primary.wait_for_status(lambda status: status.warnings and not status.lacks_shutdown_guard)
    assert status.lacks_syscall_guard and "lacks the hooks" in status.warnings[0].message
    assert "ptrace_scope" in (primary.context.runtime_directory / "error.log").read_text()
    assert await primary.write_row("key", LARGE_VALUE)
