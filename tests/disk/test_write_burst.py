"""Buffered writes of a clone's recipient that no permit covers, such as the zeros of its last redo file."""

import contextlib
import os
import subprocess
import sys
import time
from signal import SIGCONT
from unittest import mock

import pytest

from ackctl.engines.disk import server, write_behind
from ackctl.engines.disk.budget import CATCH_UP_FACTOR, MAX_WRITE_SIZE, START_BANDWIDTH, DiskBudget, Sample
from ackctl.engines.disk.messages import DiskCapacity, ProcessJob
from ackctl.engines.disk.write_burst import WriteBurstDetector
from tests.support.agent_harness import WAIT_TIMEOUT

WRITER_SCRIPT = """
import os, sys
descriptor = os.open("redo", os.O_WRONLY | os.O_CREAT)
for line in sys.stdin:
    os.pwrite(descriptor, bytes(int(line)), 0)
    print(flush=True)
"""


@pytest.fixture
def writer(tmp_path):
    command, pipe = [sys.executable, "-c", WRITER_SCRIPT], subprocess.PIPE
    with subprocess.Popen(command, cwd=tmp_path, stdin=pipe, stdout=pipe, bufsize=0) as process:
        yield process


def write_zeros(writer, size):
    writer.stdin.write(b"%d\n" % size)
    assert writer.stdout.readline()


def run_recipient(monkeypatch, writer, write_interval, sample_count, rate=START_BANDWIDTH):
    """Return the written size and the signal count, in virtual time. The device completes no write."""
    signals, written_size, write_at = [], 0, 0.0
    monkeypatch.setattr(server, "WriteBehind", mock.Mock())
    monkeypatch.setattr(server.signal, "pidfd_send_signal", lambda _, number: signals.append(number))
    budget = DiskBudget(Sample(0.0, (0, 0, 0, 0), 0), DiskCapacity())
    budget.get_write_rate = lambda: rate
    job = ProcessJob(writer.pid, has_permits=True)
    with contextlib.closing(server.LimitedProcess(job, 0, budget, 0.0)) as process:
        for step in range(sample_count):
            process.apply_budget(now := step * server.SAMPLE_INTERVAL)
            if signals[-1] == SIGCONT and now >= write_at:
                write_zeros(writer, MAX_WRITE_SIZE)
                written_size, write_at = written_size + MAX_WRITE_SIZE, now + write_interval
        return written_size, len(signals)


@pytest.mark.parametrize(("sample_count", "rate"), [(100, 48e6), (2000, 48e6), (5000, 5e6)])
def test_buffered_writes_are_limited_to_the_budget(monkeypatch, writer, sample_count, rate):
    written_size, _ = run_recipient(monkeypatch, writer, 0.0, sample_count, rate)
    expected_size = rate * sample_count * server.SAMPLE_INTERVAL
    assert 0.9 * expected_size < written_size < 1.05 * expected_size + 3 * MAX_WRITE_SIZE


def test_writes_at_the_highest_permit_rate_cause_no_suspension(monkeypatch, writer):
    write_interval = MAX_WRITE_SIZE / (CATCH_UP_FACTOR * START_BANDWIDTH)
    _, signal_count = run_recipient(monkeypatch, writer, write_interval, 1000)
    assert signal_count == 2  # The initial SIGSTOP and SIGCONT.


def test_new_file_is_written_back_without_a_further_write(tmp_path, monkeypatch, writer):
    inodes = set()
    monkeypatch.setattr(write_behind, "_sync_file_range", lambda file, *_: inodes.add(os.fstat(file).st_ino))
    write_zeros(writer, MAX_WRITE_SIZE)
    status, deadline = (tmp_path / "redo").stat(), time.monotonic() + WAIT_TIMEOUT
    thread = write_behind.WriteBehind(writer.pid, status.st_dev, lambda: MAX_WRITE_SIZE)
    try:
        while status.st_ino not in inodes:
            assert time.monotonic() < deadline
            time.sleep(0.01)
    finally:
        thread.stop()


def test_burst_of_gigabytes_ends_within_a_second():
    """The limiter can miss a whole burst while it waits for a CPU."""
    detector = WriteBurstDetector()
    detector.add_writes(2**32, 2.0, START_BANDWIDTH)
    assert detector.has_burst
    detector.add_writes(0, 1.0, START_BANDWIDTH)
    assert not detector.has_burst
