"""Read an instance's files without its process."""

import contextlib
import os
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from ackctl.protocol.gtid import GtidSet
from ackctl.sim import files
from ackctl.sim.commit import MARKER_KEY
from ackctl.sim.evidence import Event
from ackctl.sim.gtid_tracker import GtidTracker
from ackctl.sim.log import LogReader, list_segments
from ackctl.sim.records import Batch, Transaction, read_batches, read_file_header
from ackctl.sim.storage import recover_data

__all__ = [
    "Batch",
    "Contents",
    "Event",
    "RunEvidence",
    "Transaction",
    "are_markers",
    "export_transactions",
    "find_log_tail",
    "read_contents",
    "read_evidence",
    "read_log",
]


class Contents(NamedTuple):
    held_set: GtidSet
    purged_set: GtidSet
    rows: dict[bytes, bytes]


@dataclass(frozen=True)
class RunEvidence:
    """What one incarnation logged. Times are `time.monotonic()` values."""

    instance: str
    incarnation: str
    started_at: float
    initial_set: GtidSet
    """The cloned or recovered transactions with which the run started."""
    events: list[Event]
    log_path: Path

    def read_batches(self) -> Iterator[Batch]:
        with self.log_path.open("rb") as file:
            read_file_header(file)
            yield from read_batches(file)


def read_log(data_directory: Path) -> Iterator[Batch]:
    """Yield the batches that are not purged, in log order."""
    return iter(LogReader(list_segments(data_directory)))


def read_contents(data_directory: Path) -> Contents:
    """Return what recovery would find. A purge during the call raises `OSError` or `FormatError`."""
    table, segments, _, _ = recover_data(data_directory)
    held_set = table.applied.get_set()
    return Contents(held_set, segments[0].previous_set if segments else held_set, table.rows)


def read_evidence(evidence_directory: Path, cluster: str) -> list[RunEvidence]:
    """Return every run of the cluster's instances, ordered by start time."""
    runs = []
    for event_path in (evidence_directory / cluster).glob("*/*.events"):
        whole_lines = event_path.read_bytes().split(b"\n")[:-1]
        if not whole_lines:
            continue
        start, *events = (msgspec.json.decode(line, type=Event) for line in whole_lines)
        log_path = event_path.with_suffix(".log")
        with log_path.open("rb") as file:
            initial_set = GtidSet.parse(read_file_header(file).gtid_set)
        runs.append(
            RunEvidence(log_path.parent.name, log_path.stem, start.time, initial_set, events, log_path)
        )
    return sorted(runs, key=lambda run: run.started_at)


def _read_committed_set(data_directory: Path, origin: str) -> GtidSet:
    """Return the transactions that the files show as committed."""
    with (data_directory / files.SNAPSHOT_FILE).open("rb") as file:
        committed_set = GtidSet.parse(read_file_header(file).gtid_set)
    with contextlib.suppress(FileNotFoundError, struct.error):
        last_origin, number = files.LAST_COMMIT.unpack((data_directory / files.LAST_COMMIT_FILE).read_bytes())
        if last_origin == origin.encode() and number:
            committed_set |= GtidSet.from_intervals([(origin, 1, number)])
    return committed_set


def find_log_tail(data_directory: Path, origin: str, first_number: int) -> dict[str, object] | None:
    """Locate the transactions of `origin` from `first_number` on, as the fields of a `LogTail`."""
    segments = list_segments(data_directory)
    index = max(0, sum((origin, first_number) not in segment.previous_set for segment in segments) - 1)
    tail_offset, last_number, cut_error = None, 0, None
    for segment in segments[index:]:
        with segment.path.open("rb") as file:
            offset = file.seek(segment.header_size)
            for batch in read_batches(file):
                if batch.origin == origin and batch.first_number >= first_number:
                    tail_offset, last_number = tail_offset or offset, batch.first_number + batch.count - 1
                elif tail_offset:
                    cut_error = f"{batch.origin}:{batch.first_number} follows the tail of {origin}"
                offset = file.tell()
    if tail_offset is None:
        return None
    gtid_set = GtidSet.from_intervals([(origin, first_number, last_number)])
    return {
        "gtid_set": gtid_set,
        "committed_set": gtid_set & _read_committed_set(data_directory, origin),
        "cut_error": cut_error,
        "path": str(segments[index].path),
        "offset": tail_offset,
        "later_paths": [str(segment.path) for segment in segments[index + 1 :]],
    }


def are_markers(data_directory: Path, gtid_set: GtidSet) -> bool:
    segments = list_segments(data_directory)
    index = sum(not gtid_set & segment.previous_set for segment in segments) - 1
    return gtid_set <= GtidSet.from_intervals(
        (batch.origin, batch.first_number, batch.first_number)
        for batch in LogReader(segments[index:])
        if batch.keys == [MARKER_KEY] and batch.values == [b""]
    )


def export_transactions(data_directory: Path, gtid_set: GtidSet, output_path: Path) -> GtidSet:
    """Write a header line, then a JSON line for each logged transaction in `gtid_set`, with base64 data.

    Return the transactions that the log lacks.
    """
    exported_gtids = []
    selected = GtidTracker(gtid_set)
    origins = {origin for origin, _ in gtid_set.entries}
    with output_path.open("wb") as file:
        file.write(msgspec.json.encode({"format_version": 1, "gtid_set": str(gtid_set)}) + b"\n")
        for batch in read_log(data_directory):
            if batch.origin not in origins:
                continue
            for origin, number, key, value, _ in batch.iterate_transactions():
                if selected.contains_gtid(origin, number):
                    line = {"gtid": f"{origin}:{number}", "key": key, "value": value}
                    file.write(msgspec.json.encode(line) + b"\n")
                    exported_gtids.append(f"{origin}:{number}")
        file.flush()
        os.fsync(file.fileno())
    files.sync_directory(output_path.parent)
    return gtid_set - GtidSet.parse(",".join(exported_gtids))
