"""The object store, the envelope and the key file."""

import asyncio

import psutil
import pytest
from msgspec.structs import replace

from ackctl.backup.envelope import HEADER, open_object, seal_object
from ackctl.backup.errors import (
    InvalidObjectError,
    KeyFileError,
    ObjectExistsError,
    ObjectNotFoundError,
    StorageError,
)
from ackctl.backup.keys import BackupKeys, activate_key, add_key, create_key_file, load_key_file
from ackctl.backup.object_store import ObjectStore
from ackctl.backup.repository import Repository, list_cluster_ids

KEYS = BackupKeys([bytes(32)])


@pytest.fixture(params=["file", "s3"])
def store(request, tmp_path):
    if request.param == "file":
        return ObjectStore((tmp_path / "new directory").as_uri())
    server = request.getfixturevalue("s3_server")
    return ObjectStore(server.create_url(), server.settings)


async def test_objects_are_written_listed_and_deleted(store):
    repository = Repository(store, KEYS, "payments", "id-1")
    assert await repository.list_names("log") == await repository.list_directories("log") == []
    await repository.write("log/1/a", b"card number", is_exclusive=True)
    with pytest.raises(ObjectExistsError):
        await repository.write("log/1/a", b"other", is_exclusive=True)
    await repository.write("log/2/b", b"old")
    await repository.write("log/2/b", bytes(6 * 2**20))
    await repository.write("logs/c", b"")
    assert await repository.read("log/1/a") == b"card number"
    assert await repository.read("log/2/b") == bytes(6 * 2**20)
    assert b"card number" not in await store.get("payments/id-1/log/1/a")
    assert await repository.list_names("log") == ["1/a", "2/b"]
    assert await repository.list_directories("log") == ["1", "2"]
    assert await list_cluster_ids(store, "payments") == ["id-1"]
    await repository.delete(["log/1/a", "log/1/absent"])
    assert await repository.list_names("log") == ["2/b"]
    with pytest.raises(ObjectNotFoundError, match="log/1/a does not exist"):
        await repository.read("log/1/a")


async def test_listings_and_deletions_exceed_one_page(store):
    directories = [f"{index:04}" for index in range(1010)]
    for start in range(0, len(directories), 10):
        await asyncio.gather(*(store.put(f"d/{name}/x", b"x") for name in directories[start : start + 10]))
    assert await store.list_names("d") == [f"{name}/x" for name in directories]
    assert await store.list_directories("d") == directories
    await store.delete([f"d/{name}/x" for name in directories[1:]])
    assert await store.list_names("d") == ["0000/x"]


async def test_wrong_credentials_are_reported_without_the_secret(s3_server):
    store = ObjectStore(s3_server.create_url(), replace(s3_server.settings, secret_access_key="wrong-secret"))
    with pytest.raises(StorageError, match=r"cannot write s3://.*403") as error:
        await store.put("name", b"x")
    assert "wrong-secret" not in str(error.value)


def test_the_s3_server_listens_only_on_loopback(s3_server):
    assert {c.laddr.ip for c in psutil.Process(s3_server.process.pid).net_connections()} == {"127.0.0.1"}


@pytest.mark.parametrize("url", ["/path", "file://host/path", "file:///", "s3://", "gs://b", "s3://bucket"])
def test_an_unusable_url_is_refused(url):
    with pytest.raises(StorageError, match=r"is invalid|needs S3 credentials"):
        ObjectStore(url)


def test_any_change_of_an_object_is_detected():
    sealed = seal_object(KEYS, "id-1", "name", b"rows")
    assert open_object(KEYS, "id-1", "name", sealed) == b"rows"
    truncated = [sealed[:size] for size in range(len(sealed))]
    flipped = [sealed[:i] + bytes([sealed[i] ^ 1]) + sealed[i + 1 :] for i in range(len(sealed))]
    for data in (*truncated, *flipped, sealed + b"\0"):
        with pytest.raises(InvalidObjectError):
            open_object(KEYS, "id-1", "name", data)
    for cluster_id, name in (("id-2", "name"), ("id-1", "other")):
        with pytest.raises(InvalidObjectError, match="another name or cluster"):
            open_object(KEYS, cluster_id, name, sealed)
    assert seal_object(KEYS, "id-1", "name", b"rows")[HEADER.size :] != sealed[HEADER.size :]


def test_a_rotation_distributes_a_key_before_it_encrypts(tmp_path):
    path = tmp_path / "backup.key"
    create_key_file(path)
    with pytest.raises(FileExistsError):
        create_key_file(path)
    original = load_key_file(path)
    add_key(path)
    distributed = load_key_file(path)
    activate_key(path)
    activated = load_key_file(path)
    old_object, new_object = (seal_object(keys, "id", "name", b"x") for keys in (distributed, activated))
    assert open_object(original, "id", "name", old_object) == b"x"
    assert open_object(activated, "id", "name", old_object) == b"x"
    assert open_object(distributed, "id", "name", new_object) == b"x"
    with pytest.raises(InvalidObjectError, match="not in the key file"):
        open_object(original, "id", "name", new_object)


def test_a_rotation_changes_the_target_of_a_link_that_has_a_byte_order_mark(tmp_path):
    (target := tmp_path / "saved.key").write_text(f"{bytes(32).hex()}\r\n", "utf-8-sig")
    (path := tmp_path / "backup.key").symlink_to(target)
    add_key(path)
    activate_key(path)
    keys = load_key_file(target)
    assert list(keys.keys_by_id)[1:] == [KEYS.active_id]


@pytest.mark.parametrize("content", [b"", b"abcd\n", b"password\n", b"\xff"])
def test_an_invalid_key_file_is_refused(tmp_path, content):
    (tmp_path / "key").write_bytes(content)
    with pytest.raises(KeyFileError, match="64 hexadecimal digits"):
        load_key_file(tmp_path / "key")


def test_a_repeated_activation_keeps_the_added_key_active(tmp_path):
    create_key_file(path := tmp_path / "backup.key")
    for _ in range(2):
        add_key(path)
        *_, added_id = load_key_file(path).keys_by_id
        activate_key(path)
        content = path.read_bytes()
        activate_key(path)
        assert (load_key_file(path).active_id, path.read_bytes()) == (added_id, content)
