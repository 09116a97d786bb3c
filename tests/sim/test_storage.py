import asyncio
import base64
import json
import time

import pytest

from ackctl.engines.interface import EngineError
from ackctl.engines.sim.engine import EVIDENCE_DIRECTORY_VARIABLE
from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet
from ackctl.sim.offline import read_contents, read_evidence, read_log
from ackctl.sim.records import Batch
from ackctl.sim.table import Table

LOG_RETENTION = 32768


def list_segment_files(instance):
    return sorted((instance.data_directory / "log").glob("*.log"))


async def test_purging_bounds_the_log_and_recovery_keeps_every_row(cluster):
    (primary,) = await cluster.start_members(0, None, log_retention=LOG_RETENTION)
    client = await primary.open_client()
    assert await client.run_command("SET", "first", "value") == "+OK"
    for round_index in range(50):
        await client.write_rows(100, b"%0100d" % round_index)
    await primary.set_log_retention(retains_logs=False)
    status = await primary.wait_for_status(lambda status: len(status.held_set - status.purged_set) < 1000)

    await primary.restart_process()
    assert (await primary.read_status()).held_set == status.held_set
    rows = {b"key%d" % index: b"%0100d" % 49 for index in range(100)}
    assert read_contents(primary.data_directory).rows == {b"first": b"value", **rows}


async def test_log_retention_holds_purging_and_a_purged_log_stops_the_receiver(cluster):
    primary, replica = await cluster.start_members(1, None, log_retention=LOG_RETENTION)
    await replica.set_source(None, acking=False)
    await primary.set_log_retention(retains_logs=True)
    await (await primary.open_client()).write_rows(3000, bytes(100))
    assert len((await primary.read_status()).purged_set) == 1

    await primary.set_log_retention(retains_logs=False)
    await primary.wait_for_status(lambda status: len(status.purged_set) > 1)
    await replica.set_source(primary.address, acking=True)
    status = await replica.wait_for_status(lambda status: status.source_address is None)
    assert "purged" in status.replication_error and not status.is_acking


async def test_empty_instance_cannot_replicate_in_place_of_a_clone(cluster):
    (primary,) = await cluster.start_members(0, None)
    empty = await cluster.start_instance()
    await primary.set_allowed_replicas(frozenset({empty.name}))
    await empty.set_source(primary.address, acking=True)
    await empty.wait_for_status(lambda status: "purged" in (status.replication_error or ""))


async def test_recovery_discards_a_torn_record(cluster):
    (primary,) = await cluster.start_members(0, None)
    intact_set = await primary.write_marker()
    assert await (await primary.open_client()).run_command("SET", "torn", "torn-value") == "+OK"
    await primary.stop()
    (path,) = list_segment_files(primary)
    content = path.read_bytes()
    path.write_bytes(content[: content.index(b"torn-value")])

    await primary.start_and_connect()
    assert (await primary.read_status()).held_set == intact_set
    await primary.set_read_only(is_read_only=False)
    marker_set = await primary.write_marker()
    assert read_contents(primary.data_directory).held_set == marker_set


async def test_corruption_before_the_last_segment_prevents_a_start(cluster):
    (primary,) = await cluster.start_members(0, None, log_retention=LOG_RETENTION)
    await (await primary.open_client()).write_rows(20, b"x" * 1000, group_size=1)
    await primary.stop()
    path = list_segment_files(primary)[0]
    path.write_bytes(path.read_bytes().replace(b"xx", b"xy", 1))
    with pytest.raises(EngineError, match=f"{path.name}: valid records end"):
        await primary.start_and_connect()


async def test_snapshot_excludes_the_writes_that_overlap_it(tmp_path):
    rows = {b"%d" % index: b"old" for index in range(5000)}
    table = Table(dict(rows), EMPTY_GTID_SET)
    snapshot = asyncio.create_task(table.write_snapshot(tmp_path / "snapshot"))
    await asyncio.sleep(0)
    table.apply_batch(Batch("a", 1, 2, 0.0, 0.0, [b"4999", b"added"], [b"new", b""]))
    expected_values = [b"old", b"new", b""]
    assert [table.get_value(key) for key in (b"0", b"4999", b"added")] == expected_values
    await snapshot
    assert [table.rows[key] for key in (b"0", b"4999", b"added")] == expected_values
    loaded = Table.load_snapshot(tmp_path / "snapshot")
    assert (loaded.rows, loaded.applied.get_set()) == (rows, EMPTY_GTID_SET)


async def test_export_writes_only_the_requested_transactions(cluster, tmp_path):
    (primary,) = await cluster.start_members(0, None)
    await (await primary.open_client()).write_rows(5)
    incarnation = (await primary.read_status()).incarnation
    await primary.stop()
    await primary.export_transactions(GtidSet.parse(f"{incarnation}:2:4"), tmp_path / "export")
    _, *lines = map(json.loads, (tmp_path / "export").read_text().splitlines())
    assert [(line["gtid"], base64.b64decode(line["key"])) for line in lines] == [
        (f"{incarnation}:2", b"key1"),
        (f"{incarnation}:4", b"key3"),
    ]
    with pytest.raises(EngineError, match="No such file"):
        await primary.export_transactions(EMPTY_GTID_SET, tmp_path / "missing" / "export")


async def test_evidence_outlives_purging_and_shows_receipt_before_success(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv(EVIDENCE_DIRECTORY_VARIABLE, str(tmp_path / "evidence"))
    primary, replica = await cluster.start_members(1, 1, log_retention=LOG_RETENTION)
    await replica.set_log_retention(retains_logs=False)
    client = await primary.open_client()
    sent_at = time.monotonic()
    reply = await client.run_command("COMMIT", "first", "value")
    replied_at = time.monotonic()
    await client.write_rows(2000, bytes(100))
    await replica.wait_for_status(lambda status: len(status.purged_set) > 1)
    await replica.stop()
    assert next(read_log(replica.data_directory)).first_number > 1

    primary_run, empty_run, replica_run = read_evidence(tmp_path / "evidence", "test")
    assert not empty_run.initial_set and replica_run.initial_set == primary_run.initial_set
    assert [event.value for event in primary_run.events if event.name == "ack_count"] == [1]
    first, *others = (item for batch in replica_run.read_batches() for item in batch.iterate_transactions())
    assert (f"+{first.origin}:{first.number} 1", first.key, len(others)) == (reply, b"first", 2000)
    assert sent_at < first.received_at < replied_at


async def test_log_that_ends_before_the_snapshot_prevents_a_start(cluster):
    (primary,) = await cluster.start_members(0, None)
    assert await (await primary.open_client()).run_command("SET", "key", "intact") == "+OK"
    await cluster.clone_instance(primary)
    await primary.stop()
    (path,) = list_segment_files(primary)
    path.write_bytes(path.read_bytes().replace(b"intact", b"broken"))
    with pytest.raises(EngineError, match="the log ends before the snapshot"):
        await primary.start_and_connect()
