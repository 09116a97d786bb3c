"""The rows of a production write: a transfer, which updates two accounts and inserts an entry.

All of them follow from the write's key and ID, so a history needs to record nothing else. Functions of
`Integers` take one write in the client, and arrays of all writes in the checker.
"""

import base64
import functools
import random
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from ackctl.lab.load.workload import ClusterLoad

Integers = TypeVar("Integers", int, NDArray[np.int64])

MIN_PAYLOAD_SIZE = 100
MAX_PAYLOAD_SIZE = 4000
MAX_AMOUNT = 9973
SIM_ENTRY_COUNT = 2048
"""The simulator has its rows in memory, so its entries reuse this many keys."""

NO_WRITE_ID = -1
"""The row does not exist."""
CORRUPT_WRITE_ID = -2
"""The row has content that no write produces."""

_TEXT_SIZE = 1 << 22
"""It exceeds a compressor's window, so that two payloads rarely repeat each other."""
_PAYLOAD_SIZES = [round(1 / value) for value in np.linspace(1 / MIN_PAYLOAD_SIZE, 1 / MAX_PAYLOAD_SIZE, 1021)]
"""The quantiles of a bounded Pareto distribution, whose mean is 380 bytes."""


class Row(NamedTuple):
    key: int
    write_id: int
    """The last write that changed the row."""
    balance: int = 0
    update_count: int = 0
    """Like `balance`, only on MySQL: the simulator cannot add to a value."""


def _hash_write_id(write_id: Integers) -> Integers:
    return (((write_id + (write_id >> 32) * 40503) & 0x7FFFFFFF) * 2654435761 & 0xFFFFFFFF) >> 4


def compute_amount(write_id: Integers) -> Integers:
    return _hash_write_id(write_id) % MAX_AMOUNT + 1


@functools.cache
def _create_payload_text(payload_version: int, *, is_compressible: bool) -> str:
    """Payment records, which compress to about a third, or characters that are all equally likely."""
    generator = random.Random(0)
    if payload_version == 1:
        return base64.b64encode(generator.randbytes(1 << 20)).decode()
    if not is_compressible:
        return base64.b64encode(generator.randbytes(_TEXT_SIZE)).decode()
    return "".join(
        f"order_id={generator.getrandbits(30)},card_token={generator.getrandbits(288):x},currency=USD,"
        f"amount={generator.getrandbits(14)},status=captured,channel=web,risk_score={generator.getrandbits(6)},"
        for _ in range(_TEXT_SIZE // 170)
    )


def get_payload_text(load: ClusterLoad) -> str:
    """The first call takes tens of milliseconds, so a session makes it before any write is due."""
    return _create_payload_text(load.payload_version, is_compressible=load.is_compressible)


def compute_payload(write_id: int, text: str) -> str:
    write_hash = _hash_write_id(write_id)
    offset = write_hash % (len(text) - MAX_PAYLOAD_SIZE)
    return text[offset : offset + _PAYLOAD_SIZES[write_hash % len(_PAYLOAD_SIZES)]]


def compute_updated_keys(load: ClusterLoad, key: Integers, write_id: Integers) -> list[Integers]:
    """Return the keys of the debited row, of the credited row and, on the simulator, of the entry."""
    payee = _hash_write_id(write_id) % load.key_count
    if load.engine == "mysql":
        return [key, key - key % load.key_count + payee]
    return [key, payee + load.key_count, write_id % SIM_ENTRY_COUNT + 2 * load.key_count]
