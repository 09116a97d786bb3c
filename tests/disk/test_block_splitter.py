"""A recipient stores the same bytes from a split clone stream, wherever the relay's blocks end."""

import random
import struct

import pytest

from ackctl.engines.mysql.cloning.block_splitter import BlockSplitter
from ackctl.engines.mysql.connection.wire import encode_packet

KIB = 1024
MAX_PAYLOAD_SIZE = 2**24 - 1
COMPLETE = encode_packet(b"\x63")


def encode_file(page_shift):
    return encode_packet(struct.pack(">B10xI20xI40x", 2, 4, page_shift << 6))


def encode_descriptor(offset, size):
    return encode_packet(struct.pack(">B10xI16xIIQQ", 2, 5, 7, size, offset, 99))


def encode_block(offset, data):
    return encode_descriptor(offset, len(data)) + encode_packet(b"\3" + data)


def read_writes(stream):
    """Return the offset and the data of each write, and the other packets."""
    writes, packets, position, location = [], [], 0, None
    while position < len(stream):
        end = position + 4 + int.from_bytes(stream[position : position + 3], "little")
        packet, position = stream[position:end], end
        if location:
            assert packet == encode_packet(b"\3" + packet[5 : 5 + location[0]])
            writes.append((location[1], packet[5:]))
            location = None
        elif len(packet) == 59:
            location = struct.unpack_from(">IQ", packet, 39)
            assert packet == encode_descriptor(location[1], location[0])
        else:
            packets.append(packet)
    return writes, packets


def split_stream(stream, chunk_size):
    return bytes(BlockSplitter().split_blocks(stream, chunk_size))


@pytest.mark.parametrize("seed", range(20))
def test_any_boundaries_and_chunk_sizes_give_the_same_file(seed):
    generator, content, stream = random.Random(seed), b"", encode_file(0)
    for size in generator.choices([512, 16 * KIB, 48 * KIB, 100 * KIB + 7, 256 * KIB], k=8):
        stream += encode_block(len(content), data := generator.randbytes(size))
        content += data
    stream += COMPLETE
    splitter, output, position = BlockSplitter(), b"", 0
    while position < len(stream):
        header_position = stream.find(b"\x37\0\0\0\2", position)
        is_far = header_position > position + 70 or header_position < 0
        size = generator.randint(1, max(1, header_position - position) if is_far else 9)
        size = 4096 if header_position < 0 else size
        output += splitter.split_blocks(
            stream[position : position + size], generator.choice([0, 20, 32]) * KIB
        )
        position += size
    writes, packets = read_writes(output)
    assert packets == [encode_file(0), COMPLETE]
    assert b"".join(data for _, data in writes) == content
    assert all(content[offset : offset + len(data)] == data for offset, data in writes)


@pytest.mark.parametrize(
    ("files", "expected_size"),
    [(encode_file(0), 32 * KIB), (encode_file(7) + encode_file(0), 64 * KIB), (b"", 64 * KIB)],
    ids=["default", "64_kib", "unknown"],
)
def test_chunks_are_whole_pages(files, expected_size):
    writes, _ = read_writes(split_stream(files + encode_block(0, bytes(256 * KIB)), 32 * KIB))
    assert {len(data) for _, data in writes} == {expected_size}


def test_stream_is_not_copied_without_a_chunk_size():
    stream = encode_block(0, bytes(256 * KIB))
    output = BlockSplitter().split_blocks(stream, 0)
    assert output.obj is stream
    assert len(output) == len(stream)


def test_error_in_place_of_the_data_passes_unchanged():
    stream = encode_descriptor(0, 256 * KIB) + encode_packet(b"\x64 the donor failed")
    assert split_stream(stream, 32 * KIB) == stream


def test_continuation_of_a_packet_is_no_descriptor():
    stream = encode_packet(b"\3" + bytes(MAX_PAYLOAD_SIZE - 1)) + encode_block(0, bytes(256 * KIB))
    assert split_stream(stream, 32 * KIB) == stream
