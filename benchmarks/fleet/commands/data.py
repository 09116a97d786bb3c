"""The stored data of an old fleet: its declaration, a full event log, and one cluster's backups."""

import functools
import os
import time
import uuid
from pathlib import Path

import msgspec
import tomli_w

from ackctl.backup.access import BackupAccess
from ackctl.backup.layout import get_manifest_name, get_segment_name
from ackctl.backup.segments import SegmentUpload
from ackctl.config.spec import ClusterSpec
from ackctl.controller.state.event_log import create_event_batch, create_event_puts
from ackctl.controller.state.schema import NewEvent
from ackctl.lab.fleet import LocalFleet
from ackctl.protocol.archive import Segment
from ackctl.protocol.backup import BackupManifest
from ackctl.protocol.configuration import INITIAL_VERSION
from ackctl.protocol.gtid import GtidSet
from ackctl.store import open_store
from ackctl.store.interface import MAX_TRANSACTION_OPERATIONS, write_batches

MIN_ORIGIN_COUNT, MAX_ORIGIN_COUNT = 10, 1000
BACKUP_INTERVAL, SEGMENT_INTERVAL = 3600, 5
BYTES_PER_ORIGIN = 2 * 1024**3
"""A cluster's GTID sets have one former primary's UUID for this much of its `sim.data_size`."""


def get_host_name(index: int) -> str:
    return f"host-{index + 1}"


@functools.cache
def create_history(cluster: str, origin_count: int) -> GtidSet:
    origins = (uuid.uuid5(uuid.NAMESPACE_OID, f"{cluster}/{index}") for index in range(origin_count))
    return GtidSet.from_intervals((str(origin), 1, 1_000_000) for origin in origins)


def _get_data_size(index: int) -> int:
    return (MIN_ORIGIN_COUNT + MAX_ORIGIN_COUNT // (index + 1)) * BYTES_PER_ORIGIN


def format_fleet_file(cluster_count: int, max_replica_lag: str = "2s") -> str:
    """Every fifth cluster has 3 replicas. The sizes, and so the UUIDs in the GTID sets, follow Zipf's law."""
    defaults = {
        "engine": "sim",
        "ack_count": 1,
        "ack_floor": 1,
        "removal_retention": "0s",
        "max_replica_lag": max_replica_lag,
    }
    clusters = {
        f"c{index}": {
            "replicas": 3 if index % 5 == 0 else 2,
            "labels": {"team": f"team-{index % 4}"},
            "sim": {"data_size": f"{_get_data_size(index)}B"},
        }
        for index in range(cluster_count)
    }
    return tomli_w.dumps({"defaults": defaults, "clusters": clusters})


async def write_events(fleet: LocalFleet, names: list[str], event_count: int) -> None:
    details: dict[str, object] = {"barrier": str(create_history("events", MIN_ORIGIN_COUNT))}
    event = NewEvent("stop_instance", "an event of an earlier resize", details)
    store = await open_store(fleet.launcher.get_store_settings())
    try:
        for start in range(0, event_count, MAX_TRANSACTION_OPERATIONS):
            indexes = range(start, min(event_count, start + MAX_TRANSACTION_OPERATIONS))
            batches = (
                create_event_batch(names[index % len(names)], "benchmark", [event]) for index in indexes
            )
            await write_batches(store, list(create_event_puts(batches)))
    finally:
        await store.close()


async def write_backups(fleet: LocalFleet, spec: ClusterSpec, backup_count: int) -> str:
    """Write hourly manifests and a log archive, and return their URL.

    Only the first segment and those that a binary search for the last one reads are valid.
    """
    bucket, cluster, cluster_id = fleet.directory / "bucket", "archived", "0" * 16
    bucket.mkdir()
    access = BackupAccess(key_file=str(fleet.launcher.backup_key_path))
    repository = access.open_repository(bucket.as_uri(), cluster, cluster_id)
    gtid_set = create_history(cluster, MAX_ORIGIN_COUNT // 10)
    ended_at = time.time() - BACKUP_INTERVAL
    for index in range(backup_count):
        finished_at = ended_at - (backup_count - index) * BACKUP_INTERVAL
        manifest = BackupManifest(
            backup_id=f"{index:08}",
            cluster=cluster,
            cluster_id=cluster_id,
            instance=f"{cluster}-2",
            term=(0, 1),
            primary_incarnation="",
            spec=spec,
            engine_version="",
            gtid_set=gtid_set,
            max_gtid_set=gtid_set,
            started_at=finished_at - 1,
            finished_at=finished_at,
            run_id="",
            chunk_count=0,
            data_size=spec.sim.data_size,
            stored_size=spec.sim.data_size,
        )
        await repository.write(get_manifest_name(manifest.backup_id), msgspec.msgpack.encode(manifest))
    last_number = backup_count * BACKUP_INTERVAL // SEGMENT_INTERVAL
    numbers = [0, last_number // 2]
    while numbers[-1] < last_number:
        numbers.append((numbers[-1] + 1 + last_number) // 2)
    for number in numbers:
        segment = Segment(
            number=number, run_number=0, version=INITIAL_VERSION, end_set=gtid_set, end_time=ended_at
        )
        await SegmentUpload(repository, number).commit_segment(segment)
    _link_segments(bucket / cluster / cluster_id, last_number)
    return repository.url


def _link_segments(directory: Path, last_number: int) -> None:
    """Each directory gets its own file, because a file system can limit the links to one."""
    source_path = directory / get_segment_name(0)
    for number in range(1, last_number):
        path = directory / get_segment_name(number)
        if path.exists():
            continue
        if path.parent == source_path.parent:
            os.link(source_path, path)
        else:
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(source_path.read_bytes())
            source_path = path
