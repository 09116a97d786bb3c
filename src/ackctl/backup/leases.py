"""A lease keeps a backup, and the log that follows it, from retention while any fleet reads them."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import msgspec

from ackctl.backup.errors import BackupError, InvalidObjectError, ObjectNotFoundError, StorageError
from ackctl.backup.layout import get_lease_name, get_manifest_name
from ackctl.backup.manifest import read_value
from ackctl.backup.repository import Repository

LEASE_DURATION = 86400.0
"""All readers of a backup share its lease, so none ends it early. It also covers a wait for a host."""
RENEWAL_INTERVAL = 600.0
WRITE_TIMEOUT = 10.0


class Lease(msgspec.Struct, frozen=True):
    expires_at: float


async def write_lease(repository: Repository, backup_id: str) -> None:
    """Encrypt it with the manifest's key, because the backup's fleet can lack the reader's active key."""
    name, data = get_lease_name(backup_id), msgspec.msgpack.encode(Lease(time.time() + LEASE_DURATION))
    try:
        async with asyncio.timeout(WRITE_TIMEOUT):
            repository = await repository.select_object_key(get_manifest_name(backup_id))
            await repository.write(name, data)
    except TimeoutError as error:
        raise StorageError(f"cannot write {repository.url}/{name} within {WRITE_TIMEOUT:g} s") from error


async def renew_lease_forever(open_repository: Callable[[], Repository], backup_id: str) -> None:
    """Errors are ignored, because a full or read-only storage can still be read."""
    while True:
        with contextlib.suppress(BackupError):
            await write_lease(await asyncio.to_thread(open_repository), backup_id)
        await asyncio.sleep(RENEWAL_INTERVAL)


async def is_leased(repository: Repository, backup_id: str) -> bool:
    """An invalid lease is ignored, because it would stop retention forever."""
    try:
        return time.time() < (await read_value(repository, get_lease_name(backup_id), Lease)).expires_at
    except (ObjectNotFoundError, InvalidObjectError):
        return False
