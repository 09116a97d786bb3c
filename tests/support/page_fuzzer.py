"""Generates blocks for the page codec. `python -m tests.support.page_fuzzer FIRST_SEED SECONDS` fuzzes it."""

import itertools
import random
import resource
import struct
import sys
import time

import msgspec
import numpy as np

from ackctl.engines.clone_stream import CloneStreamError, PageFile
from ackctl.engines.mysql.formats.key_record import TablespaceKey
from ackctl.engines.mysql.formats.pages import INDEX_TYPE, Tablespace, encrypt_pages
from ackctl.relay import codec
from ackctl.relay.codec import FRAME_LENGTH_SIZE, Extent
from ackctl.relay.page_codec import Method, decode_block, encode_block

FLAGS = [0, 0, 0, 3 << 6, 7 << 6, 1 << 1, 4 << 1]
"""Pages of 16, 4 and 64 KiB, and compressed pages of 1 and 8 KiB."""
HEAP_START, INFIMUM, SUPREMUM, RECORD_HEADER_SIZE = 120, 99, 112, 5


def create_key(generator):
    return TablespaceKey(generator.randbytes(32), generator.randbytes(16), generator.randbytes(4))


def create_index_page(generator, page_size, index_id, create_record):
    """Its records are linked in a random order, and some are deleted."""
    page, origins, top = bytearray(page_size), [], HEAP_START
    while top + len(record := bytes(RECORD_HEADER_SIZE) + create_record()) < page_size - 16 - len(origins):
        page[top : (end := top + len(record))] = record
        origins.append(top + RECORD_HEADER_SIZE)
        top = end
    generator.shuffle(origins)
    deleted, live = origins[: (count := generator.choice([0, len(origins) // 2]))], origins[count:]
    for origin, following in [*itertools.pairwise([INFIMUM, *live, SUPREMUM]), *itertools.pairwise(deleted)]:
        struct.pack_into(">H", page, origin - 2, (following - origin) % 2**16)
    slots = [INFIMUM, *live[3::4], SUPREMUM]
    for number, origin in enumerate(slots):
        page[origin - RECORD_HEADER_SIZE] = 4
        struct.pack_into(">H", page, page_size - 10 - 2 * number, origin)
    struct.pack_into(">H2xH", page, 24, 15, INDEX_TYPE)
    struct.pack_into(">4H20xQ", page, 38, len(slots), top, 0x8002 + len(origins), [*deleted, 0][0], index_id)
    return page


def create_record_factory(generator, max_padding=None):
    """A record has a counter, random bytes, and padding."""
    counter, size = itertools.count(generator.randrange(2**40), 3), generator.randrange(1, 12)
    padding = generator.choice([0, 0, 5, 60, 1000]) if max_padding is None else max_padding
    return lambda: (
        next(counter).to_bytes(8) + generator.randbytes(size) + b"x" * generator.randint(0, padding)
    )


def mutate_bytes(generator, content, max_index):
    for _ in range(generator.choice([1, 1, 2, 20])):
        index = generator.randrange(generator.choice([min(max_index, len(content)), len(content)]))
        content[index] = generator.choice([0, 255, content[index] ^ 1, generator.randrange(256)])


def create_pages(generator, page_size, key):
    factories, pages = [create_record_factory(generator) for _ in range(generator.randint(1, 3))], []
    damage_share = generator.choice([0, 0.1, 1])
    for _ in range(generator.randrange(1, 2**19 // page_size)):
        index_id = generator.randrange(len(factories))
        page = create_index_page(generator, page_size, index_id, factories[index_id])
        if generator.random() < damage_share:
            start = generator.choice([0, 38, HEAP_START, page_size // 2, page_size, page_size, page_size])
            page[start:] = generator.choice([generator.randbytes, bytes])(page_size - start)
            mutate_bytes(generator, page, max_index=46)
        pages.append(page)
    rows = np.frombuffer(bytearray().join(pages), np.uint8).reshape(-1, page_size)
    encrypt_pages(rows, key)
    return rows.tobytes()


def create_block(generator):
    """Return a block, its extents, and keys, of which some are missing or wrong."""
    block, extents, keys = bytearray(), [], {}
    for index in range(generator.randint(1, 3)):
        file, key = (
            PageFile(generator.choice([2, 2, 3, 3, 4]), index, index, generator.choice(FLAGS)),
            create_key(generator),
        )
        page_size = Tablespace(file.space_id, file.flags).page_size
        if generator.random() < 0.9:
            keys[file.space_id] = key if generator.random() < 0.9 else create_key(generator)
        content = create_pages(generator, page_size, key)
        step = generator.choice([page_size, len(content), len(content), generator.randrange(500, 10**5)])
        for offset in range(0, len(content), step):
            block += generator.randbytes(generator.randrange(60))
            extents.append(
                Extent(len(block), len(part := content[offset : offset + step]), "a", offset, file)
            )
            block += part
    return memoryview(bytes(block)), extents, keys


def decode_body(body, block, omitted_spans):
    content = memoryview(bytearray(len(block)))
    for start, end in omitted_spans:
        content[start:end] = block[start:end]
    decode_block(codec.decode_frame(body), content, omitted_spans)
    return content


def check_seed(seed):
    """A block is restored exactly. Return how many of its damaged frames were refused; the rest are exact."""
    generator = random.Random(seed)
    block, extents, keys = create_block(generator)
    share = generator.choice([0, 0, 0.3, 1])
    omitted_spans = codec.merge_spans(
        span for span in codec.list_pages(extents) if generator.random() < share
    )
    method = generator.choice([Method.RAW, Method.ZSTD, *[Method.PLANES] * 4])
    frame = codec.encode_frame(encode_block(block, 0, omitted_spans, extents, keys, method))
    body = frame[FRAME_LENGTH_SIZE:]
    assert decode_body(body, block, omitted_spans) == block
    refusal_count = 0
    for _ in range(8):
        damaged = bytearray(body)
        # The fields precede the compressed data.
        start = generator.choice(
            [0, max(0, body.find(b"\x28\xb5\x2f\xfd", generator.randrange(len(body))) - 150)]
        )
        mutate_bytes(generator, memoryview(damaged)[start:], max_index=200)
        try:
            assert decode_body(damaged, block, omitted_spans) == block
        except (CloneStreamError, msgspec.DecodeError):
            refusal_count += 1
    return refusal_count


def main(first_seed, duration):
    deadline, seed, refusal_count, max_seconds = time.monotonic() + duration, first_seed, 0, 0
    while time.monotonic() < deadline:
        started_at = time.process_time()
        try:
            refusal_count += check_seed(seed)
        except Exception as error:
            raise AssertionError(f"{seed=}") from error
        seed, max_seconds = seed + 1, max(max_seconds, time.process_time() - started_at)
    max_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(f"block_count={seed - first_seed} {refusal_count=} {max_seconds=:.2f} {max_kib=}")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
