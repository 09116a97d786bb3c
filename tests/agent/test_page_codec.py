"""The page codec restores any block exactly, and refuses a damaged frame."""

import math
import random
import struct
import tracemalloc
from unittest import mock

import numpy as np
import pytest
import zstandard
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from msgspec.structs import replace

from ackctl.engines.clone_stream import CloneStreamError, PageFile
from ackctl.engines.mysql.cloning.clone_stream import UNKNOWN_FILE
from ackctl.engines.mysql.cloning.stream_check import read_passed_tablespaces
from ackctl.engines.mysql.formats.pages import decrypt_pages, encrypt_pages
from ackctl.relay import codec, encoder
from ackctl.relay.codec import PAGE_SIZE, Extent
from ackctl.relay.page_codec import Method, decode_block, encode_block
from ackctl.relay.worker_pool import WorkerPool
from tests.agent.test_clone_codec import Link, create_stream
from tests.support.page_fuzzer import check_seed, create_index_page, create_key, create_record_factory

FILE = PageFile(stage=2, index=1, space_id=7, flags=0)
KEY = create_key(random.Random(0))
NO_CHECKSUM, SPACE_HEADER_TYPE = 0xDEADBEEF, 8


def create_clear_pages(max_padding, page_count=32):
    generator = random.Random(1)
    create_record = create_record_factory(generator, max_padding)
    pages = [create_index_page(generator, PAGE_SIZE, 1, create_record) for _ in range(page_count)]
    return np.frombuffer(bytearray().join(pages), np.uint8).reshape(-1, PAGE_SIZE)


def encode_pages(pages, method, keys):
    encrypt_pages(encrypted := pages.copy(), KEY)
    return encode_block(encrypted.data.cast("B"), 0, [], [Extent(0, pages.size, "a", 0, FILE)], keys, method)


@pytest.mark.parametrize("first_seed", range(0, 100, 10))
def test_any_block_is_restored_and_no_damaged_frame_gives_other_bytes(first_seed):
    assert sum(map(check_seed, range(first_seed, first_seed + 10))) > 0


def test_encryption_is_that_of_innodb():
    def encrypt_bytes(data):
        return Cipher(algorithms.AES(KEY.secret), modes.CBC(KEY.vector)).encryptor().update(data)

    clear = create_clear_pages(0, page_count=3)
    encrypt_pages(encrypted := clear.copy(), KEY)
    for page, actual in zip(map(bytes, clear), encrypted, strict=True):
        once = page[:38] + encrypt_bytes(page[38:-10]) + page[-10:]
        assert bytes(actual) == once[:-32] + encrypt_bytes(once[-32:])
    assert np.array_equal(decrypt_pages(encrypted, KEY), clear)


@pytest.mark.parametrize("max_padding", [0, 5])
def test_planes_are_smaller_than_zstd_and_zstd_needs_the_key(max_padding):
    pages, keys = create_clear_pages(max_padding), {FILE.space_id: KEY}
    cases = [(Method.PLANES, keys), (Method.ZSTD, keys), (Method.PLANES, {})]
    planes_size, zstd_size, keyless_size = (
        len(codec.encode_frame(encode_pages(pages, *case))) for case in cases
    )
    assert planes_size < 0.95 * zstd_size < 0.6 * pages.size and keyless_size > 0.99 * pages.size


@pytest.mark.parametrize("method", [Method.ZSTD, Method.PLANES])
def test_frame_with_another_key_is_refused(method):
    delta = encode_pages(pages := create_clear_pages(0), method, {FILE.space_id: KEY})
    delta = replace(delta, batches=[replace(delta.batches[0], key=create_key(random.Random(1)))])
    with pytest.raises(CloneStreamError, match="digest differs"):
        decode_block(delta, memoryview(bytearray(pages.size)), [])


def test_content_that_expands_beyond_its_block_is_refused_without_being_decompressed():
    delta = encode_pages(pages := create_clear_pages(0), Method.ZSTD, {})
    content = zstandard.compress(bytes(2**26))
    batch = replace(delta.batches[0], content=content)
    for damaged in (replace(delta, batches=[batch]), replace(delta, is_compressed=True, payload=content)):
        tracemalloc.start()
        with pytest.raises(CloneStreamError):
            decode_block(damaged, memoryview(bytearray(pages.size)), [])
        peak_size = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert peak_size < 8 * pages.size


def test_text_of_a_frame_has_no_key():
    delta = encode_pages(create_clear_pages(0), Method.RAW, {FILE.space_id: KEY})
    assert repr(KEY.secret) not in repr(delta.batches)


@pytest.mark.parametrize(
    ("is_link_full", "idle_core_count", "expected"),
    [(True, 0.5, Method.PLANES), (True, 0.0, Method.ZSTD), (False, 0.5, Method.ZSTD)],
)
async def test_planes_need_a_full_link_and_an_idle_core(monkeypatch, is_link_full, idle_core_count, expected):
    monkeypatch.setattr(encoder, "LINK_LIMIT_DURATION", math.inf)
    monkeypatch.setattr(encoder, "encode_block", spy := mock.Mock(wraps=encode_block))
    monkeypatch.setattr(WorkerPool, "get_idle_core_count", lambda _: idle_core_count)
    monkeypatch.setattr(Link, "is_link_full", lambda _: is_link_full)
    await Link({"a": []}, max_rate=10**7).assert_restores(create_stream({"a": bytes(2**23)}))
    assert spy.call_args.args[-1] is expected


def create_check(file, size=2 * PAGE_SIZE):
    """Return the check of a tablespace in which no page is allocated."""
    block = memoryview(bytearray(size))
    struct.pack_into(">I20xH8xI", block, 0, NO_CHECKSUM, SPACE_HEADER_TYPE, file.space_id)
    delta = encode_block(block, 0, [], [Extent(0, size, "a", 0, file)], {}, Method.ZSTD)
    return decode_block(delta, memoryview(bytearray(size)), [])


@pytest.mark.parametrize(
    ("later_file", "size", "checkpoint_lsn", "is_passed"),
    [
        (replace(FILE, stage=3), PAGE_SIZE, 5, True),
        (replace(FILE, stage=3), PAGE_SIZE, 6, False),
        (replace(FILE, stage=3), PAGE_SIZE + 512, 5, False),
        (replace(FILE, stage=3, space_id=8), PAGE_SIZE, 5, False),
        (UNKNOWN_FILE, PAGE_SIZE, 5, False),
    ],
)
def test_tablespace_passes_only_if_all_of_its_bytes_in_this_clone_were_checked(
    tmp_path, later_file, size, checkpoint_lsn, is_passed
):
    check = create_check(FILE)
    check.merge_check(create_check(later_file, size))
    check.save_result(tmp_path / "result", checkpoint_lsn=5)
    assert bool(read_passed_tablespaces(tmp_path / "result", checkpoint_lsn)) == is_passed
