"""The encoder and the decoders of a clone stream, joined in one process. The bases are real files."""

import asyncio
import os
import random
import shutil
import socket
import struct
import time
from functools import partial
from itertools import pairwise
from unittest import mock

import pytest

from ackctl.engines.clone_stream import CloneStreamError
from ackctl.engines.mysql.cloning.clone_stream import MysqlCloneEndpoint
from ackctl.engines.mysql.connection.wire import encode_packet
from ackctl.engines.sim.clone_stream import SimCloneEndpoint
from ackctl.engines.threaded_socket import ThreadedSocket
from ackctl.relay import codec, encoder
from ackctl.relay.basis import BasisReader
from ackctl.relay.blocks import BlockCutter
from ackctl.relay.codec import FRAME_LENGTH_SIZE, PAGE_SIZE, Extent, ExtentFinder
from ackctl.relay.decoder import FrameDecoder
from ackctl.relay.messages import ANSWER_TIMEOUT, MemberReport
from ackctl.relay.offers import OfferTracker
from ackctl.relay.shared_memory import SharedMemory
from ackctl.relay.worker_pool import WorkerPool
from ackctl.sim.peer import FrameKind, encode_frame

ENDPOINT = SimCloneEndpoint(password="", link_path="")
MIB = 1024**2


class Link:
    """Delivers each frame to every member, and calls `disturb` after each frame and each answer."""

    def __init__(self, bases, max_rate=10**8, disturb=lambda: None, endpoint=ENDPOINT, worker_count=0):
        self.size = 0
        self._endpoint, self._worker_count = endpoint, worker_count
        self.offers = OfferTracker(ANSWER_TIMEOUT)
        self._max_rate, self._disturb = max_rate, disturb
        self._reports = {name: MemberReport(has_basis=bool(paths)) for name, paths in bases.items()}
        self._blocks = {name: [] for name in bases}
        self._decoders = {name: self._create_decoder(name, paths) for name, paths in bases.items()}
        self.offers.resolve_offers(self._reports, 0, 0)

    def _create_pool(self):
        workers = WorkerPool(lambda: 2 * self._worker_count)
        workers.add_workers(self._worker_count)
        return workers

    def _create_decoder(self, name, paths):
        basis = BasisReader(paths, self._endpoint.list_basis_paths, workers := self._create_pool())
        return FrameDecoder(basis, workers, partial(self._add_answer, name))

    def _add_answer(self, name, block_offset, pages):
        self.offers.add_answers(MemberReport(member=name, answers={block_offset: pages}), 0)
        self.offers.resolve_offers(self._reports, self.size, 0)
        self._disturb()

    def get_max_rate(self):
        return self._max_rate

    def is_link_full(self):
        return False

    async def wait_for_capacity(self):
        pass

    def append_frame(self, frame):
        self.size += len(frame)
        for name, decoder in self._decoders.items():
            if block := decoder.submit_frame(frame[FRAME_LENGTH_SIZE:]):
                self._blocks[name].append(block)
        self._disturb()

    async def assert_restores(self, stream):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            reader = ThreadedSocket(socket.create_connection(listener.getsockname()))
            writer = ThreadedSocket(listener.accept()[0])
        writer.queue_bytes(stream)
        writer.close()
        parser = self._endpoint.parse_stream()
        await encoder.StreamEncoder(self, self.offers, parser, self._create_pool()).encode_stream(reader)
        reader.close()
        for blocks in self._blocks.values():
            assert b"".join(await asyncio.gather(*blocks)) == stream


def create_stream(files, chunk_size=4 * PAGE_SIZE):
    frames = []
    for name, content in files.items():
        frames.append(encode_frame(FrameKind.CLONE_FILE, 0, name.encode()))
        for offset in range(0, len(content), chunk_size):
            frames.append(encode_frame(FrameKind.CLONE_DATA, 0, content[offset : offset + chunk_size]))
    return b"".join([*frames, encode_frame(FrameKind.CLONE_END)])


def create_mysql_stream(files, chunk_size=4 * PAGE_SIZE):
    payloads = []
    for index, (name, content) in enumerate(files.items()):
        path = f"./{name}\0".encode()
        payloads.append(b"\2" + struct.pack(">10xII30xI8xI", 4, 2, index, len(path)) + path)
        for offset in range(0, len(content), chunk_size):
            payloads.append(b"\2" + struct.pack(">10xII12xI4xQ", 5, 2, index, offset))
            payloads.append(b"\3" + content[offset : offset + chunk_size])
    return b"".join(map(encode_packet, payloads))


@pytest.fixture(params=["sim", "mysql"])
def protocol(request):
    if request.param == "sim":
        return ENDPOINT, create_stream
    paths = dict.fromkeys(("authority_path", "certificate_path", "key_path"), "")
    return MysqlCloneEndpoint(user="", password="", **paths), create_mysql_stream


def write_basis(directory, files):
    directory.mkdir(parents=True)
    for name, content in files.items():
        (directory / name).write_bytes(content)
    return str(directory)


def change_pages(content, indexes):
    changed = bytearray(content)
    for index in indexes:
        changed[index * PAGE_SIZE + 100] ^= 1
    return bytes(changed)


def damage_file(path, generator):
    size, kind = path.stat().st_size if path.is_file() else 0, generator.randrange(12)
    if size and kind < 8:
        with path.open("r+b") as file:
            file.seek(generator.randrange(size))
            file.write(generator.choice([generator.randbytes(1), bytes(2 * PAGE_SIZE)]))
    elif size and kind == 8:
        os.truncate(path, generator.randrange(size))
    elif size:
        path.unlink()
        [path.mkdir, partial(os.mkfifo, path), partial(shutil.rmtree, path.parent)][kind - 9]()


@pytest.mark.parametrize("seed", range(40))
async def test_stream_is_restored_whatever_happens_to_the_bases(tmp_path, protocol, seed):
    endpoint, encode_files = protocol
    generator = random.Random(seed)
    files = {
        f"file-{index}": b"".join(
            generator.choice([generator.randbytes(5000), bytes(5000)]) for _ in range(generator.randrange(80))
        )
        for index in range(3)
    }
    bases = {
        member: [
            write_basis(
                tmp_path / member / str(index),
                {name: generator.choice([files[name]] * 5 + list(files.values())) for name in files},
            )
            for index in range(generator.randint(1, 2))
        ]
        for member in "abc"[: generator.randint(1, 3)]
    }
    paths = sorted(tmp_path.glob("*/*/*"))
    probability = generator.choice([0.02, 0.2, 1])

    def disturb():
        if generator.random() < probability:
            damage_file(generator.choice(paths), generator)

    link = Link(bases, generator.randrange(10**6, 10**7), disturb, endpoint, worker_count=seed % 2)
    await link.assert_restores(encode_files(files, generator.randrange(1000, 100_000)))


@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize("block_size", [encoder.MAX_BLOCK_SIZE, 32741])
async def test_basis_of_another_cluster_supplies_exactly_its_equal_pages(
    tmp_path, monkeypatch, protocol, seed, block_size
):
    """It has the same file names. Its pages are equal, differ in one bit, or are at another offset.

    A read can end within a page, and the codec then compares each part by itself.
    """
    monkeypatch.setattr(encoder, "MAX_BLOCK_SIZE", block_size)
    monkeypatch.setattr(codec, "create_offer", create_offer := mock.Mock(wraps=codec.create_offer))
    generator, (endpoint, encode_files) = random.Random(seed), protocol
    pages, foreign_pages = [generator.randbytes(PAGE_SIZE) for _ in range(60)], []
    for page in pages:
        similar_page = (int.from_bytes(page) ^ 1 << generator.randrange(8 * PAGE_SIZE)).to_bytes(PAGE_SIZE)
        foreign_pages.append(generator.choice([page, similar_page, generator.choice(pages)]))
    link = Link(
        {"a": [write_basis(tmp_path / "basis", {"data": b"".join(foreign_pages)})]}, endpoint=endpoint
    )

    await link.assert_restores(encode_files({"data": b"".join(pages)}))

    content, basis = b"".join(pages), b"".join(foreign_pages)
    offsets = {extent.offset for call in create_offer.call_args_list for extent in call.args[2]}
    spans = pairwise(sorted({*offsets, *range(0, len(content) + 1, PAGE_SIZE)}))
    differing_size = sum(end - start for start, end in spans if content[start:end] != basis[start:end])
    assert 0 <= link.size - differing_size < PAGE_SIZE


@pytest.mark.parametrize("seed", range(10))
async def test_basis_that_is_overwritten_during_each_read_gives_no_wrong_page(
    tmp_path, monkeypatch, protocol, seed
):
    """One page changes just before or just after each read, so a second read would not match the digest."""
    generator, (endpoint, encode_files), read_file = random.Random(seed), protocol, os.preadv
    files = {"data": generator.randbytes(60 * PAGE_SIZE)}
    link = Link({"a": [write_basis(tmp_path / "basis", files)]}, endpoint=endpoint)

    def read_while_writing(descriptor, buffers, offset):
        with (tmp_path / "basis" / "data").open("r+b", buffering=0) as file:
            file.seek(offset + generator.randrange(len(buffers[0])))
            calls = [partial(file.write, bytes(8)), partial(read_file, descriptor, buffers, offset)]
            return max(call() for call in generator.sample(calls, 2))

    monkeypatch.setattr(os, "preadv", read_while_writing)
    await link.assert_restores(encode_files(files))

    assert PAGE_SIZE < link.size < len(files["data"]) / 2


async def test_page_is_sent_if_any_member_lacks_it_in_all_its_bases(tmp_path):
    content = random.Random(0).randbytes(200 * PAGE_SIZE)
    changes = {"a1": range(50), "a2": range(40, 90), "b": range(45, 60)}
    paths = {
        name: write_basis(tmp_path / name, {"data": change_pages(content, indexes)})
        for name, indexes in changes.items()
    }
    link = Link({"a": [paths["a1"], paths["a2"]], "b": [paths["b"]]})

    await link.assert_restores(create_stream({"data": content}))

    assert link.size // PAGE_SIZE == len(range(40, 60))


async def test_basis_that_vanishes_after_the_answer_is_still_used(tmp_path):
    files = {"data": random.Random(0).randbytes(8 * PAGE_SIZE)}
    basis, calls = write_basis(tmp_path / "basis", files), iter(range(3))
    link = Link({"a": [basis]}, disturb=lambda: next(calls) == 1 and shutil.rmtree(basis))

    await link.assert_restores(create_stream(files))

    assert link.size < PAGE_SIZE and not os.path.exists(basis)


@pytest.mark.parametrize("name", ["../data", "{directory}/data"])
async def test_file_outside_the_basis_is_not_read(tmp_path, name):
    content = random.Random(0).randbytes(8 * PAGE_SIZE)
    (tmp_path / "data").write_bytes(content)
    link = Link({"a": [write_basis(tmp_path / "basis", {})]})

    await link.assert_restores(create_stream({name.format(directory=tmp_path): content}))

    assert link.size > len(content)


async def test_compression_pauses_on_random_data_and_resumes_after_it(monkeypatch):
    attempts, create_delta = [], codec.create_delta
    monkeypatch.setattr(codec, "create_delta", lambda *args: attempts.append(args[-1]) or create_delta(*args))
    link = Link({"a": []}, max_rate=4 * 10**6)

    await link.assert_restores(
        create_stream({"a": random.Random(0).randbytes(16 * MIB), "b": bytes(8 * MIB)})
    )

    assert attempts[100:200].count(False) > 70 and all(attempts[-50:])
    assert link.size < 17 * MIB


async def test_donor_is_read_no_faster_than_a_multiple_of_the_link_limit():
    link, started_at = Link({"a": []}, max_rate=MIB), time.monotonic()

    await link.assert_restores(create_stream({"data": bytes(2 * MIB)}))

    assert time.monotonic() - started_at > 0.9 * 2 / encoder.MAX_DATA_RATE_FACTOR


@pytest.mark.parametrize("verified_spans", [[], [(0, 10), (20, 30)]])
def test_delta_that_omits_an_unverified_page_is_refused(verified_spans):
    delta = codec.create_delta(bytes(30), 0, [(0, 20)], False)
    with pytest.raises(CloneStreamError, match="omits data that no basis has"):
        codec.restore_block(delta, memoryview(bytearray(30)), verified_spans)


def test_digests_depend_on_the_key():
    extents = [Extent(0, PAGE_SIZE, "data", 0)]
    first, second = (codec.create_offer(bytes(PAGE_SIZE), 0, extents, bytes([key] * 32)) for key in (1, 2))
    assert first.digests != second.digests


def test_extents_are_found_in_blocks_of_one_byte():
    finder, stream = ExtentFinder(ENDPOINT.parse_stream()), create_stream({"a": b"123", "b": b"45"}, 2)
    locations = [
        (chr(value), extent.path, extent.offset)
        for value in stream
        for extent in finder.find_extents(bytes([value]))
    ]
    assert locations == [("1", "a", 0), ("2", "a", 1), ("3", "a", 2), ("4", "b", 0), ("5", "b", 1)]


async def test_late_member_suspends_offers_until_it_has_caught_up():
    offers, reports = OfferTracker(ANSWER_TIMEOUT), dict.fromkeys("ab", MemberReport(has_basis=True))
    first, second = offers.add_offer(0), offers.add_offer(1)
    offers.add_answers(MemberReport(member="a", answers={0: frozenset({1})}), now=0)
    offers.resolve_offers(reports, 100, ANSWER_TIMEOUT / 2)
    assert offers.is_delta_possible and not first.done()

    offers.resolve_offers(reports, 100, ANSWER_TIMEOUT)
    assert not offers.is_delta_possible and first.result() == second.result() == frozenset()

    offers.resolve_offers(dict.fromkeys("ab", MemberReport(has_basis=True, consumed_offset=100)), 200, 9)
    assert offers.is_delta_possible


@pytest.mark.parametrize("seed", range(10))
def test_blocks_split_no_page_and_keep_back_nothing_at_the_end(protocol, seed):
    generator, (endpoint, encode_files) = random.Random(seed), protocol
    files = {"a": generator.randbytes(40 * PAGE_SIZE), "b": generator.randbytes(9 * PAGE_SIZE + 5)}
    stream, cutter = encode_files(files), BlockCutter(endpoint.parse_stream(), SharedMemory())
    offsets = sorted({0, len(stream), *generator.sample(range(len(stream)), generator.choice([5, 500]))})
    blocks = [cutter.cut_block(stream[start:end]) for start, end in pairwise(offsets)]

    assert b"".join(block.content for block in blocks) == stream
    pages = [
        (extent.path, extent.offset + start - extent.start, block.content[start:end])
        for block in blocks
        for extent in block.extents
        for start, end in extent.list_pages()
    ]
    assert pages == [
        (name, offset, content[offset : offset + PAGE_SIZE])
        for name, content in files.items()
        for offset in range(0, len(content), PAGE_SIZE)
    ]


async def test_stream_that_ends_within_a_page_is_restored():
    await Link({"a": []}).assert_restores(create_stream({"a": bytes(4 * PAGE_SIZE)})[: 2 * PAGE_SIZE])
