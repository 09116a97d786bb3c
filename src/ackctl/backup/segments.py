"""The objects of the log archive. A segment exists once its own object does, which is written last."""

import asyncio
import contextlib
import re
import secrets
from collections.abc import AsyncIterator, Callable

import msgspec
import zstandard

from ackctl.backup.errors import InvalidObjectError, UnknownKeyError
from ackctl.backup.layout import (
    LOG_DIRECTORY,
    PARTS_DIRECTORY,
    SEGMENTS_PER_DIRECTORY,
    get_part_count_name,
    get_part_name,
    get_segment_name,
)
from ackctl.backup.manifest import read_value
from ackctl.backup.repository import Repository
from ackctl.protocol.archive import Run, Segment

PART_SIZE = 8 * 1024**2
MAX_CONCURRENT_LISTINGS = 16
PART_COUNT_PATTERN = re.compile(r"([0-9]+)-([0-9a-f]+)-([0-9]+)")


class StoredSegment(msgspec.Struct, frozen=True):
    segment: Segment
    upload_id: str
    part_count: int
    last_part: bytes
    """It follows the parts with their own objects, so that a small segment is one object."""


def _compress_part(chunks: list[bytes]) -> bytes:
    return zstandard.compress(b"".join(chunks), 1)


class SegmentUpload:
    def __init__(self, repository: Repository, number: int) -> None:
        self._repository, self._number = repository, number
        self._upload_id, self._part_count = secrets.token_hex(8), 0
        self._chunks: list[bytes] = []
        self.size = self._uploaded_size = 0

    async def add_chunk(self, data: bytes) -> None:
        self._chunks.append(data)
        self.size += len(data)
        if self.size - self._uploaded_size >= PART_SIZE:
            name = get_part_name(self._number, self._upload_id, self._part_count)
            await self._repository.write(name, await asyncio.to_thread(_compress_part, self._chunks))
            self._chunks, self._uploaded_size, self._part_count = [], self.size, self._part_count + 1

    async def commit_segment(self, segment: Segment) -> None:
        """Raise ObjectExistsError if another primary has written a segment with this number."""
        if self._part_count:
            name = get_part_count_name(self._number, self._upload_id, self._part_count)
            await self._repository.write(name, b"")
        last_part = await asyncio.to_thread(_compress_part, self._chunks)
        data = msgspec.msgpack.encode(StoredSegment(segment, self._upload_id, self._part_count, last_part))
        await self._repository.write(get_segment_name(self._number), data, is_exclusive=True)


async def read_stored_segment(repository: Repository, number: int) -> StoredSegment:
    return await read_value(repository, get_segment_name(number), StoredSegment)


async def read_segment(repository: Repository, number: int) -> Segment:
    return (await read_stored_segment(repository, number)).segment


async def iterate_parts(repository: Repository, stored: StoredSegment) -> AsyncIterator[bytes]:
    for index in range(stored.part_count):
        part = await repository.read(get_part_name(stored.segment.number, stored.upload_id, index))
        yield await asyncio.to_thread(zstandard.decompress, part)
    yield await asyncio.to_thread(zstandard.decompress, stored.last_part)


async def _list_directories(repository: Repository, parent: str) -> list[str]:
    return [name for name in await repository.list_directories(parent) if name.isdecimal()]


def _parse_numbers(names: list[str]) -> list[int]:
    return [int(name) for name in names if name.isdecimal()]


async def _check_segments(repository: Repository, directory: str) -> dict[int, str | None]:
    """Return each segment number of `directory`, with an error if a part of that segment is missing."""
    names = await repository.list_names(f"{LOG_DIRECTORY}/{directory}")
    errors: dict[int, str | None] = dict.fromkeys(_parse_numbers(names))
    matches = [match for match in map(PART_COUNT_PATTERN.fullmatch, names) if match]
    parent = f"{PARTS_DIRECTORY}/{directory}"
    part_names = {f"{parent}/{name}" for name in await repository.list_names(parent)} if matches else set()
    for match in matches:
        number, upload_id, part_count = int(match[1]), match[2], int(match[3])
        expected_names = {get_part_name(number, upload_id, index) for index in range(part_count)}
        if number in errors and (missing_names := expected_names - part_names):
            errors[number] = f"{repository.url}/{min(missing_names)} does not exist"
    return errors


async def find_last_number(repository: Repository) -> int | None:
    for directory in reversed(await _list_directories(repository, LOG_DIRECTORY)):
        if numbers := _parse_numbers(await repository.list_names(f"{LOG_DIRECTORY}/{directory}")):
            return numbers[-1]
    return None


async def list_runs(repository: Repository) -> tuple[list[Run], dict[int, str]]:
    """Return the oldest first, and the errors by segment. Only the ends of each run are read.

    A missing segment or part divides a run, and a damaged end shortens it.
    """
    directories, ranges = await _list_directories(repository, LOG_DIRECTORY), list[list[int]]()
    runs, errors = [], {}
    for index in range(0, len(directories), MAX_CONCURRENT_LISTINGS):
        batch = directories[index : index + MAX_CONCURRENT_LISTINGS]
        for listing in await asyncio.gather(*(_check_segments(repository, name) for name in batch)):
            for number, part_error in listing.items():
                if part_error:
                    errors[number] = part_error
                    continue
                if not ranges or ranges[-1][1] != number - 1:
                    ranges.append([number, number])
                ranges[-1][1] = number
    for first_number, last_number in reversed(ranges):
        while last_number >= first_number:
            number = last_number
            try:
                last = await read_segment(repository, number)
                number = max(first_number, last.run_number)
                while number in errors:
                    number += 1
                runs.append(Run(await read_segment(repository, number), last))
                last_number = number - 1
            except UnknownKeyError as error:
                # Every segment before this one can need the same key.
                errors[number] = str(error)
                if number == last_number:
                    break
                first_number = await _find_first_readable(repository, number, last)
            except InvalidObjectError as error:
                errors[number] = str(error)
                last_number -= number == last_number
    return runs[::-1], errors


async def _find_first_readable(repository: Repository, unreadable_number: int, last: Segment) -> int:
    low, high = unreadable_number + 1, last.number
    while low < high:
        try:
            high = (await read_segment(repository, (low + high) // 2)).number
        except InvalidObjectError:
            low = (low + high) // 2 + 1
    return low


async def _read_first_valid(repository: Repository, numbers: range) -> Segment | None:
    for number in numbers:
        with contextlib.suppress(InvalidObjectError):
            return await read_segment(repository, number)
    return None


async def search_run(repository: Repository, run: Run, is_reached: Callable[[Segment], bool]) -> int:
    """Return the number of the first segment for which the monotonic `is_reached` holds, or of the last.

    If damaged segments directly precede that one, return the first of them, for which it may hold.
    """
    low, high = run.first.number, run.last.number
    while low < high:
        middle = (low + high) // 2
        segment = await _read_first_valid(repository, range(middle, high))
        low, high = (segment.number + 1, high) if segment and not is_reached(segment) else (low, middle)
    return low


async def delete_segments(repository: Repository, first_retained_number: int) -> None:
    """Also delete the parts of their abandoned uploads."""
    for parent in (LOG_DIRECTORY, PARTS_DIRECTORY):
        for directory in await _list_directories(repository, parent):
            if int(directory) * SEGMENTS_PER_DIRECTORY < first_retained_number:
                names = await repository.list_names(f"{parent}/{directory}")
                await repository.delete(
                    [
                        f"{parent}/{directory}/{name}"
                        for name in names
                        if (number := name.partition("-")[0]).isdecimal()
                        and int(number) < first_retained_number
                    ]
                )
