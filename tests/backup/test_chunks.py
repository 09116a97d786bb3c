"""The stored form of a backup's blocks, and the search for the pages of an interrupted run."""

import hashlib
from pathlib import Path

import msgspec
import pytest

from ackctl.backup.chunks import StoredBlock, StoredSpan, omit_orphaned_indexes
from ackctl.backup.errors import InvalidObjectError
from ackctl.relay import codec
from ackctl.relay.codec import PAGE_SIZE, Extent
from ackctl.relay.page_codec import decode_block
from ackctl.relay.storage.stored_pages import REGION_SIZE, StoredPages

KEY = bytes(codec.KEY_SIZE)


def test_chunk_of_format_1_decodes():
    """It has a block with two encrypted index pages and a block of redo. Backups outlive releases."""
    content = (Path(__file__).parent / "data/chunk-1").read_bytes()
    digest = hashlib.sha256()
    for block in msgspec.msgpack.decode(content, type=list[StoredBlock]):
        delta = codec.decode_frame(block.frame)
        decode_block(delta, restored := memoryview(bytearray(delta.block_size)), [])
        digest.update(restored)
    assert digest.hexdigest() == "0f3807550627506ed33a5c3b1ecd88795530d82460d81be95aefe4413ea0898b"


def create_offer(letters, first_page, header_size=0, path="a.ibd"):
    block = bytes(header_size) + b"".join(letter.encode() * PAGE_SIZE for letter in letters)
    extent = Extent(header_size, len(letters) * PAGE_SIZE, path, first_page * PAGE_SIZE)
    return codec.create_offer(block, 0, [extent], KEY)


@pytest.mark.parametrize("first_page", [0, REGION_SIZE // PAGE_SIZE - 2])
async def test_only_equal_pages_at_the_same_file_offset_are_found(first_page):
    indexes = {
        "run/0": {3: create_offer("abc", first_page, header_size=7)},
        "run/1": {0: create_offer("de", first_page + 3)},
        "run/2": {0: create_offer("f", first_page + 5)},
    }

    async def read_index(name):
        if name == "run/3":
            raise InvalidObjectError(name)
        return indexes[name]

    pages = StoredPages(read_index)
    await pages.add_chunks(["run/0", "run/0.index", "run/1.index", "run/2", "run/3.index"])
    assert pages.digest_key == KEY
    assert await pages.find_spans(create_offer("bcXef", first_page + 1, header_size=9)) == [
        StoredSpan(9, 2 * PAGE_SIZE, "run/0", 3, 7 + PAGE_SIZE),
        StoredSpan(9 + 3 * PAGE_SIZE, PAGE_SIZE, "run/1", 0, PAGE_SIZE),
    ]
    assert await pages.find_spans(create_offer("bc", first_page)) == []
    assert await pages.find_spans(create_offer("abc", first_page, path="b.ibd")) == []


def test_index_of_a_missing_chunk_is_omitted():
    names = ["run/0", "run/0.index", "run/1.index", "run/2"]
    assert omit_orphaned_indexes(names) == ["run/0", "run/0.index", "run/2"]
