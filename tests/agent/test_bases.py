"""The pages that a recipient keeps for its relay."""

import os
import shutil

import pytest

from ackctl.agent.instance.bases import BasisStore
from ackctl.agent.instance.fingerprint import create_fingerprint, find_fingerprint_mismatch
from ackctl.agent.resources.deletion import DeletionPacer
from ackctl.engines.mysql.formats.clone_files import list_page_files
from ackctl.protocol.gtid import EMPTY_GTID_SET

MIB = 1024**2
TABLE = "app/payments.ibd"


@pytest.fixture
def store(tmp_path):
    return BasisStore(tmp_path / "bases", DeletionPacer(tmp_path / "trash"))


def write_table(directory, content):
    (directory / TABLE).parent.mkdir(parents=True, exist_ok=True)
    (directory / TABLE).write_bytes(content)
    return {TABLE: directory / TABLE}


async def test_attempts_keep_their_pages_and_together_occupy_one_copy(store, tmp_path):
    content = os.urandom(8 * MIB)
    for attempt, size in ((9, 6 * MIB), (10, 2 * MIB)):
        await store.keep_received_pages(attempt, write_table(tmp_path / "data", content[:size]))
        shutil.rmtree(tmp_path / "data")

    newer, older = (directory / TABLE for directory in store.list_directories(11))
    assert newer.read_bytes() == content[: 2 * MIB]
    assert older.read_bytes() == bytes(2 * MIB) + content[2 * MIB : 6 * MIB]
    assert (newer.stat().st_blocks + older.stat().st_blocks) * 512 < 7 * MIB


async def test_copy_of_another_instance_is_freed_only_after_its_deletion(store, tmp_path):
    content, retained = os.urandom(4 * MIB), tmp_path / "retained"
    retained_paths = write_table(retained, content)
    fingerprint = create_fingerprint(retained, EMPTY_GTID_SET)
    store.refer_to_directory("db-2", retained)
    (basis,) = store.list_directories(1)
    await store.keep_received_pages(1, write_table(tmp_path / "data", content[:MIB]))
    assert (basis / TABLE).read_bytes() == content
    assert find_fingerprint_mismatch(retained, fingerprint) is None

    await store.take_over_files("db-2", retained_paths)
    await store.keep_received_pages(1, write_table(tmp_path / "data", content[: 2 * MIB]))
    assert retained_paths[TABLE].read_bytes() == content
    shutil.rmtree(retained)
    await store.keep_received_pages(1, write_table(tmp_path / "data", content[: 3 * MIB]))
    assert (basis / TABLE).read_bytes() == bytes(3 * MIB) + content[3 * MIB :]


async def test_deletion_of_the_bases_leaves_no_link_to_the_new_copy_or_to_a_retained_one(store, tmp_path):
    paths, retained_paths = write_table(tmp_path / "data", b"new"), write_table(tmp_path / "retained", b"old")
    store.refer_to_directory("db-2", tmp_path / "retained")
    await store.keep_received_pages(1, paths)
    await store.delete_bases()

    assert (paths[TABLE].stat().st_nlink, paths[TABLE].read_bytes()) == (1, b"new")
    shutil.rmtree(tmp_path / "trash")
    assert retained_paths[TABLE].read_bytes() == b"old"
    assert not store.list_directories(2)


def test_mysql_recipient_lists_the_received_files_under_the_donors_names(tmp_path):
    write_table(tmp_path, b"")
    for name in ("mysql.ibd", "mysql.ibd.#clone", "undo_001", "binlog.000001", "shared.ibd"):
        (tmp_path / name).touch()

    assert list_page_files(tmp_path, is_receiving=True) == {
        TABLE: tmp_path / TABLE,
        "mysql.ibd": tmp_path / "mysql.ibd.#clone",
        "shared.ibd": tmp_path / "shared.ibd",
    }
