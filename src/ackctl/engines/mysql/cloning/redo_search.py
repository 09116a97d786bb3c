"""Finds the empty pages of a clone that its redo log does not initialize."""

import re
from collections.abc import Iterator, Set
from pathlib import Path

import google_crc32c
import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from ackctl.engines.mysql.encryption.key_record import KEY_RECORD_PREFIX, TablespaceKey, decrypt_key_record

NUMBER_LIMIT = 2**28
"""The redo log encodes larger numbers differently. Only the server's own tablespaces have such IDs."""

_BLOCK_SIZE, _BLOCK_HEADER_SIZE, _CHECKSUM_SIZE = 512, 12, 4
_KEY_RECORD_OFFSET, _FILE_HEADER_SIZE = 1072, 2048
_ENCRYPTION_FLAG_OFFSET, _ENCRYPTION_FLAG = 4, 0x80
_READ_SIZE = 4 * 1024**2
_INITIALIZATION_TYPE_PATTERN = rb"[\x3b\xbb]"
"""MLOG_INIT_FILE_PAGE2, with or without the flag of a single record. The space ID and page number follow."""
_NUMBER_PATTERN = rb"(?:[\x00-\x7f]|[\x80-\xbf].|[\xc0-\xdf]..|[\xe0-\xef]...)"
_MAX_RECORD_SIZE = 9


class _UnreadableRedoError(Exception):
    pass


def _encode_number(number: int) -> bytes:
    """Each leading 1 bit announces another byte."""
    size = max(1, -(-number.bit_length() // 7))
    return (number | ((1 << size) - 2) << 7 * size).to_bytes(size)


def _decrypt_rows(rows: NDArray[np.uint8], key: TablespaceKey) -> NDArray[np.uint8]:
    """Each row is a CBC message of its own."""
    content = Cipher(algorithms.AES(key.secret), modes.ECB()).decryptor().update(rows.tobytes())
    result = np.frombuffer(content, np.uint8).reshape(rows.shape).copy()
    result[:, :16] ^= np.frombuffer(key.vector, np.uint8)
    result[:, 16:] ^= rows[:, :-16]
    return result


def _iterate_records(paths: list[Path], keyring_path: Path) -> Iterator[bytes]:
    """Yield the content of the log's blocks, in chunks."""
    key = None
    for path in paths:
        with path.open("rb") as file:
            if (record := file.read(_FILE_HEADER_SIZE)[_KEY_RECORD_OFFSET:]).startswith(KEY_RECORD_PREFIX):
                # A clone re-encrypts the key only in its first file.
                key = key or decrypt_key_record(record, keyring_path)
            while chunk := file.read(_READ_SIZE):
                if len(chunk) % _BLOCK_SIZE:
                    raise _UnreadableRedoError
                blocks = np.frombuffer(chunk, np.uint8).reshape(-1, _BLOCK_SIZE)
                blocks = blocks[blocks.any(axis=1)]
                is_encrypted = blocks[:, _ENCRYPTION_FLAG_OFFSET] >= _ENCRYPTION_FLAG
                if key and is_encrypted.any():
                    # As in a page, the last 32 bytes are encrypted again.
                    for part in (slice(-32, None), slice(_BLOCK_HEADER_SIZE, -_CHECKSUM_SIZE)):
                        blocks[is_encrypted, part] = _decrypt_rows(blocks[is_encrypted, part], key)
                    blocks[is_encrypted, _ENCRYPTION_FLAG_OFFSET] ^= _ENCRYPTION_FLAG
                for block in map(bytes, blocks):
                    if google_crc32c.value(block[:-_CHECKSUM_SIZE]) != int.from_bytes(
                        block[-_CHECKSUM_SIZE:]
                    ):
                        raise _UnreadableRedoError
                yield blocks[:, _BLOCK_HEADER_SIZE:-_CHECKSUM_SIZE].tobytes()


def find_uninitialized_pages(
    page_ids: Set[tuple[int, int]], log_directory: Path, keyring_path: Path
) -> set[tuple[int, int]]:
    """An ID consists of the space ID and the page number. The result is empty if the log is unreadable.

    This is a search for bytes, so other data can hide a page. It never misses a record.
    """
    remaining_ids = {b"".join(map(_encode_number, page_id)): page_id for page_id in page_ids}
    if not remaining_ids:
        return set()
    spaces = b"|".join({re.escape(_encode_number(space_id)) for space_id, _ in page_ids})
    pattern = re.compile(
        b"%s(?=((?:%s)%s))" % (_INITIALIZATION_TYPE_PATTERN, spaces, _NUMBER_PATTERN), re.DOTALL
    )
    paths = sorted(log_directory.glob("#ib_redo*"), key=lambda path: (len(path.name), path.name))
    data = b""
    try:
        for chunk in _iterate_records(paths, keyring_path):
            data = data[-_MAX_RECORD_SIZE:] + chunk
            for encoded_id in pattern.findall(data):
                remaining_ids.pop(encoded_id, None)
            if not remaining_ids:
                break
    except _UnreadableRedoError:
        return set()
    return set(remaining_ids.values())
