"""Backup and restore of the store, independent of its kind."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state import schema
from ackctl.controller.state.event_log import create_event_batch
from ackctl.protocol.configuration import Version
from ackctl.store import Store, open_store
from ackctl.store.interface import Delete, Put, StoreError, write_batches
from ackctl.transport.files import create_private_file
from ackctl.transport.settings import SettingsError, load_settings

BACKED_UP_PREFIXES = (
    schema.CLUSTER_PREFIX,
    schema.HOST_PREFIX,
    schema.LIMITS_KEY,
    schema.REQUEST_PREFIX,
    schema.EVENT_PREFIX,
)
MAX_RESTORED_EVENT_BATCHES = 2000
"""Each batch needs a transaction of its own, because its revision is its position in the log."""
LEASE_EXPIRY_MARGIN = 3.0
LEASE_POLL_INTERVAL = 0.1
PUTS_PER_TRANSACTION = 32
"""Keeps a transaction of large records below etcd's request size limit."""


class Backup(schema.StoredValue, frozen=True, kw_only=True):
    created_at: float
    values: dict[str, msgspec.Raw]
    """In the order of their revisions."""


def back_up_store(config_path: Path, output_path: Path) -> int:
    """Write one consistent snapshot to a new file with mode 0600. Return the number of clusters."""
    return asyncio.run(_back_up_store(config_path, output_path))


def restore_store(config_path: Path, backup_path: Path, *, overwrites: bool = False) -> int:
    """Load a backup while no controller runs. Return the number of clusters, all of which need adoption."""
    try:
        backup = msgspec.json.decode(backup_path.read_bytes(), type=Backup)
        puts = [_create_restored_put(key, bytes(value)) for key, value in backup.values.items()]
    except (OSError, msgspec.DecodeError) as error:
        raise SettingsError(f"{backup_path} is not a readable backup: {error}") from error
    asyncio.run(_replace_contents(config_path, puts, backup.created_at, overwrites))
    return _count_clusters(backup)


@contextlib.asynccontextmanager
async def _open_configured_store(settings: ControllerSettings) -> AsyncIterator[Store]:
    store = await open_store(settings.store)
    try:
        yield store
    finally:
        await store.close()


def _count_clusters(backup: Backup) -> int:
    return sum(key.startswith(schema.CLUSTER_PREFIX) for key in backup.values)


async def _back_up_store(config_path: Path, output_path: Path) -> int:
    settings = load_settings(config_path, ControllerSettings)
    async with _open_configured_store(settings) as store:
        snapshot = await store.read_prefix("")
    entries = sorted(snapshot.entries, key=lambda entry: entry.revision)
    values = {
        entry.key: msgspec.Raw(entry.value) for entry in entries if entry.key.startswith(BACKED_UP_PREFIXES)
    }
    backup = Backup(created_at=time.time(), values=values)
    try:
        create_private_file(output_path, msgspec.json.encode(backup))
    except OSError as error:
        raise SettingsError(f"cannot create the backup {output_path}: {error.strerror}") from error
    return _count_clusters(backup)


def _create_restored_put(key: str, value: bytes) -> Put:
    if not key.startswith(schema.CLUSTER_PREFIX):
        return Put(key, value)
    record = msgspec.json.decode(value, type=schema.StoredCluster).record
    record = replace(
        record, needs_adoption=True, is_restored=True, version=Version(record.version.epoch + 1, 0)
    )
    return schema.create_put(key, schema.StoredCluster(record=record))


async def _replace_contents(config_path: Path, puts: list[Put], created_at: float, overwrites: bool) -> None:
    settings = load_settings(config_path, ControllerSettings)
    async with _open_configured_store(settings) as store:
        await _wait_for_lease_expiry(store, settings.lease_ttl + LEASE_EXPIRY_MARGIN)
        keys = [entry.key for entry in (await store.read_prefix("")).entries]
        if not overwrites and any(key.startswith(schema.CLUSTER_PREFIX) for key in keys):
            raise StoreError("the store holds clusters; restore into an empty store, or pass --overwrite")
        events = [put for put in puts if put.key.startswith(schema.EVENT_PREFIX)][
            -MAX_RESTORED_EVENT_BATCHES:
        ]
        created_text = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(created_at))
        message = f"the store was restored from a backup of {created_text}; apply the fleet file, then adopt"
        batch = create_event_batch(None, "restore", [schema.NewEvent("restore", message)])
        events.append(schema.create_put(batch.key, batch.value))
        await write_batches(store, [Delete(key) for key in keys])
        state = [put for put in puts if not put.key.startswith(schema.EVENT_PREFIX)]
        await write_batches(store, state, PUTS_PER_TRANSACTION)
        await write_batches(store, [*events, Put(schema.HEAD_KEY, b"")], 1)


async def _wait_for_lease_expiry(store: Store, timeout: float) -> None:
    deadline = time.monotonic() + timeout
    while leases := (await store.read_prefix(schema.CONTROLLER_PREFIX)).entries:
        if time.monotonic() > deadline:
            addresses = ", ".join(entry.key.removeprefix(schema.CONTROLLER_PREFIX) for entry in leases)
            raise StoreError(f"the controllers at {addresses} are running; stop them before a restore")
        await asyncio.sleep(LEASE_POLL_INTERVAL)
