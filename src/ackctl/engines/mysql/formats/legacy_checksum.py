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


def compute_legacy_checksums(pages: NDArray[np.uint8]) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Return the checksums for the header and for the trailer of each row of `pages`."""
    return _compute_hashes(pages[:, 4:26]) + _compute_hashes(pages[:, 38:-8]), _compute_hashes(pages[:, :26])
