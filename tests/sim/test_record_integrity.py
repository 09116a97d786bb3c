"""Every acknowledged record can be read again, and a damaged one is never used."""

import pytest

from ackctl.protocol.gtid import EMPTY_GTID_SET
from ackctl.sim import table as table_module
from ackctl.sim.commit import MAX_GROUP_SIZE
from ackctl.sim.log import Log
from ackctl.sim.offline import read_contents, read_log
from ackctl.sim.records import RECORD_HEADER, Batch, FormatError, encode_batch, encode_rows
from ackctl.sim.table import SNAPSHOT_CHUNK_SIZE, Table

ORIGIN = "11111111-1111-1111-1111-111111111111"
FIELD_OFFSETS = {"length": 0, "checksum": 4, "number": RECORD_HEADER.size + len(ORIGIN), "value": -1}


def append_value(log, number, value):
    batch = Batch(ORIGIN, number, 1, 0.0, 0.0, [b"key"], [value])
    log.append_records(record := encode_batch(batch), [batch])
    return record


async def test_writes_behind_a_stalled_disk_are_logged_in_bounded_groups(cluster):
    (primary,) = await cluster.start_members(0, None)
    client, value = await primary.open_client(), bytes(1_000_000)
    rows = {b"%d" % index: value for index in range(60)}
    primary.set_faults(stall_disk=True)
    for key in rows:
        client.send_command("SET", key, value)
    await client.writer.drain()
    primary.set_faults(stall_disk=False)
    assert [await client.read_reply() for _ in rows] == ["+OK"] * len(rows)

    await primary.restart_process()
    assert read_contents(primary.data_directory).rows.keys() == rows.keys()
    assert max(batch.count for batch in read_log(primary.data_directory)) <= MAX_GROUP_SIZE // len(value) + 1


def test_large_record_is_not_taken_for_a_torn_one(tmp_path):
    append_value(Log(tmp_path, [], 0, EMPTY_GTID_SET, 1024**3), 1, bytes(40_000_000))
    assert [batch.first_number for batch in read_log(tmp_path)] == [1]


@pytest.mark.parametrize("field", FIELD_OFFSETS)
def test_applier_and_sender_get_no_damaged_record(tmp_path, field):
    log = Log(tmp_path, [], 0, EMPTY_GTID_SET, 1024**2)
    record = append_value(log, 1, b"balance=1000")
    append_value(log, 2, b"balance=2000")
    damaged_record, path = bytearray(record), log.segments[0].path
    damaged_record[FIELD_OFFSETS[field]] ^= 2
    path.write_bytes(path.read_bytes().replace(record, damaged_record))
    with pytest.raises(FormatError, match="corrupt record"):
        log.read_records(0, len(record))


async def test_snapshot_encodes_large_values_in_small_chunks(tmp_path, monkeypatch):
    rows, payload_sizes = {b"%d" % index: bytes(300_000) for index in range(40)}, []

    def record_payload_size(chunk):
        payload_sizes.append(len(payload := encode_rows(chunk)))
        return payload

    monkeypatch.setattr(table_module, "encode_rows", record_payload_size)
    await Table(dict(rows), EMPTY_GTID_SET).write_snapshot(tmp_path / "snapshot")
    assert max(payload_sizes) < 2 * SNAPSHOT_CHUNK_SIZE
    assert Table.load_snapshot(tmp_path / "snapshot").rows == rows
