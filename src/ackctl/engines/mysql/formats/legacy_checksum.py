"""Verifies pages that were written with innodb_checksum_algorithm = innodb, the default before MySQL 5.7.

Its hash is sequential in a page's bytes, so each step runs on one byte of many pages.
"""

import numpy as np
from numpy.typing import NDArray

_INNER_MASK, _OUTER_MASK = np.uint32(1653893711), np.uint32(1463735687)
_BLOCK_SIZE = 64
"""The bytes of each page that are transposed together: one cache line."""


def _compute_hashes(rows: NDArray[np.uint8]) -> NDArray[np.uint32]:
    hashes = np.zeros(len(rows), np.uint32)
    for offset in range(0, rows.shape[1], _BLOCK_SIZE):
        for column in rows[:, offset : offset + _BLOCK_SIZE].copy().T.astype(np.uint32, order="C"):
            hashes = ((((hashes ^ column ^ _INNER_MASK) << 8) + hashes) ^ _OUTER_MASK) + column
    return hashes


def find_legacy_mismatch(pages_by_number: dict[int, bytes]) -> int | None:
    """Return the number of the first page whose header or trailer lacks its legacy checksum."""
    if not pages_by_number:
        return None
    rows = np.frombuffer(b"".join(pages_by_number.values()), np.uint8).reshape(len(pages_by_number), -1)
    header_checksums = _compute_hashes(rows[:, 4:26]) + _compute_hashes(rows[:, 38:-8])
    checksums = zip(header_checksums.tolist(), _compute_hashes(rows[:, :26]).tolist(), strict=True)
    for (number, page), expected in zip(pages_by_number.items(), checksums, strict=True):
        if (int.from_bytes(page[:4]), int.from_bytes(page[-8:-4])) != expected:
            return number
    return None
