"""The record of every request and reply: a binary file and a JSON index for each worker process."""

from collections.abc import Mapping
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path
from struct import Struct as BinaryLayout
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from ackctl.lab.errors import LabError
from ackctl.lab.load.workload import ClusterLoad

FORMAT_VERSION = 1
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

Writes = NDArray[np.void]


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


@dataclass(frozen=True)
class History:
    load: ClusterLoad
    run_id: int
    """Separates this run's keys from those of earlier runs."""
    writes: Writes
    """Elements of `WRITE_DTYPE`, ordered by `finished`."""
    texts: list[str]
    """The table to which `address_index` and `text_index` refer."""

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


class HistoryWriter:
    def __init__(self, path: Path, run_id: int, clusters: list[str]) -> None:
        self._path = path
        self._file = path.open("wb", buffering=1 << 16)
        self._run_id = run_id
        self._clusters = clusters
        self._texts: dict[str, int] = {}

    def append(
        self, cluster_index: int, request: Request, address: str, sent: float, finished: float, reply: Reply
    ) -> None:
        texts = self._texts
        address_index = texts.setdefault(address, len(texts))
        text_index = texts.setdefault(reply.text, len(texts))
        result = (reply.outcome, address_index, text_index, reply.number, reply.ack_count)
        self._file.write(_LAYOUT.pack(cluster_index, *request, sent, finished, *result))

    def close(self) -> None:
        self._file.close()
        index = _Index(FORMAT_VERSION, self._run_id, self._clusters, list(self._texts))
        self._path.with_suffix(".json").write_bytes(msgspec.json.encode(index))


def read_histories(directory: Path, loads: Mapping[str, ClusterLoad]) -> dict[str, History]:
    """Merge the files of one run, which its workers wrote to `directory`."""
    texts: dict[str, int] = {}
    parts: dict[str, list[Writes]] = {}
    run_id = 0
    for path in sorted(directory.glob("*.history")):
        index = msgspec.json.decode(path.with_suffix(".json").read_bytes(), type=_Index)
        if index.version != FORMAT_VERSION:
            raise LabError(f"{path} has format version {index.version}; expected {FORMAT_VERSION}")
        run_id = index.run_id
        writes = np.fromfile(path, WRITE_DTYPE)
        merged_indexes = np.array([texts.setdefault(text, len(texts)) for text in index.texts], np.uint32)
        for field in ("address_index", "text_index"):
            writes[field] = merged_indexes[writes[field]]
        for cluster_index, cluster in enumerate(index.clusters):
            parts.setdefault(cluster, []).append(writes[writes["cluster_index"] == cluster_index])
    text_table = list(texts)
    histories = {}
    for cluster, cluster_parts in parts.items():
        writes = np.concatenate(cluster_parts)
        histories[cluster] = History(
            loads[cluster], run_id, writes[np.argsort(writes["finished"])], text_table
        )
    return histories
