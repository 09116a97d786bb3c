"""A controller's memory does not grow with the number of resizes, once its event log is full."""

import asyncio
import gc
import sqlite3
import sys
import tracemalloc
import uuid

import pytest
from msgspec.structs import replace

from ackctl.api import types as api
from ackctl.controller.main import serve_controller
from ackctl.controller.settings import ControllerSettings
from ackctl.lab.fleet import FleetOptions
from ackctl.lab.waiting import wait_until
from ackctl.protocol.record import ClusterRecord
from ackctl.store.interface import Entry
from ackctl.transport.settings import load_settings
from benchmarks.fleet.in_memory.fleet import InMemoryFleet
from tests.support.fleet_files import format_fleet_file

CLUSTERS = tuple(f"c{index}" for index in range(8))
ROUND_COUNT = 30
"""Two counts differ by about 300 blocks either way, so a leak needs more resizes than that to show."""
MAX_BLOCKS_PER_RESIZE = 1
"""One retained observation, record or event for each resize exceeds this."""
SAMPLE_COUNT = 5
SAMPLE_INTERVAL = 0.25
TIMEOUT = 300


def list_records():
    return [item for item in gc.get_objects() if isinstance(item, ClusterRecord)]


def count_live_blocks():
    """asyncio and sqlite3 each keep up to 200 dead entries, so count their live objects instead."""
    filters = [tracemalloc.Filter(False, pattern) for pattern in ("*/asyncio/*events.py", "*/store/sqlite/*")]
    return len(tracemalloc.take_snapshot().filter_traces(filters).traces) + sum(
        isinstance(item, sqlite3.Cursor | Entry)
        or (isinstance(item, asyncio.Handle) and not item.cancelled())
        for item in gc.get_objects()
    )


@pytest.mark.timeout(1200)
async def test_resizes_leave_nothing_in_memory(tmp_path):
    def resize_clusters(round_count):
        for replicas in (3, 2) * round_count:
            request = api.ResizeRequest(
                clusters=CLUSTERS, replicas=replicas, idempotency_key=uuid.uuid4().hex
            )
            fleet.client.call(api.RESIZE, request)
            while not fleet.client.call(api.WAIT, api.WaitRequest()).is_ready:
                pass
        wait_until(lambda: not fleet.get_events(), "the pruning of the event log")

    async def count_blocks():
        """A pass in progress holds an earlier record. The minimum excludes the requests in progress."""
        counts = []
        async with asyncio.timeout(TIMEOUT):
            while len(counts) < SAMPLE_COUNT:
                await asyncio.sleep(SAMPLE_INTERVAL)
                await asyncio.to_thread(fleet.wait_until_ready)
                sys._clear_type_cache()
                gc.collect()
                if len(list_records()) == len(earlier_records) + len(CLUSTERS):
                    counts.append(count_live_blocks())
        return min(counts)

    # Other tests leave records in this process. The list keeps their number constant.
    earlier_records = list_records()
    with InMemoryFleet.start(tmp_path, format_fleet_file(*CLUSTERS), FleetOptions(host_count=4)) as fleet:
        [node] = fleet.layout.get_nodes("controller")
        fleet.kill_nodes([node])
        settings = load_settings(fleet.launcher.get_config_path(node), ControllerSettings)
        tracemalloc.start()
        controller = asyncio.create_task(serve_controller(replace(settings, max_event_bytes=1)))
        try:
            await asyncio.to_thread(fleet.wait_until_ready)
            await asyncio.to_thread(resize_clusters, 4)
            initial_count = await count_blocks()
            await asyncio.to_thread(resize_clusters, ROUND_COUNT)
            growth = await count_blocks() - initial_count
        finally:
            tracemalloc.stop()
            controller.cancel()
            await asyncio.wait([controller])
    print(f"growth={growth} blocks")
    assert growth < MAX_BLOCKS_PER_RESIZE * 2 * ROUND_COUNT * len(CLUSTERS)
