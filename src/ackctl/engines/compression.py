"""zstd for the clone stream."""

import threading

import zstandard

from ackctl.engines.threaded_socket import Buffer

COMPRESSION_LEVEL = 1
"""Levels up to 9 shrink InnoDB pages no further, at up to 8 times the CPU time."""


class _ZstdContexts(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(COMPRESSION_LEVEL)
        self.decompressor = zstandard.ZstdDecompressor()


_CONTEXTS = _ZstdContexts()


def compress_bytes(data: Buffer) -> bytes:
    return _CONTEXTS.compressor.compress(data)


def decompress_bytes(content: Buffer, size: int) -> bytes:
    """Raise `ValueError` unless `content` holds exactly `size` bytes. That also bounds the memory."""
    try:
        if (declared_size := zstandard.frame_content_size(content)) != size:
            raise ValueError(f"the compressed content has {declared_size} bytes instead of size={size}")
        return _CONTEXTS.decompressor.decompress(content)
    except zstandard.ZstdError as error:
        raise ValueError(str(error)) from error
