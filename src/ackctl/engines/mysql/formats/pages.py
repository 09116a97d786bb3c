"""InnoDB's pages: their layout, encryption, compression and checksums. A block is an array of page rows."""

import contextlib
import struct
import zlib
from dataclasses import dataclass
from typing import Self

import google_crc32c
import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from ackctl.engines.mysql.formats.key_record import TablespaceKey
from ackctl.engines.mysql.formats.legacy_checksum import compute_legacy_checksums

Pages = NDArray[np.uint8]
Flags = NDArray[np.bool_]

HEADER = np.dtype(
    [
        ("checksum", ">u4"),
        ("number", ">u4"),
        ("previous", ">u4"),
        ("next", ">u4"),
        ("lsn", ">u8"),
        ("type", ">u2"),
        ("flush_lsn", ">u8"),
        ("space_id", ">u4"),
    ]
)
"""Neither encryption nor compression changes a page's number and space ID."""
MAX_PAGE_SIZE = 65536
SYSTEM_SPACE_ID = 0
INDEX_TYPE, RTREE_TYPE = 17855, 17854

_SPACE_HEADER_TYPE, _COMPRESSED_TYPE = 8, 14
_ENCRYPTED_TYPES = _ENCRYPTED_TYPE, _ENCRYPTED_COMPRESSED_TYPE, _ENCRYPTED_RTREE_TYPE = 15, 16, 17
"""The checksum of a transparently compressed or encrypted page covers the original content."""
_COMPRESSION_HEADER = struct.Struct(">26xBB2sHH")
"""The version, the algorithm, the original type, and the original and the compressed size of the data."""
_ZLIB_ALGORITHM, _LZ4_ALGORITHM = 1, 2
_TYPE, _ORIGINAL_TYPE = slice(24, 26), slice(28, 30)
_DATA_OFFSET, _DESCRIPTORS_OFFSET = HEADER.itemsize, 150
_FIRST_BLOCK = slice(_DATA_OFFSET, _DATA_OFFSET + 16)
_NO_CHECKSUM = 0xDEADBEEF
_FILE_SYSTEM_BLOCK_SIZES = (4096, 512, 1024, 2048, 8192, 16384, 32768)
_DECRYPTION_PAGE_COUNT = 32
"""So many pages and their intermediate copies fit a core's cache."""


@dataclass(frozen=True)
class Tablespace:
    space_id: int
    flags: int
    """InnoDB's FSP_SPACE_FLAGS."""

    @classmethod
    def from_first_page(cls, page: bytes) -> Self:
        return cls(int.from_bytes(page[38:42]), int.from_bytes(page[54:58]))

    @property
    def is_compressed(self) -> bool:
        """Whether it has ROW_FORMAT = COMPRESSED."""
        return bool(self.flags >> 1 & 15)

    @property
    def page_size(self) -> int:
        """The bytes of a stored page, and also the count of pages that one descriptor page describes."""
        return min(512 << (self.flags >> 1 & 15 or self.flags >> 6 & 15 or 5), MAX_PAGE_SIZE)

    @property
    def extent_size(self) -> int:
        return max(64, 2048 >> (self.flags >> 6 & 15 or 5))

    @property
    def _descriptors_end(self) -> int:
        return _DESCRIPTORS_OFFSET + self.page_size // self.extent_size * (24 + self.extent_size // 4)

    def get_key_record(self, first_page: bytes) -> bytes:
        return first_page[self._descriptors_end :]

    def find_allocated(self, descriptor_page: Pages) -> Flags:
        """A free extent has the state 0 or 1. The first of a page's two bits is set while it is free."""
        extents = descriptor_page[_DESCRIPTORS_OFFSET : self._descriptors_end].reshape(
            self.page_size // self.extent_size, -1
        )
        are_free = np.unpackbits(extents[:, 24:], axis=1, bitorder="little")[:, ::2]
        are_allocated: Flags = (are_free == 0) & (extents[:, 23:24] > 1)
        return are_allocated.reshape(-1)

    def find_initialized(self, headers: NDArray[np.void], numbers: NDArray[np.int64]) -> Flags:
        """Only the initialization of a page writes its number, so a zeroed page lacks it after any change."""
        has_space_id = (headers["space_id"] == self.space_id) | (self.space_id == SYSTEM_SPACE_ID)
        are_initialized: Flags = (headers["number"] == numbers) & has_space_id
        are_initialized &= (numbers != 0) | (headers["type"] == _SPACE_HEADER_TYPE)
        return are_initialized


def parse_headers(pages: Pages) -> NDArray[np.void]:
    return np.ascontiguousarray(pages[:, :_DATA_OFFSET]).view(HEADER)[:, 0]


def parse_first_lsn(content: bytes) -> int:
    return int(np.frombuffer(content, HEADER, count=1)["lsn"][0])


def find_encrypted(pages: Pages) -> Flags:
    types = parse_headers(pages)["type"]
    return (types >= min(_ENCRYPTED_TYPES)) & (types <= max(_ENCRYPTED_TYPES))


def decrypt_rows(rows: Pages, key: TablespaceKey) -> None:
    """Each row is a CBC message of its own."""
    ciphertext = np.ascontiguousarray(rows)
    decryptor = Cipher(algorithms.AES(key.secret), modes.CBC(key.vector)).decryptor()
    clear = np.frombuffer(decryptor.update(ciphertext.data.cast("B")), np.uint8).reshape(rows.shape)
    corrections = ciphertext[:-1, -16:] ^ np.frombuffer(key.vector, np.uint8)
    rows[:] = clear
    rows[1:, :16] ^= corrections


def encrypt_rows(rows: Pages, key: TablespaceKey) -> None:
    """Each row is a CBC message of its own. One call encrypts the same 16 bytes of all rows."""
    encryptor = Cipher(algorithms.AES(key.secret), modes.ECB()).encryptor()
    columns, previous = rows.view("V16"), np.frombuffer(key.vector * len(rows), np.uint8)
    for column in columns.T:
        previous = np.frombuffer(encryptor.update((column.copy().view(np.uint8) ^ previous).data), np.uint8)
        column[:] = previous.view("V16")


def _decrypt_data(pages: Pages, key: TablespaceKey, end: int) -> None:
    """InnoDB encrypts the whole blocks, and then the last 32 bytes again if a partial block remains."""
    data = pages[:, _DATA_OFFSET:end]
    if remainder := data.shape[1] % 16:
        decrypt_rows(data[:, -32:], key)
    decrypt_rows(data[:, : data.shape[1] - remainder], key)


def _find_wholly_encrypted(pages: Pages) -> Flags:
    """Of a transparently compressed page, only a part is encrypted."""
    types = parse_headers(pages)["type"]
    are_encrypted: Flags = (types == _ENCRYPTED_TYPE) | (types == _ENCRYPTED_RTREE_TYPE)
    return are_encrypted


def decrypt_pages(pages: Pages, key: TablespaceKey) -> Pages:
    """Return a copy of the contiguous `pages` with clear data. Compressed pages and all headers are kept.

    CBC is a permutation, so `encrypt_pages` restores `pages` for any key and any content.
    """
    # All pages have their AES blocks at one alignment, so one call decrypts them, with their headers.
    start, end = _DATA_OFFSET % 16, _DATA_OFFSET % 16 - 16
    output = np.empty(pages.size + 16, np.uint8)
    decryptor = Cipher(algorithms.AES(key.secret), modes.CBC(key.vector)).decryptor()
    decryptor.update_into(pages.reshape(-1)[start:end].data, output[start:].data)
    clear = output[: pages.size].reshape(pages.shape)
    clear[:, :_DATA_OFFSET] = pages[:, :_DATA_OFFSET]
    clear[:, _FIRST_BLOCK] ^= pages[:, _DATA_OFFSET - 16 : _DATA_OFFSET] ^ np.frombuffer(key.vector, np.uint8)
    # The second encryption of the last 32 bytes has changed two blocks.
    tails = pages[:, end - 48 :].copy()
    decrypt_rows(tails[:, -32:], key)
    decrypt_rows(tails[:, :end], key)
    clear[:, end - 32 :] = tails[:, 16:]
    are_kept = ~_find_wholly_encrypted(pages)
    clear[are_kept] = pages[are_kept]
    return clear


def encrypt_pages(pages: Pages, key: TablespaceKey) -> None:
    """Invert `decrypt_pages` in place."""
    if not len(indexes := np.flatnonzero(_find_wholly_encrypted(pages))):
        return
    encryptor = Cipher(algorithms.AES(key.secret), modes.CBC(key.vector)).encryptor()
    vector, correction, end = int.from_bytes(key.vector), 0, _DATA_OFFSET % 16 - 16
    for index in indexes.tolist():
        message = pages[index].data[_DATA_OFFSET:end]
        # The correction replaces the previous message's last block with the vector.
        message[:16] = (int.from_bytes(message[:16]) ^ correction).to_bytes(16)
        message[:] = encryptor.update(message)
        correction = int.from_bytes(message[-16:]) ^ vector
    encrypt_rows(tails := pages[indexes, -32:], key)
    pages[indexes, -32:] = tails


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


def _decompress_page(page: Pages) -> None:
    """A page that cannot be decompressed gets `_COMPRESSED_TYPE`."""
    version, algorithm, original_type, original_size, size = _COMPRESSION_HEADER.unpack_from(page.data)
    data = _decompress_data(algorithm, page[_DATA_OFFSET : _DATA_OFFSET + size].tobytes(), original_size)
    if version in (1, 2) and len(data) == original_size == len(page) - _DATA_OFFSET:
        page[_TYPE], page[_DATA_OFFSET:] = list(original_type), np.frombuffer(data, np.uint8)
    else:
        page[_TYPE] = list(_COMPRESSED_TYPE.to_bytes(2))


def _decode_compressed_page(tablespace: Tablespace, page: Pages, key: TablespaceKey) -> Pages:
    version, *_, size = _COMPRESSION_HEADER.unpack_from(page.data)
    ends = [_DATA_OFFSET + max(size, 32)]
    if version == 1:
        # The writer has rounded the length up to the block size of its file system.
        ends = [-(-(_DATA_OFFSET + size) // unit) * unit for unit in _FILE_SYSTEM_BLOCK_SIZES]
    for end in ends:
        _decrypt_data(decoded := page[None].copy(), key, end)
        _decompress_page(decoded[0])
        if len(ends) == 1 or not find_mismatches(tablespace, decoded)[0]:
            break
    return decoded.reshape(-1)


def decode_pages(
    tablespace: Tablespace, pages: Pages, key: TablespaceKey | None, *, is_decrypted: bool = False
) -> None:
    """Decrypt and decompress `pages` in place. Without `key`, encrypted pages stay as they are.

    `is_decrypted` means that `pages` are a result of `decrypt_pages`.
    """
    types = parse_headers(pages)["type"]
    for index in np.flatnonzero(types == _COMPRESSED_TYPE):
        _decompress_page(pages[index])
    if key is None:
        return
    for index in np.flatnonzero(types == _ENCRYPTED_COMPRESSED_TYPE):
        pages[index] = _decode_compressed_page(tablespace, pages[index], key)
    indexes = np.flatnonzero(_find_wholly_encrypted(pages))
    for start in range(0, 0 if is_decrypted else len(indexes), _DECRYPTION_PAGE_COUNT):
        batch_indexes = indexes[start : start + _DECRYPTION_PAGE_COUNT]
        pages[batch_indexes] = decrypt_pages(pages[batch_indexes], key)
    pages[indexes, _TYPE] = pages[indexes, _ORIGINAL_TYPE]
    pages[types == _ENCRYPTED_RTREE_TYPE, _TYPE] = list(RTREE_TYPE.to_bytes(2))


def _compute_checksums(pages: Pages, indexes: NDArray[np.intp], *parts: slice) -> NDArray[np.uint32]:
    checksums = np.zeros(len(pages), np.uint32)
    for part in parts:
        rows = pages[:, part]
        values = [google_crc32c.value(rows[index].tobytes()) for index in indexes.tolist()]
        checksums[indexes] ^= np.array(values, np.uint32)
    return checksums


def find_mismatches(tablespace: Tablespace, pages: Pages) -> Flags:
    """Return which of the decoded `pages` fail their checksum. An encrypted or an empty page does not."""
    headers = parse_headers(pages)
    stored, are_checked = headers["checksum"], ~find_encrypted(pages)
    are_checked[stored == 0] &= pages[stored == 0].any(axis=1)
    are_mismatches: Flags = headers["type"] == _COMPRESSED_TYPE
    if tablespace.is_compressed:
        are_checked &= stored != _NO_CHECKSUM
        crcs = _compute_checksums(pages, np.flatnonzero(are_checked), slice(4, 16), _TYPE, slice(34, None))
        for index in np.flatnonzero(are_checked & (crcs != stored)):
            page = pages[index].tobytes()
            are_mismatches[index] |= stored[index] != zlib.adler32(page[4:16] + page[_TYPE] + page[34:], 0)
        return are_mismatches
    end_checksums, end_lsns = np.ascontiguousarray(pages[:, -8:]).view(">u4").T
    are_mismatches |= are_checked & (end_lsns != headers["lsn"].astype(np.uint32))
    are_checked &= ~are_mismatches & (stored != _NO_CHECKSUM)
    # Only the legacy algorithm stores two different checksums.
    use_crc = are_checked & (stored == end_checksums)
    crcs = _compute_checksums(pages, np.flatnonzero(use_crc), slice(4, 26), slice(_DATA_OFFSET, -8))
    are_mismatches |= use_crc & (crcs != stored)
    if (use_legacy := are_checked & ~use_crc).any():
        first, second = compute_legacy_checksums(pages[use_legacy])
        are_mismatches[use_legacy] = (first != stored[use_legacy]) | (second != end_checksums[use_legacy])
    return are_mismatches
