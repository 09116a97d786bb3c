"""Closes the gate of a server whose volume hangs, while no agent can do that.

Such a server still answers reads from memory, although it may have a successor or a backlog that it cannot
apply. The deciding thread uses no file. It acts only if the agent's deadline has passed, an operation on a
volume of this server does not return, and the server commits nothing. Only an agent reopens the gate, so a
primary keeps it while K ackers answer: a failover disconnects one of any K, so it has no successor.
"""

import contextlib
import math
import mmap
import os
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from ackctl.engines.mysql.syscall_guard.server import GuardedServer, QueryError
from ackctl.engines.tcp_table import list_responsive_peer_ports

INTERVAL = 0.25
ISOLATED_HANG_TIMEOUT = 0.5
"""For a primary without its ackers. With the agent's deadline, this is the duration of its lease."""
HANG_TIMEOUT = 5.0
"""For any other server. An agent closes the gate after an equally long stall of the log."""
KILL_TIMEOUT = HANG_TIMEOUT + 2.0
"""For a server that does not close its gate. A kill costs a crash recovery."""
MAX_ACK_AGE = 2.0
"""Four heartbeats. A dump thread that is blocked on the volume sends nothing, and so never retransmits."""

_QUERY_TIMEOUT = 0.5
ACKER_COLUMNS = """
    @@global.port,
    IF(@@global.rpl_semi_sync_source_enabled AND NOT @@global.read_only,
        @@global.rpl_semi_sync_source_wait_for_replica_count, 0),
    (SELECT GROUP_CONCAT(SUBSTRING_INDEX(host, ':', -1)) FROM performance_schema.processlist
        WHERE command = 'Binlog Dump GTID' AND user LIKE 'ackctl_replica_%' AND id IN (
            SELECT processlist_id FROM performance_schema.threads
                JOIN performance_schema.user_variables_by_thread USING (thread_id)
            WHERE variable_name = 'rpl_semi_sync_replica' AND variable_value != '0'))
"""
_STATE_QUERY = f"SELECT @@global.offline_mode, @@global.gtid_executed, {ACKER_COLUMNS}"


def has_responsive_ackers(port: int, ack_count: int, acker_ports: str | None, max_ack_age: float) -> bool:
    """The first three arguments are the values of `ACKER_COLUMNS`. `ack_count` is 0 except on a primary."""
    if not ack_count:
        return False
    responsive_ports = set(map(str, list_responsive_peer_ports(port, max_ack_age)))
    return len(responsive_ports.intersection((acker_ports or "").split(","))) >= ack_count


class ServerState(NamedTuple):
    is_gate_closed: bool
    executed_set: str
    is_isolated: bool
    """It is a primary, and fewer than K ackers have a connection that does not retransmit."""
    is_confirmed_primary: bool
    """K ackers have acknowledged a TCP segment within `MAX_ACK_AGE`."""


def _start_thread(function: Callable[[], None]) -> threading.Thread:
    thread = threading.Thread(target=function, daemon=True)
    thread.start()
    return thread


class VolumeWatchdog:
    def __init__(self, server: GuardedServer) -> None:
        self._server = server
        self._probed_directory = ""
        self._operation_count = 0

    def start_thread(self) -> None:
        _start_thread(self._watch_volumes)

    def _watch_volumes(self) -> None:
        server = self._server
        while not server.may_shut_down:
            time.sleep(INTERVAL)
            if server.has_started and time.monotonic() >= server.agent_deadline:
                # The host can be out of threads.
                with contextlib.suppress(RuntimeError):
                    self._wait_for_probe(_start_thread(self._probe_volumes))

    def _probe_volumes(self) -> None:
        """An error is an answer too. The file has no name, and O_DIRECT takes both calls to the device."""
        settings, devices = self._server.settings, set()
        log_directories = map(os.path.dirname, (settings.log_base, settings.relay_log_base))
        for directory in (settings.runtime_directory, f"/proc/{self._server.pid}/cwd", *log_directories):
            self._probed_directory = directory
            with contextlib.suppress(OSError), contextlib.ExitStack() as cleanup:
                if (device := os.stat(directory).st_dev) in devices:
                    continue
                devices.add(device)
                descriptor = os.open(directory, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT, 0o600)
                cleanup.callback(os.close, descriptor)
                page = cleanup.enter_context(mmap.mmap(-1, mmap.PAGESIZE))
                for transfer_page in (os.pwritev, os.preadv):
                    self._operation_count += 1
                    transfer_page(descriptor, [page], 0)
            self._operation_count += 1

    def _wait_for_probe(self, probe: threading.Thread) -> None:
        """A pause of the whole host counts as at most one query's timeout."""
        server, operation_count, executed_set = self._server, -1, None
        hang_duration = idle_duration = 0.0
        while probe.is_alive():
            started_at = time.monotonic()
            probe.join(INTERVAL)
            is_supervised = time.monotonic() < server.agent_deadline or server.may_shut_down
            if is_supervised or not probe.is_alive():
                hang_duration = idle_duration = 0.0
                continue
            state = self._query_server(self._read_state)
            elapsed = min(time.monotonic() - started_at, INTERVAL + _QUERY_TIMEOUT)
            hang_duration = elapsed + hang_duration * (operation_count == self._operation_count)
            is_current = state and (state.is_confirmed_primary or state.executed_set != executed_set)
            idle_duration = 0.0 if is_current else idle_duration + elapsed
            operation_count, executed_set = (
                self._operation_count,
                state.executed_set if state else executed_set,
            )
            if state is None or not state.is_gate_closed:
                self._exclude_readers(state, hang_duration, idle_duration)

    def _exclude_readers(self, state: ServerState | None, hang_duration: float, idle_duration: float) -> None:
        timeout = ISOLATED_HANG_TIMEOUT if state and state.is_isolated else HANG_TIMEOUT
        if hang_duration < timeout or idle_duration < timeout / 2:
            return
        cause = f"the volume of {self._probed_directory} has hung for {hang_duration:.1f}s without an agent"
        if (state := self._query_server(self._close_gate)) and state.is_gate_closed:
            self._server.report_event("gate_closed", f"the guard closed the gate, because {cause}")
        elif hang_duration >= KILL_TIMEOUT:
            self._server.kill(cause)

    def _query_server(self, query: Callable[[], ServerState]) -> ServerState | None:
        """A login resolves the socket's path, which can block in the kernel."""
        states = []

        def run_query() -> None:
            with contextlib.suppress(QueryError, OSError):
                states.append(query())

        _start_thread(run_query).join(_QUERY_TIMEOUT)
        return states[0] if states else None

    def _close_gate(self) -> ServerState:
        self._server.execute("SET GLOBAL offline_mode = ON", timeout=_QUERY_TIMEOUT)
        return self._read_state()

    def _read_state(self) -> ServerState:
        ((is_gate_closed, executed_set, port, ack_count, acker_ports),) = self._server.execute(
            _STATE_QUERY, timeout=_QUERY_TIMEOUT
        )
        return ServerState(
            bool(is_gate_closed),
            executed_set,
            is_isolated=ack_count > 0 and not has_responsive_ackers(port, ack_count, acker_ports, math.inf),
            is_confirmed_primary=has_responsive_ackers(port, ack_count, acker_ports, MAX_ACK_AGE),
        )
