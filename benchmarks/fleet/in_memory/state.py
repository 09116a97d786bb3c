"""The state of every in-memory instance, in one file that all agents map. It replaces their network."""

import functools
import mmap
import struct
import zlib
from pathlib import Path

import msgspec
from msgspec import Struct

from ackctl.protocol.gtid import EMPTY_GTID_SET, GtidSet

CLUSTER_PREFIX = "c"
MAX_INSTANCES_PER_CLUSTER = 8
REUSED_SLOT_COUNT = 4
"""Higher instance numbers cycle through the last slots, whose earlier instances must be deleted by then."""
SLOT_SIZE = 1024
MAX_READ_ATTEMPTS = 1_000_000
_HEADER = struct.Struct("II")
"""The length and the CRC-32 of a slot's content. An unused slot is valid and empty."""


class EngineState(Struct, frozen=True, kw_only=True, array_like=True):
    instance: str
    address: str = ""
    incarnation: str | None = None
    """None while the instance is stopped."""
    has_data: bool = False
    is_clone_complete: bool = False
    held_set: GtidSet = EMPTY_GTID_SET
    applied_set: GtidSet = EMPTY_GTID_SET
    purged_set: GtidSet = EMPTY_GTID_SET
    is_gate_open: bool = False
    is_read_only: bool = True
    ack_count: int | None = None
    allowed_replicas: frozenset[str] = frozenset()
    retains_logs: bool = True
    source_address: str | None = None
    is_acking: bool = False

    # History, for the check
    min_ack_count: int | None = None
    """The lowest K at which clients could write: 0 without semi-sync, and None if they never could."""
    version_regression: str | None = None

    @property
    def is_writable(self) -> bool:
        return self.is_gate_open and not self.is_read_only

    def is_connected_to(self, source: "EngineState") -> bool:
        return self.source_address == source.address and self.instance in source.allowed_replicas


class StateTable:
    """Instance `c<i>-<n>` has a fixed slot, which only its agent writes. A reader repeats a torn read."""

    def __init__(self, path: Path) -> None:
        with path.open("r+b") as file:
            self._memory = mmap.mmap(file.fileno(), 0)
        self._decoder = msgspec.msgpack.Decoder(EngineState)

    @staticmethod
    def create_file(path: Path, cluster_count: int) -> None:
        with path.open("ab") as file:
            file.truncate(cluster_count * MAX_INSTANCES_PER_CLUSTER * SLOT_SIZE)

    def write_state(self, state: EngineState) -> None:
        content = msgspec.msgpack.encode(state)
        slot = _HEADER.pack(len(content), zlib.crc32(content)) + content
        if len(slot) > SLOT_SIZE:
            raise ValueError(f"instance={state.instance} needs {len(slot)} bytes; SLOT_SIZE={SLOT_SIZE}")
        offset = _get_offset(state.instance)
        self._memory[offset : offset + len(slot)] = slot

    def read_state(self, instance: str) -> EngineState | None:
        state = self._read_slot(_get_offset(instance))
        return state if state and state.instance == instance else None

    def read_cluster(self, cluster: str) -> list[EngineState]:
        start = _get_offset(f"{cluster}-1")
        offsets = range(start, start + MAX_INSTANCES_PER_CLUSTER * SLOT_SIZE, SLOT_SIZE)
        return [state for offset in offsets if (state := self._read_slot(offset))]

    def _read_slot(self, offset: int) -> EngineState | None:
        start = offset + _HEADER.size
        for _ in range(MAX_READ_ATTEMPTS):
            length, checksum = _HEADER.unpack_from(self._memory, offset)
            content = self._memory[start : start + length]
            if zlib.crc32(content) == checksum:
                return self._decoder.decode(content) if content else None
        raise OSError(f"the slot at offset={offset} has a wrong checksum after {MAX_READ_ATTEMPTS} reads")


@functools.cache
def _get_offset(instance: str) -> int:
    cluster_index, number = map(int, instance.removeprefix(CLUSTER_PREFIX).split("-"))
    if number > MAX_INSTANCES_PER_CLUSTER:
        number = MAX_INSTANCES_PER_CLUSTER - (MAX_INSTANCES_PER_CLUSTER - number) % REUSED_SLOT_COUNT
    return (cluster_index * MAX_INSTANCES_PER_CLUSTER + number - 1) * SLOT_SIZE
