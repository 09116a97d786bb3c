"""The transaction log: both binary log and relay log.

A position is a byte offset in the concatenation of all segments. A segment is named by its start position.
"""

import logging
import os
from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from ackctl.protocol.gtid import GtidSet
from ackctl.sim import files
from ackctl.sim.gtid_tracker import GtidTracker
from ackctl.sim.records import (
    RECORD_HEADER,
    Batch,
    FormatError,
    encode_file_header,
    is_intact,
    read_batches,
    read_file_header,
)

MIN_SEGMENT_SIZE = 4096
MAX_SEGMENT_SIZE = 8 * 1024**2
MIN_PADDING_SIZE = 4096
MAX_PADDING_SIZE = 512 * 1024
INDEX_INTERVAL = 32 * 1024
"""Log bytes between two entries of the in-memory index."""
MAX_INDEX_ENTRY_COUNT = 1024

logger = logging.getLogger(__name__)


class Segment(NamedTuple):
    path: Path
    start_position: int
    header_size: int
    previous_set: GtidSet


class IndexEntry(NamedTuple):
    position: int
    previous_set: GtidSet


def list_segments(data_directory: Path) -> list[Segment]:
    segments = []
    for path in sorted((data_directory / files.LOG_DIRECTORY).glob("*.log")):
        with path.open("rb") as file:
            previous_set = GtidSet.parse(read_file_header(file).gtid_set)
            segments.append(Segment(path, int(path.stem), file.tell(), previous_set))
    return segments


def find_first_segment(segments: list[Segment], gtid_set: GtidSet) -> int | None:
    """Return the index of the last segment that only `gtid_set` precedes, or None if it is purged."""
    return next(
        (index for index in reversed(range(len(segments))) if segments[index].previous_set <= gtid_set), None
    )


class LogReader:
    """Reads segments in order. Only the last one may end with a torn record."""

    def __init__(self, segments: list[Segment]) -> None:
        self._segments = segments
        self.end_position = 0

    def __iter__(self) -> Iterator[Batch]:
        for index, segment in enumerate(self._segments):
            if index and segment.start_position != self.end_position:
                raise FormatError(
                    f"{self._segments[index - 1].path}: valid records end at position {self.end_position}, "
                    f"but the next segment starts at {segment.start_position}"
                )
            with segment.path.open("rb") as file:
                file.seek(segment.header_size)
                yield from read_batches(file)
                self.end_position = segment.start_position + file.tell()


class Log:
    def __init__(
        self, data_directory: Path, segments: list[Segment], end_position: int, held_set: GtidSet, limit: int
    ) -> None:
        """Open the log for appending at `end_position`. `limit` is the size above which it is purged."""
        self.segments = segments
        self.end_position = end_position
        self.held = GtidTracker(held_set)
        self.is_failed = False
        self.is_disk_full = False
        """An injected fault."""
        self._directory = data_directory / files.LOG_DIRECTORY
        self._limit = limit
        self._index = deque([IndexEntry(end_position, held_set)], MAX_INDEX_ENTRY_COUNT)
        self._segment_size = max(MIN_SEGMENT_SIZE, min(MAX_SEGMENT_SIZE, limit // 4))
        self._position_descriptor = os.open(
            data_directory / files.SYNC_POSITION_FILE, os.O_WRONLY | os.O_CREAT, 0o600
        )
        if segments:
            self._descriptor = os.open(segments[-1].path, os.O_WRONLY)
            self._truncate_segment()
        else:
            self._directory.mkdir(exist_ok=True)
            files.sync_directory(data_directory)
            self._descriptor = self._create_segment()
        self.sync_records()

    @property
    def purged_set(self) -> GtidSet:
        return self.segments[0].previous_set

    def _create_segment(self) -> int:
        path = self._directory / f"{self.end_position:020}.log"
        previous_set = self.held.get_set()
        header = encode_file_header(str(previous_set))
        files.write_atomically(path, header)
        descriptor = os.open(path, os.O_WRONLY)
        self.segments.append(Segment(path, self.end_position, len(header), previous_set))
        self.end_position += len(header)
        self._file_size = len(header)
        return descriptor

    def _get_segment_offset(self) -> int:
        return self.end_position - self.segments[-1].start_position

    def _truncate_segment(self) -> None:
        self._file_size = self._get_segment_offset()
        os.ftruncate(self._descriptor, self._file_size)

    def _write_records(self, records: bytes) -> None:
        """Extend the file with zeros ahead of the records.

        An fdatasync that changes no file size needs no commit of the file system's journal, which every
        process on the disk shares (journal/decisions/simulator-commit-path.md).
        """
        offset = self._get_segment_offset()
        if offset + len(records) > self._file_size:
            padding_size = min(max(offset, MIN_PADDING_SIZE), MAX_PADDING_SIZE, self._segment_size - offset)
            records += bytes(padding_size)
            self._file_size = offset + len(records)
        files.write_fully(self._descriptor, records, offset)

    def append_records(self, records: bytes, batches: list[Batch]) -> None:
        """Write the encoded `batches` without an fsync. After an `OSError` the log holds none of them."""
        try:
            if self.is_disk_full:
                raise files.create_full_disk_error()
            if self._get_segment_offset() >= self._segment_size:
                self.sync_records()
                previous_descriptor, self._descriptor = self._descriptor, self._create_segment()
                os.close(previous_descriptor)
            self._write_records(records)
        except OSError as error:
            if not self.is_failed:
                logger.error("cannot write the log: %s", error)
            self.is_failed = True
            try:
                self._truncate_segment()
            except OSError as truncate_error:
                files.abort_process(f"cannot remove a partial record: {truncate_error}")
            raise
        self.is_failed = False
        self.end_position += len(records)
        for batch in batches:
            self.held.add_range(batch.origin, batch.first_number, batch.count)
        if self.end_position - self._index[-1].position >= INDEX_INTERVAL:
            self._index.append(IndexEntry(self.end_position, self.held.get_set()))

    def find_position(self, gtid_set: GtidSet) -> int | None:
        """Return a late position that only `gtid_set` precedes, or None if the log has purged all of them.

        Without the index, each new replica would make the event loop scan up to a whole segment.
        """
        if self.held.get_set() <= gtid_set:
            return self.end_position
        segment_index = find_first_segment(self.segments, gtid_set)
        if segment_index is None:
            return None
        entry_count = bisect_left(self._index, True, key=lambda entry: not entry.previous_set <= gtid_set)
        indexed_position = self._index[entry_count - 1].position if entry_count else 0
        return max(self.segments[segment_index].start_position, indexed_position)

    def sync_records(self) -> None:
        try:
            os.fdatasync(self._descriptor)
            os.pwrite(self._position_descriptor, files.SYNC_POSITION.pack(self.end_position), 0)
        except OSError as error:
            files.abort_process(f"cannot fsync the log: {error}")

    def read_records(self, position: int, max_size: int) -> tuple[list[bytes], int]:
        """Return verified records from `position`, about `max_size` bytes in all, and the next position."""
        index = bisect_right(self.segments, position, key=lambda segment: segment.start_position)
        segment = self.segments[index - 1]
        end_position = (
            self.segments[index].start_position if index < len(self.segments) else self.end_position
        )
        position = max(position, segment.start_position + segment.header_size)
        records = []
        with segment.path.open("rb", buffering=0) as file:
            file.seek(position - segment.start_position)
            buffer = file.read(min(max_size, end_position - position))
            offset = 0
            while offset + RECORD_HEADER.size <= len(buffer):
                length, checksum, _ = RECORD_HEADER.unpack_from(buffer, offset)
                end = offset + RECORD_HEADER.size + length
                if len(buffer) < end <= end_position - position:
                    buffer += file.read(end - len(buffer))
                if not is_intact(buffer[end - length : end], length, checksum):
                    raise FormatError(f"{segment.path}: corrupt record at position {position + offset}")
                records.append(buffer[offset:end])
                offset = end
        if not records and position < end_position:
            raise FormatError(f"{segment.path}: no record at position {position}")
        return records, position + offset

    def describe_segments(self) -> list[dict[str, object]]:
        ends = [*(segment.start_position for segment in self.segments[1:]), self.end_position]
        return [
            {"path": str(path), "size": end - start, "modified_at": path.stat().st_mtime}
            for (path, start, _, _), end in zip(self.segments, ends, strict=True)
        ]

    def get_segment(self, path: str) -> Segment:
        for segment in self.segments:
            if str(segment.path) == path:
                return segment
        raise ValueError(f"path={path} is not a segment of the log")

    def is_over_limit(self) -> bool:
        """Return whether the log would still fill its size limit without its oldest segment."""
        return len(self.segments) > 1 and self.end_position - self.segments[1].start_position >= self._limit

    def detach_segment(self, needed_position: int) -> Path | None:
        """Forget the oldest segment, if it is over the limit and ends by `needed_position`."""
        if self.is_over_limit() and self.segments[1].start_position <= needed_position:
            return self.segments.pop(0).path
        return None
