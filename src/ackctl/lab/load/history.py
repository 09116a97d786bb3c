"""The record of every request and reply: two binary files and a JSON index for each worker process."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path
from struct import Struct as BinaryLayout
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from ackctl.lab.errors import LabError
from ackctl.lab.load.workload import ClusterLoad, Workload

FORMAT_VERSION = 2
UNREPORTED_ACK_COUNT = -1

_FIELDS = {
    "cluster_index": "I",
    "write_id": "q",
    "key": "I",
    "is_probe": "?",  # Sent to find the primary. It is checked like any write, but has no schedule.
    "scheduled": "d",  # All times are time.monotonic().
    "sent": "d",
    "finished": "d",
    "outcome": "B",
    "address_index": "I",
    "text_index": "I",  # The GTID's origin after a success, otherwise the error.
    "number": "q",  # The GTID's transaction number.
    "ack_count": "b",  # The K that the reply names, or UNREPORTED_ACK_COUNT.
}
_LAYOUT = BinaryLayout("<" + "".join(_FIELDS.values()))
WRITE_DTYPE = np.dtype([(name, f"<{code}") for name, code in _FIELDS.items()])

_READ_FIELDS = {
    "cluster_index": "I",
    "address_index": "I",
    "key": "I",
    "write_id": "q",
    "is_primary": "?",  # The instance answered as a primary immediately before it read the key.
    "sent": "d",
    "finished": "d",
}
_READ_LAYOUT = BinaryLayout("<" + "".join(_READ_FIELDS.values()))
READ_DTYPE = np.dtype([(name, f"<{code}") for name, code in _READ_FIELDS.items()])

Writes = NDArray[np.void]
Reads = NDArray[np.void]


class Outcome(IntEnum):
    SUCCEEDED = 0
    REFUSED = 1
    """The server replied that nothing was written."""
    UNKNOWN = 2
    """The write may commit."""
    NOT_SENT = 3
    """No connection to a primary was free before the timeout."""


class Request(NamedTuple):
    write_id: int
    key: int
    is_probe: bool
    scheduled: float


class Reply(NamedTuple):
    outcome: Outcome
    text: str
    number: int = 0
    ack_count: int = UNREPORTED_ACK_COUNT


class Read(NamedTuple):
    key: int
    write_id: int
    is_primary: bool
    sent: float
    finished: float


@dataclass(frozen=True)
class History:
    load: ClusterLoad
    run_id: int
    """Separates this run's keys from those of earlier runs."""
    writes: Writes
    """Elements of `WRITE_DTYPE`, ordered by `finished`."""
    texts: list[str]
    """The table to which `address_index` and `text_index` refer."""
    reads: Reads = field(default_factory=lambda: np.zeros(0, READ_DTYPE))
    """Elements of `READ_DTYPE`, ordered by `finished`."""

    @property
    def cluster(self) -> str:
        return self.load.cluster

    def select_writes(self, outcome: Outcome) -> Writes:
        return np.compress(self.writes["outcome"] == outcome, self.writes)

    def count_errors(self) -> dict[str, int]:
        failures = self.writes[self.writes["outcome"] != Outcome.SUCCEEDED]
        indexes, counts = np.unique(failures["text_index"], return_counts=True)
        return {self.texts[index]: int(count) for index, count in zip(indexes, counts, strict=True)}


class _Index(msgspec.Struct):
    version: int
    run_id: int
    clusters: list[str]
    texts: list[str]
    workloads: dict[str, Workload] = {}
    """By cluster. Empty in the histories of 0.2.0, which have single-row writes and no file of reads."""
    compressible_clusters: list[str] = []


class HistoryWriter:
    def __init__(self, path: Path, run_id: int, loads: list[ClusterLoad]) -> None:
        self._path = path
        self._file = path.open("wb", buffering=1 << 16)
        self._read_file = path.with_suffix(".reads").open("wb", buffering=1 << 16)
        self._run_id = run_id
        self._workloads = {load.cluster: load.workload for load in loads}
        self._compressible_clusters = [load.cluster for load in loads if load.is_compressible]
        self._texts: dict[str, int] = {}

    def append(
        self, cluster_index: int, request: Request, address: str, sent: float, finished: float, reply: Reply
    ) -> None:
        texts = self._texts
        address_index = texts.setdefault(address, len(texts))
        text_index = texts.setdefault(reply.text, len(texts))
        result = (reply.outcome, address_index, text_index, reply.number, reply.ack_count)
        self._file.write(_LAYOUT.pack(cluster_index, *request, sent, finished, *result))

    def append_read(self, cluster_index: int, address: str, read: Read) -> None:
        address_index = self._texts.setdefault(address, len(self._texts))
        self._read_file.write(_READ_LAYOUT.pack(cluster_index, address_index, *read))

    def close(self) -> None:
        self._read_file.close()
        self._file.close()
        index = _Index(
            FORMAT_VERSION,
            self._run_id,
            list(self._workloads),
            list(self._texts),
            self._workloads,
            self._compressible_clusters,
        )
        self._path.with_suffix(".json").write_bytes(msgspec.json.encode(index))


def read_histories(directory: Path, loads: Mapping[str, ClusterLoad]) -> dict[str, History]:
    """Merge the files of one run, which its workers wrote to `directory`."""
    texts: dict[str, int] = {}
    parts: dict[str, list[Writes]] = {}
    read_parts: dict[str, list[Reads]] = {}
    recorded_loads: dict[str, ClusterLoad] = {}
    run_id = 0
    for path in sorted(directory.glob("*.history")):
        index = msgspec.json.decode(path.with_suffix(".json").read_bytes(), type=_Index)
        if index.version > FORMAT_VERSION:
            raise LabError(f"{path} has format version {index.version}; expected at most {FORMAT_VERSION}")
        run_id = index.run_id
        writes = np.fromfile(path, WRITE_DTYPE)
        merged_indexes = np.array([texts.setdefault(text, len(texts)) for text in index.texts], np.uint32)
        for name in ("address_index", "text_index"):
            writes[name] = merged_indexes[writes[name]]
        reads = np.zeros(0, READ_DTYPE)
        if index.workloads:
            reads = np.fromfile(path.with_suffix(".reads"), READ_DTYPE)
        reads["address_index"] = merged_indexes[reads["address_index"]]
        for cluster_index, cluster in enumerate(index.clusters):
            recorded_loads[cluster] = msgspec.structs.replace(
                loads[cluster],
                workload=index.workloads.get(cluster, "single_row"),
                is_compressible=cluster in index.compressible_clusters,
                payload_version=index.version,
            )
            parts.setdefault(cluster, []).append(writes[writes["cluster_index"] == cluster_index])
            read_parts.setdefault(cluster, []).append(reads[reads["cluster_index"] == cluster_index])
    text_table = list(texts)
    return {
        cluster: History(
            recorded_loads[cluster],
            run_id,
            _merge_records(parts[cluster]),
            text_table,
            _merge_records(read_parts[cluster]),
        )
        for cluster in parts
    }


def _merge_records(parts: list[NDArray[np.void]]) -> NDArray[np.void]:
    records = np.concatenate(parts)
    return records[np.argsort(records["finished"])]
