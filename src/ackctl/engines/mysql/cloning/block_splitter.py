"""Splits the data blocks of a clone stream, each of which the recipient stores with one write."""

import struct

from ackctl.engines.mysql.connection.wire import HEADER_SIZE
from ackctl.engines.threaded_socket import Buffer

_DESCRIPTOR_KIND, _DATA_KIND = 2, 3
_FILE_TYPE, _DATA_TYPE = 4, 5
_MAX_PAYLOAD_SIZE = 2**24 - 1
_MAX_PAGE_SIZE, _DEFAULT_PAGE_SIZE = 64 * 1024, 16 * 1024
_NO_TABLESPACE_FLAGS = 2**32 - 1
_DESCRIPTOR_PACKET_SIZE = 59
"""Of a data descriptor. That of a file is longer."""

_DESCRIPTOR = struct.Struct(">15xI20xI")
"""From the packet's start: InnoDB's descriptor type, and a file's tablespace flags or a block's size."""
_LOCATION, _LOCATION_OFFSET = struct.Struct(">IQ"), 39
"""A block's size and its offset in the file."""
_DATA_HEADER = struct.Struct("<IB")
_CHUNK_OVERHEAD = _DESCRIPTOR_PACKET_SIZE + _DATA_HEADER.size


class BlockSplitter:
    """Gives each chunk a copy of its block's descriptor. Every other packet passes unchanged.

    Chunks are whole pages, because the recipient of a sparse file would drop a partial page.
    """

    def __init__(self) -> None:
        self._incomplete_header = b""
        self._passed_size = 0
        """The remainder of the current packet or chunk."""
        self._is_continued = False
        self._descriptor = bytearray()
        self._unsplit_size = self._file_offset = 0
        self._page_size = 0

    def split_blocks(self, data: Buffer, chunk_size: int) -> Buffer:
        """Return the stream for the next `data`. Call for all of it, with `chunk_size=0` to split nothing."""
        view = memoryview(self._incomplete_header + data if self._incomplete_header else data)
        parts: list[Buffer] = []
        start = position = 0
        while position < len(view):
            if self._passed_size:
                size = min(self._passed_size, len(view) - position)
                position, self._passed_size = position + size, self._passed_size - size
            elif self._unsplit_size:
                parts += view[start:position], self._start_chunk(chunk_size)
                start = position
            elif not self._parse_packet(view[position : position + _CHUNK_OVERHEAD], chunk_size):
                break
            elif self._unsplit_size:
                parts.append(view[start:position])
                start = position = position + _CHUNK_OVERHEAD
        self._incomplete_header = bytes(view[position:])
        return b"".join([*parts, view[start:position]]) if parts else view[:position]

    def _parse_packet(self, header: memoryview, chunk_size: int) -> bool:
        """Return False if `header` is too short, although more bytes are certain to follow."""
        payload_size = int.from_bytes(header[:3], "little")
        if len(header) < min(HEADER_SIZE + payload_size, _CHUNK_OVERHEAD):
            return False
        packet_size = HEADER_SIZE + payload_size
        if (
            not self._is_continued
            and packet_size >= _DESCRIPTOR_PACKET_SIZE
            and header[4] == _DESCRIPTOR_KIND
        ):
            descriptor_type, value = _DESCRIPTOR.unpack_from(header)
            if descriptor_type == _FILE_TYPE and value != _NO_TABLESPACE_FLAGS:
                shift = value >> 6 & 15
                self._page_size = max(self._page_size, _DEFAULT_PAGE_SIZE, 512 << shift)
            is_block = descriptor_type == _DATA_TYPE and packet_size == _DESCRIPTOR_PACKET_SIZE
            if is_block and 0 < chunk_size < value < _MAX_PAYLOAD_SIZE - 1:
                if len(header) < _CHUNK_OVERHEAD:
                    return False
                if _DATA_HEADER.unpack_from(header, packet_size) == (value + 1, _DATA_KIND):
                    self._descriptor = bytearray(header[:packet_size])
                    self._unsplit_size, self._file_offset = _LOCATION.unpack_from(header, _LOCATION_OFFSET)
                    return True
        self._passed_size, self._is_continued = packet_size, payload_size == _MAX_PAYLOAD_SIZE
        return True

    def _start_chunk(self, chunk_size: int) -> bytes:
        page_size = self._page_size or _MAX_PAGE_SIZE
        aligned_size = -(-chunk_size // page_size) * page_size
        self._passed_size = size = min(self._unsplit_size, aligned_size or self._unsplit_size)
        _LOCATION.pack_into(self._descriptor, _LOCATION_OFFSET, size, self._file_offset)
        self._unsplit_size, self._file_offset = self._unsplit_size - size, self._file_offset + size
        return bytes(self._descriptor) + _DATA_HEADER.pack(size + 1, _DATA_KIND)
