"""The probe counts only the time that its thread sleeps in its own system call."""

import os
import time

import pytest

from ackctl.agent.resources import latency_probe
from ackctl.agent.resources.latency_probe import measure_latency
from ackctl.protocol.node.disk_latency import SLOW_LATENCY


def spin_in_python(duration):
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        pass


@pytest.mark.parametrize("wait", [spin_in_python, time.sleep])
async def test_delay_outside_the_system_call_is_no_evidence(tmp_path, monkeypatch, wait):
    monkeypatch.setattr(os, "pwrite", lambda *_: None)
    monkeypatch.setattr(os, "fdatasync", lambda _: wait(3 * SLOW_LATENCY))
    elapsed_seconds, blocked_seconds = await measure_latency(tmp_path)
    assert elapsed_seconds >= 3 * SLOW_LATENCY and blocked_seconds == 0


@pytest.mark.parametrize("is_timely", [True, False])
async def test_sleep_in_the_system_call_counts_only_if_timers_are_on_time(tmp_path, monkeypatch, is_timely):
    """A read of an empty pipe under the file's descriptor stands for the device."""
    read_end, write_end = os.pipe()
    blocked_count, call_count, is_blocked = 0, 0, latency_probe._SyncedWrite.is_blocked

    def wait_for_device(descriptor):
        nonlocal call_count
        call_count += 1
        if call_count == 1:
            time.sleep(2 * SLOW_LATENCY)
        else:
            os.dup2(read_end, descriptor)
            os.read(descriptor, 1)

    def complete_after_ten_samples(write):
        nonlocal blocked_count
        blocked_count += (result := is_blocked(write))
        if result and blocked_count == 10:
            os.write(write_end, b"x")
        return result

    monkeypatch.setattr(os, "fdatasync", wait_for_device)
    monkeypatch.setattr(latency_probe._SyncedWrite, "is_blocked", complete_after_ten_samples)
    monkeypatch.setattr(latency_probe, "MAX_MEAN_SAMPLE_INTERVAL", 600 if is_timely else 0.001)
    _, blocked_seconds = await measure_latency(tmp_path)
    os.close(read_end)
    os.close(write_end)
    assert blocked_seconds >= SLOW_LATENCY if is_timely else blocked_seconds == 0
