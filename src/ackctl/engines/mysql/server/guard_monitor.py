"""Fetches the events of a server's guard, and kills the server if the guard hangs.

The death of a guard needs no monitor, because the kernel then kills the server.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import msgspec
import psutil

from ackctl.engines.interface import InstanceContext
from ackctl.engines.mysql.server.guard_command import list_passwords
from ackctl.engines.mysql.syscall_guard.relay_log import measure_stored_size
from ackctl.engines.mysql.syscall_guard.settings import FINAL_REPORT_NAME, SOCKET_NAME
from ackctl.protocol.log.continuity import RelayLogEnd

PROBE_INTERVAL = 0.5
MAX_SILENT_INTERVAL_COUNT = 10
"""Intervals are counted instead of seconds, so a pause of the whole host counts only once."""
PRIMARY_STATUS_LIFETIME = 1.25
REPLICA_STATUS_LIFETIME = 2.0
"""Seconds from a status to the guard's check of the volumes. Both exceed the idle poll plus one probe."""
EXIT_TIMEOUT = 1.0
"""Seconds in which a guard writes its final report."""


class GuardReport(msgspec.Struct, frozen=True):
    server_pid: int
    events: list[tuple[int, str, str]]
    """The number, the kind and the message."""
    is_rotation_delayed: bool = False
    has_unreadable_sessions: bool = False
    relay_log_end: tuple[str, int] | None = None
    """In the final report: the path of a relay log file, and the size that the server has written."""


def is_server_stopped(process: psutil.Process | None) -> bool:
    with contextlib.suppress(psutil.Error):
        return process is None or process.status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
    return True


class GuardMonitor:
    def __init__(self, context: InstanceContext, find_server: Callable[[], psutil.Process | None]) -> None:
        self._context = context
        self._find_server = find_server
        self._passwords: list[str] = []
        self._last_event = (0, 0)
        """The server's PID, and the number of its last event that has been delivered."""
        self._wakeup = asyncio.Event()
        self.final_report: GuardReport | None = None
        """That of the last process, until the next start."""
        self._deadline = 0.0
        self.is_rotation_delayed = False
        """The server then holds the lock of the log's index, which a connecting replica needs."""
        self.has_unreadable_sessions = False

    def extend_deadline(self, *, is_primary: bool) -> None:
        """Call after each status."""
        self._deadline = time.monotonic() + (
            PRIMARY_STATUS_LIFETIME if is_primary else REPLICA_STATUS_LIFETIME
        )

    def update_passwords(self) -> None:
        if (passwords := list_passwords(self._context)) != self._passwords:
            self._passwords = passwords
            self._wakeup.set()

    async def wait_for_hang(self, add_notice: Callable[[str, str], None]) -> str:
        """Return a description once the guard hangs. That of 0.5.0 takes no probes, and is ignored."""
        while True:
            self._wakeup.clear()
            probe, silent_count = asyncio.create_task(self._probe_guard()), 0
            try:
                while not (await asyncio.wait([probe], timeout=PROBE_INTERVAL))[0]:
                    silent_count = 0 if is_server_stopped(self._find_server()) else silent_count + 1
                    if silent_count >= MAX_SILENT_INTERVAL_COUNT:
                        return f"its guard has not answered for {silent_count * PROBE_INTERVAL:g}s"
            finally:
                probe.cancel()
            report = probe.result()
            self.is_rotation_delayed = report is not None and report.is_rotation_delayed
            self.has_unreadable_sessions = report is not None and report.has_unreadable_sessions
            if report:
                self._deliver_events(report, add_notice)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(PROBE_INTERVAL):
                    await self._wakeup.wait()

    async def wait_for_exit(self) -> None:
        """Call after the server's exit. The guard's exit then resets the probe's connection."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(EXIT_TIMEOUT):
                await self._probe_guard()

    async def read_final_report(self, add_notice: Callable[[str, str], None]) -> None:
        """Call after the server's exit."""
        await self.wait_for_exit()
        path = self._context.runtime_directory / FINAL_REPORT_NAME
        try:
            report = msgspec.json.decode(await asyncio.to_thread(_consume_file, path), type=GuardReport)
        except OSError:
            return
        except msgspec.DecodeError:
            add_notice("guard_lost", "the guard of the last process left no report; its death kills mysqld")
            return
        self._deliver_events(report, add_notice)
        self.final_report = report

    async def measure_relay_log_end(self) -> RelayLogEnd | None:
        if self.final_report is None:
            return None
        path, written_size = self.final_report.relay_log_end or ("", 0)
        try:
            return RelayLogEnd(written_size, await asyncio.to_thread(measure_stored_size, path))
        except OSError:
            return RelayLogEnd(written_size, stored_size=0)

    def _deliver_events(self, report: GuardReport, add_notice: Callable[[str, str], None]) -> None:
        for number, kind, message in report.events:
            if number > self._get_last_number(report.server_pid):
                add_notice(kind, message)
                self._last_event = report.server_pid, number

    def _get_last_number(self, server_pid: int) -> int:
        return self._last_event[1] if self._last_event[0] == server_pid else 0

    async def _probe_guard(self) -> GuardReport | None:
        """Return None if no guard listens."""
        with contextlib.suppress(OSError, msgspec.DecodeError), contextlib.ExitStack() as cleanup:
            directory = os.open(self._context.runtime_directory, os.O_PATH)
            cleanup.callback(os.close, directory)
            reader, writer = await asyncio.open_unix_connection(f"/proc/self/fd/{directory}/{SOCKET_NAME}")
            cleanup.callback(writer.close)
            self._passwords = self._passwords or list_passwords(self._context)
            number = self._get_last_number(server.pid if (server := self._find_server()) else 0)
            probe = {
                "passwords": self._passwords,
                "last_event_number": number,
                "status_lifetime": self._deadline - time.monotonic(),
            }
            writer.write(msgspec.json.encode(probe) + b"\n")
            return msgspec.json.decode(await reader.read(), type=GuardReport)
        return None


def _consume_file(path: Path) -> bytes:
    content = path.read_bytes()
    path.unlink()
    return content
