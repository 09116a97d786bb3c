"""The limiter's process. It is apart from agents and relays, whose threads would delay its measurements."""

import contextlib
import os
import select
import signal
import socket
import time
from collections.abc import Callable

import msgspec

from ackctl.engines.disk.budget import MAX_WAIT_DURATION, DiskBudget, Reduction
from ackctl.engines.disk.device import Device
from ackctl.engines.disk.messages import (
    DUTY_CYCLE_PERIOD,
    MAX_MESSAGE_SIZE,
    CapacityDeclaration,
    Direction,
    DiskCapacity,
    PermitRequest,
    ProcessJob,
)
from ackctl.engines.disk.service_time import PROBE_INTERVAL
from ackctl.engines.disk.write_behind import WriteBehind, read_written_size
from ackctl.engines.disk.write_burst import WriteBurstDetector

SAMPLE_INTERVAL = 0.001
QUEUE_SAMPLE_INTERVAL = 0.0001
IDLE_SAMPLE_INTERVAL = 0.25
ACTIVITY_DURATION = 1.0
"""The probes continue for this long after a request for a permit."""
EXIT_DELAY = 1.0

_DECODER = msgspec.msgpack.Decoder(PermitRequest | ProcessJob | CapacityDeclaration)


class LimitedProcess:
    def __init__(self, job: ProcessJob, device_number: int, budget: DiskBudget, now: float) -> None:
        self.job = job
        self._pidfd = os.pidfd_open(job.pid)
        self._budget = budget
        self._write_behind = WriteBehind(job.pid, device_number, lambda: budget.service_time.chunk_size)
        self._burst_detector = WriteBurstDetector()
        self._written_size: int | None = None
        self._is_suspended = False
        self._set_suspended(True)  # The agent has done so too, and expects the limiter to resume it.
        self._suspended_duration = self._runs_until = 0.0
        self._checked_at = now

    def apply_budget(self, now: float) -> None:
        """The suspended time is a bucket, which running drains in the ratio of `min_running_share`."""
        share, elapsed, self._checked_at = self.job.min_running_share, now - self._checked_at, now
        # A burst ends in bounded time, and `share` of the memory speed can exceed the device's capacity.
        has_burst = self.job.has_permits and self._detect_write_burst(elapsed)
        change = (0.0 if has_burst else elapsed) if self._is_suspended else -elapsed * (1 - share) / share
        self._suspended_duration = max(0.0, self._suspended_duration + change)
        if self._suspended_duration > 4 * MAX_WAIT_DURATION and self._is_suspended:
            self._runs_until = now + MAX_WAIT_DURATION / 2 * share
        must_wait = self._budget.should_suspend(
            has_permits=self.job.has_permits, is_suspended=self._is_suspended
        )
        lacks_cpu_budget = now % DUTY_CYCLE_PERIOD > DUTY_CYCLE_PERIOD * self.job.max_running_share
        self._set_suspended(has_burst or ((must_wait or lacks_cpu_budget) and now >= self._runs_until))

    def close(self) -> None:
        self._set_suspended(False)
        self._write_behind.stop()
        os.close(self._pidfd)

    def _detect_write_burst(self, elapsed: float) -> bool:
        try:
            written_size = read_written_size(self.job.pid)
        except OSError:
            return False
        size = 0 if self._written_size is None else written_size - self._written_size
        self._written_size = written_size
        self._burst_detector.add_writes(size, elapsed, self._budget.get_write_rate())
        return self._burst_detector.has_burst

    def _set_suspended(self, is_suspended: bool) -> None:
        if is_suspended != self._is_suspended:
            self._is_suspended = is_suspended
            with contextlib.suppress(ProcessLookupError, PermissionError):
                signal.pidfd_send_signal(self._pidfd, signal.SIGSTOP if is_suspended else signal.SIGCONT)


class LimiterServer:
    def __init__(
        self,
        listener: socket.socket,
        device: Device,
        capacity: DiskCapacity,
        store_capacity: Callable[[DiskCapacity], None],
    ) -> None:
        self._listener, self._device, self._store_capacity = listener, device, store_capacity
        self._budget = DiskBudget(sample := device.read_sample(), capacity)
        self._connections: list[socket.socket] = []
        self._requests: dict[socket.socket, PermitRequest] = {}
        """In the order of their arrival, so jobs take turns."""
        self._processes: dict[socket.socket, LimitedProcess] = {}
        self._requested_at = dict.fromkeys(Direction, sample.time - ACTIVITY_DURATION)
        self._now = self._connected_at = sample.time

    def serve_jobs(self) -> None:
        """Return after `EXIT_DELAY` without a connection."""
        try:
            while self._now - self._connected_at < EXIT_DELAY:
                sockets = [self._listener, *self._connections]
                for connection in select.select(sockets, [], [], self._get_sample_interval())[0]:
                    if connection is self._listener:
                        self._connections.append(self._listener.accept()[0])
                    else:
                        self._receive_message(connection)
                self._apply_budget()
        finally:
            for process in self._processes.values():
                process.close()

    def _is_active(self, *directions: Direction) -> bool:
        return any(self._now - self._requested_at[item] < ACTIVITY_DURATION for item in directions)

    def _get_sample_interval(self) -> float:
        is_waiting = self._requests or any(not item.job.has_permits for item in self._processes.values())
        if is_waiting:
            return QUEUE_SAMPLE_INTERVAL if self._budget.service_time.is_queueing else SAMPLE_INTERVAL
        if self._processes:
            return SAMPLE_INTERVAL  # A buffered writer adds over 1 MB in each millisecond.
        return PROBE_INTERVAL / 2 if self._is_active(*Direction) else IDLE_SAMPLE_INTERVAL

    def _apply_budget(self) -> None:
        budget, capacity = self._budget, self._budget.report.capacity
        budget.add_sample(sample := self._device.read_sample(budget.service_time.base_latency))
        self._now = now = sample.time
        self._connected_at = now if self._connections else self._connected_at
        for process in self._processes.values():
            process.apply_budget(now)
            if not process.job.has_permits:
                self._requested_at[Direction.READ] = now
        for connection, request in list(self._requests.items()):
            self._requested_at[request.direction] = now
            if permit := budget.grant_permit(request):
                del self._requests[connection]
                _send_message(connection, permit)
        if self._processes or self._is_active(*Direction):
            self._device.submit_probes(budget.service_time, now, has_reader=self._is_active(Direction.READ))
        while budget.reductions:
            print(_format_reduction(budget.reductions.popleft()), flush=True)
        if budget.report.capacity != capacity:
            self._store_capacity(budget.report.capacity)

    def _receive_message(self, connection: socket.socket) -> None:
        try:
            message = _DECODER.decode(connection.recv(MAX_MESSAGE_SIZE))
        except (OSError, msgspec.DecodeError):
            self._set_process(connection, None)
            self._requests.pop(connection, None)
            self._connections.remove(connection)
            connection.close()
            return
        if isinstance(message, PermitRequest):
            self._requests[connection] = message
            return
        if isinstance(message, ProcessJob):
            # After a pause of the limiter, the agent has released that process, which may serve clients.
            self._set_process(connection, None if _is_closed_by_peer(connection) else message)
        else:
            self._budget.declare_capacity(message.capacity)
        _send_message(connection, self._budget.report)

    def _set_process(self, connection: socket.socket, job: ProcessJob | None) -> None:
        process = self._processes.get(connection)
        if process and job and process.job.pid == job.pid:
            process.job = job
            return
        if process:
            self._processes.pop(connection).close()
        if job:
            with contextlib.suppress(ProcessLookupError):
                process = LimitedProcess(job, self._device.number, self._budget, time.monotonic())
                self._processes[connection] = process


def _format_reduction(reduction: Reduction) -> str:
    direction, stall, (byte_rate, request_rate), (new_byte_rate, new_request_rate) = reduction
    return (
        f"{time.strftime('%FT%TZ', time.gmtime())} {direction.name.lower()} stall of {stall.duration:.3f}s "
        f"in the {'kernel' if stall.is_certain else 'device'} at {byte_rate / 1e6:.0f} MB/s and "
        f"{request_rate:.0f} IOPS; budget {new_byte_rate / 1e6:.0f} MB/s and {new_request_rate:.0f} IOPS"
    )


def _is_closed_by_peer(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLHUP)
    return bool(poller.poll(0))


def _send_message(connection: socket.socket, message: msgspec.Struct) -> None:
    with contextlib.suppress(OSError):
        connection.send(msgspec.msgpack.encode(message), socket.MSG_DONTWAIT)
