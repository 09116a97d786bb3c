"""The page check on a clone with transparent compression, legacy checksums and several descriptor pages."""

import asyncio
import itertools
import pickle
import random
import shutil

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.cloning import page_files
from ackctl.engines.mysql.cloning.page_check import find_clone_damage
from ackctl.engines.mysql.cloning.page_files import CloneLayout, KeySource
from ackctl.engines.mysql.cloning.tablespace_check import TablespaceCheck
from ackctl.engines.mysql.formats import pages as page_format
from ackctl.engines.mysql.formats.pages import Tablespace, decode_pages
from tests.mysql.test_page_check import LEAF_PAGE_NUMBER
from tests.support.engine_cluster import UNLIMITED_RATE, EngineCluster, get_result
from tests.support.pages import compute_verdict, find_damaged_page, overwrite_bytes

pytestmark = pytest.mark.mysql

PAGE_SIZE = 16384
LEAF_OFFSET = LEAF_PAGE_NUMBER * PAGE_SIZE
REDO_DIRECTORY_NAME = "#innodb_redo.#clone"
SERVER_FILE_NAMES = ("ibdata1", "mysql.ibd", "undo_001")
FORMATS = {
    "plain": ("crc32", "ENCRYPTION = 'N'", 17855),
    "encrypted": ("crc32", "", 15),
    "zlib": ("crc32", "ENCRYPTION = 'N' COMPRESSION = 'zlib'", 14),
    "lz4": ("crc32", "ENCRYPTION = 'N' COMPRESSION = 'lz4'", 14),
    "zlib_encrypted": ("crc32", "COMPRESSION = 'zlib'", 16),
    "lz4_encrypted": ("crc32", "COMPRESSION = 'lz4'", 16),
    "legacy": ("innodb", "ENCRYPTION = 'N'", 17855),
    "legacy_lz4_encrypted": ("innodb", "COMPRESSION = 'lz4'", 16),
}
"""The checksum algorithm, the table options and the type of a leaf page, by table name."""


async def create_clone(directory, mysqld_path):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS, encryption=True)
    async with EngineCluster(directory, mysqld_path, directory / "template") as cluster:
        (donor,), recipient = await asyncio.gather(
            cluster.start_copies(1, settings=settings), cluster.start_recipient(settings=settings)
        )
        await donor.promote(ack_count=None)

        async def create_table(name, options, value, row_count):
            await donor.execute_as_root(
                f"CREATE TABLE app.{name} (id INT AUTO_INCREMENT PRIMARY KEY, value LONGBLOB) {options}; "
                f"INSERT INTO app.{name} (value) VALUES {','.join([f'({value})'] * row_count)}; "
                f"FLUSH TABLES app.{name} FOR EXPORT"
            )

        await create_table("small_pages", "KEY_BLOCK_SIZE = 1", "RANDOM_BYTES(1000)", 1000)
        await create_table("indexed", "", "REPEAT(UUID(), 6)", 1000)
        await donor.execute_as_root(
            "ALTER TABLE app.indexed ADD KEY (value(200)); FLUSH TABLES app.indexed FOR EXPORT"
        )
        await create_table("large_values", "", "RANDOM_BYTES(1000)", 3)
        await donor.execute_as_root(
            "UPDATE app.large_values SET value = REPEAT(value, 100); "
            "CREATE TABLE app.special (shape POINT NOT NULL SRID 0, body TEXT, "
            "SPATIAL (shape), FULLTEXT (body)); "
            "INSERT INTO app.special SELECT POINT(id, id % 50), UUID() FROM app.indexed; "
            "SET GLOBAL innodb_optimize_fulltext_only = ON; OPTIMIZE TABLE app.special; "
            "FLUSH TABLES app.large_values, app.special FOR EXPORT"
        )
        for name, (algorithm, options, _) in FORMATS.items():
            await donor.execute_as_root(f"SET GLOBAL innodb_checksum_algorithm = {algorithm}")
            await create_table(name, options, "REPEAT(UUID(), 6)", 4000)
        await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
        await get_result(recipient.engine.wait_for_exit())
        context = recipient.context
        data_directory = context.data_directory
        assert find_clone_damage(CloneLayout.from_context(context), None) is None
        output_directory = shutil.copytree(data_directory / "app", directory / "cloned")
        shutil.copyfile(context.keyring_path, output_directory / "keys.json")
        shutil.copytree(data_directory / REDO_DIRECTORY_NAME, output_directory / REDO_DIRECTORY_NAME)
        for name in SERVER_FILE_NAMES:
            shutil.copyfile(data_directory / f"{name}.#clone", output_directory / f"{name}.ibd")
        return output_directory


@pytest.fixture(scope="module")
def cloned_directory(tmp_path_factory, mysqld_path):
    return asyncio.run(create_clone(tmp_path_factory.mktemp("formats"), mysqld_path))


@pytest.fixture
def check_damage(cloned_directory, tmp_path):
    def find_page(name, offset, content, checkpoint_lsn=2**63, keyring_name="keys.json"):
        path = shutil.copyfile(cloned_directory / f"{name}.ibd", tmp_path / "damaged.ibd")
        overwrite_bytes(path, offset, content)
        return find_damaged_page(path, cloned_directory / keyring_name, checkpoint_lsn)

    return find_page


def test_damage_is_found_in_every_page_format(cloned_directory, check_damage):
    results = {}
    for name, (*_, page_type) in FORMATS.items():
        content = (cloned_directory / f"{name}.ibd").read_bytes()
        assert int.from_bytes(content[LEAF_OFFSET + 24 : LEAF_OFFSET + 26]) == page_type, name
        for offset in (0, 200, 32 if page_type in (14, 16) else PAGE_SIZE - 8):
            results[name, offset] = check_damage(name, LEAF_OFFSET + offset, b"\0\1\2\3", checkpoint_lsn=0)
    assert results == dict.fromkeys(results, LEAF_PAGE_NUMBER)


def test_legacy_checksums_are_verified_in_each_batch(check_damage, monkeypatch):
    monkeypatch.setattr(page_files, "_READ_SIZE", 20 * PAGE_SIZE)
    assert check_damage("legacy", 30 * PAGE_SIZE + 200, b"damage") == 30


def test_empty_descriptor_page_is_damaged_unless_recovery_can_fill_it(check_damage):
    assert check_damage("small_pages", 0, b"") is None
    assert check_damage("small_pages", 1024 * 1024, bytes(1024)) == 1024
    assert check_damage("small_pages", 1024 * 1024, bytes(1024), checkpoint_lsn=1) is None


def find_old_page(cloned_directory, name):
    """Return the number of the oldest of pages 1 to 4, which have no neighbor, and their descriptor's LSN."""
    content = (cloned_directory / f"{name}.ibd").read_bytes()
    lsns = [int.from_bytes(content[start + 16 : start + 24]) for start in range(0, 5 * PAGE_SIZE, PAGE_SIZE)]
    number = lsns.index(min(lsns[1:]), 1)
    if not 0 < lsns[number] < lsns[0]:
        pytest.fail(f"the intact file is unsuitable: {lsns=}")
    return number, lsns[0]


@pytest.mark.parametrize("name", ["mysql.ibd", "undo_001"])
def test_empty_page_is_found_if_its_descriptor_ends_at_the_checkpoint(cloned_directory, check_damage, name):
    number, descriptor_lsn = find_old_page(cloned_directory, name)
    # The clone's real checkpoint can be older, so a later page of the intact file can be unwritten.
    assert check_damage(name, 0, b"", descriptor_lsn) != number
    assert check_damage(name, number * PAGE_SIZE, bytes(PAGE_SIZE), descriptor_lsn) == number


def read_pages(path):
    """Return the tablespace of `path`, its key, and its decoded pages."""
    content = path.read_bytes()
    tablespace = Tablespace.from_first_page(content)
    key = KeySource(path.with_name("keys.json"), None).find_key(tablespace, content[:PAGE_SIZE])
    pages = np.frombuffer(bytearray(content), np.uint8).reshape(-1, tablespace.page_size)
    decode_pages(tablespace, pages, key)
    return tablespace, key, pages


@pytest.mark.parametrize("checkpoint_lsn", [1, 2**63])
def test_no_zeroed_page_of_any_tablespace_is_accepted(cloned_directory, checkpoint_lsn):
    paths = sorted(cloned_directory.glob("*.ibd"))
    assert any(path.name.startswith("fts_") for path in paths)
    for path in paths:
        tablespace, _, pages = read_pages(path)
        numbers = set(np.flatnonzero(tablespace.find_allocated(pages[0])).tolist()) - {0}
        numbers -= set(range(64, 192) if path.name == "ibdata1.ibd" else ())
        pages[[number for number in numbers if number < len(pages)]] = 0
        (check := TablespaceCheck(tablespace)).add_pages(0, pages)
        damaged, deferred, is_complete = check.compute_verdict(checkpoint_lsn)
        assert numbers <= {*damaged, *deferred} or not is_complete, path.name
        assert is_complete == (pages[0, 25] == 8), path.name
        assert checkpoint_lsn > 1 or not damaged, path.name


@pytest.mark.parametrize("name", SERVER_FILE_NAMES)
def test_empty_page_of_a_server_tablespace_is_found(cloned_directory, tmp_path, name):
    number, descriptor_lsn = find_old_page(cloned_directory, name)
    path = shutil.copyfile(cloned_directory / f"{name}.ibd", tmp_path / name)
    overwrite_bytes(path, number * PAGE_SIZE, bytes(PAGE_SIZE))
    keyring_path = cloned_directory / "keys.json"
    assert number in compute_verdict(path, keyring_path, descriptor_lsn - 1).deferred_numbers
    assert number in compute_verdict(path, keyring_path, 2**63).damaged_numbers


def test_misplaced_missing_and_keyless_pages_are_not_accepted(cloned_directory, check_damage, tmp_path):
    content, keyring_path = (cloned_directory / "encrypted.ibd").read_bytes(), cloned_directory / "keys.json"
    next_page = content[LEAF_OFFSET + PAGE_SIZE :][:PAGE_SIZE]
    assert check_damage("encrypted", LEAF_OFFSET, next_page) == LEAF_PAGE_NUMBER
    assert check_damage("encrypted", LEAF_OFFSET + 34, b"\xff") == LEAF_PAGE_NUMBER
    assert check_damage("encrypted", 24, b"\xff") == 0
    (path := tmp_path / "damaged.ibd").write_bytes(content[:LEAF_OFFSET])
    assert find_damaged_page(path, keyring_path, 2**63) == LEAF_PAGE_NUMBER
    path.write_bytes(bytes(PAGE_SIZE) + content[PAGE_SIZE:])
    assert compute_verdict(path, keyring_path, 2**63) == ([], [], False)
    assert compute_verdict(cloned_directory / "encrypted.ibd", tmp_path / "absent", 2**63) == ([], [], False)


@pytest.mark.parametrize("seed", range(5))
def test_verdict_is_independent_of_the_order_and_the_division_of_blocks(cloned_directory, seed):
    generator, (tablespace, _, pages) = random.Random(seed), read_pages(cloned_directory / "small_pages.ibd")
    allocated_numbers = np.flatnonzero(tablespace.find_allocated(pages[1024])) + 1024
    zeroed, changed, torn, torn_later = generator.sample(allocated_numbers[2:].tolist(), 4)
    blocks = [(number, pages[number : number + 1].copy(), 1) for number in (0, torn, torn_later)]
    pages[zeroed] = 0
    for page in (pages[0], pages[changed], pages[torn], blocks[-1][1][0]):
        page[500] ^= 1
    ends = [0, *sorted(generator.sample(range(1, len(pages)), 20)), len(pages)]
    blocks += [(start, pages[start:end], 0) for start, end in itertools.pairwise(ends)]
    generator.shuffle(blocks)
    total, *checks = (TablespaceCheck(tablespace) for _ in range(4))
    for number, block, stage in blocks:
        generator.choice(checks).add_pages(number * tablespace.page_size, block, stage)
    for check in checks:
        total.merge_check(pickle.loads(pickle.dumps(check)))
    assert total.compute_verdict(2**63) == (sorted([zeroed, changed, torn_later]), [], True)
    assert total.compute_verdict(1) == (sorted([changed, torn_later]), [zeroed], True)


def test_page_that_an_index_build_has_not_written_yet_is_no_damage(cloned_directory, tmp_path):
    """The redo log has no record that initializes such a page."""
    (tmp_path / "app").mkdir()
    path = shutil.copyfile(cloned_directory / "indexed.ibd", tmp_path / "app/indexed.ibd")
    redo_directory = shutil.copytree(cloned_directory / REDO_DIRECTORY_NAME, tmp_path / REDO_DIRECTORY_NAME)
    content = path.read_bytes()
    last_offset = max(
        start for start in range(0, len(content), PAGE_SIZE) if any(content[start : start + 38])
    )
    overwrite_bytes(path, last_offset, bytes(PAGE_SIZE))
    shutil.copyfile(cloned_directory / "ibdata1.ibd", tmp_path / "ibdata1.#clone")
    arguments = (CloneLayout(*[str(tmp_path)] * 3, str(cloned_directory / "keys.json")), None)
    overwrite_bytes(redo_directory / "#ib_redo0", 520, (2**63).to_bytes(8))
    assert "app/indexed.ibd" in find_clone_damage(*arguments)
    # The root is still empty, and the build has kept the page in memory past the checkpoint.
    tablespace, _, pages = read_pages(cloned_directory / "indexed.ibd")
    pages[last_offset // PAGE_SIZE], pages[4, 54:56] = 0, 0
    pages[4, :4] = list(bytes.fromhex("deadbeef"))
    (check := TablespaceCheck(tablespace)).add_pages(0, pages)
    assert check.compute_verdict(2**63) == ([], [last_offset // PAGE_SIZE], True)
    # The checkpoint precedes the build.
    overwrite_bytes(redo_directory / "#ib_redo0", 520, (1).to_bytes(8))
    assert find_clone_damage(*arguments) is None


@pytest.mark.parametrize("block_size", [512, 4096])
def test_compressed_and_encrypted_page_of_version_1_is_verified(cloned_directory, check_damage, block_size):
    """MySQL 8.0.19 encrypts up to the end of the file system's block."""
    content = (cloned_directory / "lz4_encrypted.ibd").read_bytes()
    _, key, _ = read_pages(cloned_directory / "lz4_encrypted.ibd")
    cipher = Cipher(algorithms.AES(key.secret), modes.CBC(key.vector))
    page = content[LEAF_OFFSET : LEAF_OFFSET + PAGE_SIZE]
    end = 38 + int.from_bytes(page[32:34])
    page_format._decrypt_data(block := np.array([list(page)], np.uint8), key, end)
    data = block[0, 38:end].tobytes() + bytes(-end % block_size)
    data = cipher.encryptor().update(data) + data[len(data) // 16 * 16 :]
    page = page[:26] + b"\1" + page[27:38] + data[:-32] + cipher.encryptor().update(data[-32:])
    assert check_damage("lz4_encrypted", LEAF_OFFSET, page) is None
    assert check_damage("lz4_encrypted", LEAF_OFFSET, page[:200] + b"damage" + page[206:]) == LEAF_PAGE_NUMBER
