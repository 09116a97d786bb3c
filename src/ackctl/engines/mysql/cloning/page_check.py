"""Verifies the pages of a received clone before its recovery. MySQL copies a damaged page without an error.

It runs as a process of its own, which prints the first damaged page.
"""

import contextlib
import os
import struct
import sys
import zlib
from pathlib import Path

import google_crc32c
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from ackctl.engines.mysql.formats.clone_files import list_page_files
from ackctl.engines.mysql.formats.key_record import KEY_RECORD_PREFIX, decrypt_key_record
from ackctl.engines.mysql.formats.legacy_checksum import find_legacy_mismatch

_HEADER = struct.Struct(">I4xIIQH")
"""The checksum, the previous and the next page, the LSN and the type."""
_SPACE_HEADER_TYPE, _INDEX_TYPE, _RTREE_TYPE = 8, 17855, 17854
_COMPRESSED_TYPE = 14
_ENCRYPTED_TYPES = _ENCRYPTED_TYPE, _ENCRYPTED_COMPRESSED_TYPE, _ENCRYPTED_RTREE_TYPE = 15, 16, 17
"""The checksum of a transparently compressed or encrypted page covers the original content."""
_COMPRESSION_HEADER = struct.Struct(">26xBB2sHH")
"""The version, the algorithm, the original type, and the original and the compressed size of the data."""
_ZLIB_ALGORITHM, _LZ4_ALGORITHM = 1, 2
_DATA_OFFSET, _DESCRIPTORS_OFFSET = 38, 150
_CHECKPOINT_LSN_OFFSET = 520
_NO_CHECKSUM = 0xDEADBEEF
_MAX_PAGE_SIZE = 65536
_BLOCK_SIZES = (4096, 512, 1024, 2048, 8192, 16384, 32768)
_READ_SIZE = 1024**2
_LEGACY_BATCH_SIZE = 64 * 1024**2


def _compute_crc(data: bytes) -> int:
    return int(google_crc32c.value(data))


def _decompress_data(algorithm: int, data: bytes, original_size: int) -> bytes:
    """Return no bytes if `data` is damaged."""
    if algorithm == _ZLIB_ALGORITHM:
        with contextlib.suppress(zlib.error):
            return zlib.decompress(data)
    elif algorithm == _LZ4_ALGORITHM:
        import lz4.block  # Each agent imports this module, and few tables need the library.

        with contextlib.suppress(lz4.block.LZ4BlockError):
            return bytes(lz4.block.decompress(data, uncompressed_size=original_size))
    return b""


def _decompress_page(page: bytes) -> bytes:
    """A page that cannot be decompressed keeps `_COMPRESSED_TYPE`."""
    if int.from_bytes(page[24:26]) != _COMPRESSED_TYPE:
        return page
    version, algorithm, original_type, original_size, size = _COMPRESSION_HEADER.unpack_from(page)
    data = _decompress_data(algorithm, page[_DATA_OFFSET : _DATA_OFFSET + size], original_size)
    if version not in (1, 2) or not len(data) == original_size == len(page) - _DATA_OFFSET:
        return page
    return b"".join((page[:24], original_type, page[26:_DATA_OFFSET], data))


def _decrypt_page(cipher: Cipher[modes.CBC], page: bytes, end: int, original_type: bytes) -> bytes:
    """InnoDB encrypts the whole blocks, and then the last 32 bytes again if a partial block remains."""
    data = page[_DATA_OFFSET:end]
    if len(data) % 16:
        data = data[:-32] + cipher.decryptor().update(data[-32:])
    blocks = cipher.decryptor().update(data)
    return b"".join(
        (page[:24], original_type, page[26:_DATA_OFFSET], blocks, data[len(blocks) :], page[end:])
    )


class _Tablespace:
    def __init__(self, first_page: bytes, keyring_path: Path) -> None:
        flags = int.from_bytes(first_page[54:58])
        compressed_shift, logical_size = flags >> 1 & 15, 512 << (flags >> 6 & 15 or 5)
        self.page_size = 512 << compressed_shift if compressed_shift else logical_size
        self._is_compressed = bool(compressed_shift)
        self._extent_size = max(64, 1024**2 // logical_size)
        self.free_limit = int.from_bytes(first_page[50:54])
        """Each descriptor page below this page number has been initialized."""
        self.is_system = first_page[34:38] == bytes(4)
        self.doublewrite_numbers = range(self._extent_size, 3 * self._extent_size if self.is_system else 0)
        """MySQL before 8.0.20 has left images of other tablespaces' pages in these."""
        self._descriptor_size = 24 + self._extent_size // 4
        self._cipher: Cipher[modes.CBC] | None = None
        key_record = first_page[self._get_descriptor_offset(self.page_size) :]
        if key_record.startswith(KEY_RECORD_PREFIX) and (key := decrypt_key_record(key_record, keyring_path)):
            self._cipher = Cipher(algorithms.AES(key.secret), modes.CBC(key.vector))

    def _get_descriptor_offset(self, page_index: int) -> int:
        return _DESCRIPTORS_OFFSET + page_index // self._extent_size * self._descriptor_size

    def is_allocated(self, descriptor_page: bytes, page_number: int) -> bool:
        """A free extent has the state 0 or 1. The first of a page's two bits is set while it is free."""
        offset = self._get_descriptor_offset(page_number % self.page_size)
        byte_index, bit_index = divmod(page_number % self._extent_size * 2, 8)
        is_free = descriptor_page[offset + 24 + byte_index] >> bit_index & 1
        return descriptor_page[offset + 23] > 1 and not is_free

    def decode_page(self, page: bytes) -> bytes:
        """Return the decrypted and decompressed page, or `page` if its key is unknown."""
        page_type = int.from_bytes(page[24:26])
        if self._cipher is None or page_type not in _ENCRYPTED_TYPES:
            return _decompress_page(page)
        if page_type != _ENCRYPTED_COMPRESSED_TYPE:
            original_type = page[28:30] if page_type == _ENCRYPTED_TYPE else _RTREE_TYPE.to_bytes(2)
            return _decrypt_page(self._cipher, page, len(page), original_type)
        version, *_, size = _COMPRESSION_HEADER.unpack_from(page)
        ends = [_DATA_OFFSET + max(size, 32)]
        if version == 1:
            # The writer has rounded the length up to the block size of its file system.
            ends = [-(-(_DATA_OFFSET + size) // block_size) * block_size for block_size in _BLOCK_SIZES]
        for end in ends:
            decoded = _decompress_page(_decrypt_page(self._cipher, page, end, _COMPRESSED_TYPE.to_bytes(2)))
            if len(ends) == 1 or not self.is_damaged(decoded):
                break
        return decoded

    def needs_legacy_check(self, page: bytes) -> bool:
        """Only the legacy algorithm stores two different checksums."""
        return not (
            page[:4] == page[-8:-4] or self._is_compressed or int.from_bytes(page[24:26]) in _ENCRYPTED_TYPES
        )

    def is_damaged(self, page: bytes) -> bool:
        checksum, *_, page_type = _HEADER.unpack_from(page)
        if page_type == _COMPRESSED_TYPE:
            return True
        if page_type in _ENCRYPTED_TYPES or checksum == _NO_CHECKSUM:
            return False
        if self._is_compressed:
            crc = _compute_crc(page[4:16]) ^ _compute_crc(page[24:26]) ^ _compute_crc(page[34:])
            return checksum not in (crc, zlib.adler32(page[4:16] + page[24:26] + page[34:], 0))
        is_crc = page[:4] == page[-8:-4]
        return page[20:24] != page[-4:] or (
            is_crc and checksum != _compute_crc(page[4:26]) ^ _compute_crc(page[_DATA_OFFSET:-8])
        )


def find_damaged_page(path: Path, keyring_path: Path, checkpoint_lsn: int) -> int | None:
    """An empty page is damaged if it was linked or allocated by the checkpoint. Recovery fills others."""
    with path.open("rb", buffering=_READ_SIZE) as file:
        first_page = os.pread(file.fileno(), _MAX_PAGE_SIZE, 0)
        if int.from_bytes(first_page[24:26]) != _SPACE_HEADER_TYPE:
            return None  # The server checks the first page at its start.
        tablespace = _Tablespace(first_page, keyring_path)
        page_size, empty_numbers = tablespace.page_size, []
        page_count = path.stat().st_size // page_size
        descriptor_page = empty_page = bytes(page_size)
        are_required = bytearray(page_count)
        legacy_pages: dict[int, bytes] = {}
        has_old_header = _HEADER.unpack_from(first_page)[3] <= checkpoint_lsn
        for number in range(page_count):
            page = tablespace.decode_page(file.read(page_size))
            if number in tablespace.doublewrite_numbers:
                continue
            if is_descriptor := number % page_size == 0:
                descriptor_page = page
                os.posix_fadvise(file.fileno(), 0, file.tell(), os.POSIX_FADV_DONTNEED)
            is_allocated = tablespace.is_allocated(descriptor_page, number)
            if page == empty_page:
                if is_descriptor and has_old_header and number < tablespace.free_limit:
                    return number
                empty_numbers += [number] if is_allocated else []
                # The system tablespace has pages that are allocated and never written.
                if is_allocated and not tablespace.is_system:
                    are_required[number] |= _HEADER.unpack_from(descriptor_page)[3] <= checkpoint_lsn
            elif is_allocated or is_descriptor:
                if tablespace.is_damaged(page):
                    return number
                if tablespace.needs_legacy_check(page):
                    legacy_pages[number] = page
                    if len(legacy_pages) * page_size >= _LEGACY_BATCH_SIZE:
                        if (damaged_number := find_legacy_mismatch(legacy_pages)) is not None:
                            return damaged_number
                        legacy_pages.clear()
                _, *neighbors, lsn, page_type = _HEADER.unpack_from(page)
                for neighbor in neighbors:
                    if page_type == _INDEX_TYPE and lsn <= checkpoint_lsn and neighbor < page_count:
                        are_required[neighbor] = True
    return next(
        (number for number in empty_numbers if are_required[number]), find_legacy_mismatch(legacy_pages)
    )


def find_clone_damage(data_directory: Path, redo_directory: Path, keyring_path: Path) -> str | None:
    with (redo_directory / "#innodb_redo.#clone/#ib_redo0").open("rb") as file:
        checkpoint_lsn = int.from_bytes(os.pread(file.fileno(), 8, _CHECKPOINT_LSN_OFFSET))
    for name, path in list_page_files(data_directory, is_receiving=True).items():
        if (number := find_damaged_page(path, keyring_path, checkpoint_lsn)) is not None:
            return f"page {number} of {name} is damaged"
    return None


if __name__ == "__main__":
    sys.exit(find_clone_damage(*map(Path, sys.argv[1:])))
