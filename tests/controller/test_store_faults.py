"""A store that answers reads and refuses writes."""

import contextlib
import json
import os
import resource
import subprocess
import urllib.request

import pytest

from ackctl.api import types as api
from ackctl.lab.tools import find_program
from ackctl.store import open_store
from ackctl.store.interface import Put, StoreFullError
from ackctl.transport.tokens import ensure_token
from tests.support.fleet_files import format_fleet_file
from tests.support.scenario import CLUSTER


def read_metrics(fleet):
    headers = {"Authorization": f"Bearer {ensure_token(fleet.launcher.security.token_file)}"}
    url = f"http://{fleet.layout.get_node('controller-1').address}/metrics"
    with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
        return response.read().decode()


def call_etcd(fleet, route, **body):
    url = f"http://{fleet.layout.get_nodes('store')[0].address}/v3/{route}"
    with urllib.request.urlopen(url, json.dumps(body).encode()) as response:
        return json.load(response)


def assert_fault_is_reported(fleet, cause):
    status = fleet.wait_for_status(CLUSTER, lambda status: cause in status.reason)
    assert (status.state, status.reason_code) == ("degraded", "store_unavailable")
    assert not fleet.client.call(api.FLEET, api.Request()).is_store_available
    assert "\nackctl_store_available 0.0" in read_metrics(fleet)


@contextlib.contextmanager
def fill_volume(process):
    """Make the file writes of `process` fail with ENOSPC."""
    options = ("--trace=pwrite64", "--inject=pwrite64:error=ENOSPC", f"--output={os.devnull}")
    with subprocess.Popen([find_program("strace"), *options, f"--attach={process.pid}"]) as tracer:
        try:
            yield
        finally:
            tracer.terminate()


def test_sqlite_file_that_cannot_grow_is_reported_and_the_failover_follows(start_fleet):
    fleet = start_fleet(format_fleet_file(), host_count=3)
    primary = fleet.get_status(CLUSTER).primary
    (writer,) = fleet.find_process("controller-1").children()
    with fill_volume(writer):
        assert_fault_is_reported(fleet, "database or disk is full")
        assert "\nackctl_store_full 1.0" in read_metrics(fleet)
    fleet.wait_until_ready()
    assert "\nackctl_store_full 0.0" in read_metrics(fleet)

    limits = writer.rlimit(resource.RLIMIT_FSIZE)
    writer.rlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    assert_fault_is_reported(fleet, "disk I/O error")
    fleet.find_process(primary).kill()
    writer.rlimit(resource.RLIMIT_FSIZE, limits)
    fleet.wait_for_status(CLUSTER, lambda status: status.state == "ready" and status.primary != primary)


@pytest.mark.etcd
async def test_etcd_space_alarm_is_reported_until_it_is_disarmed(start_fleet, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(8 * 1024**2))
    fleet = start_fleet(format_fleet_file(), host_count=3, store="etcd", etcd_member_count=1)
    store = await open_store(fleet.launcher.get_store_settings())

    async def fill_store():
        while True:
            await store.compare_and_swap({}, [Put("filler", bytes(512 * 1024))])

    with pytest.raises(StoreFullError):
        await fill_store()
    assert_fault_is_reported(fleet, "database space exceeded")
    assert "\nackctl_store_full 1.0" in read_metrics(fleet)

    call_etcd(fleet, "kv/compaction", revision=(await store.read_prefix("hosts/")).revision, physical=True)
    await store.close()
    call_etcd(fleet, "maintenance/defragment")
    (alarm,) = call_etcd(fleet, "maintenance/alarm")["alarms"]
    call_etcd(fleet, "maintenance/alarm", action="DEACTIVATE", **alarm)
    fleet.wait_until_ready()
    assert "\nackctl_store_full 0.0" in read_metrics(fleet)
