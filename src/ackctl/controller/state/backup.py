"""Backup and restore of the store, independent of its kind."""

import asyncio
import contextlib
import os
import time
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ackctl.controller.settings import ControllerSettings
from ackctl.controller.state import schema
from ackctl.controller.state.event_log import create_event_batch
from ackctl.controller.state.writer import create_cluster_put
from ackctl.protocol.migrations import FORMAT_VERSION
from ackctl.protocol.record import Recovering
from ackctl.protocol.recovery.inventory import get_import_hosts, needs_confirmation
from ackctl.protocol.safety.guard.recovery import Suspension
from ackctl.store import Store, open_store
from ackctl.store.interface import Delete, Put, StoreError, write_batches
from ackctl.transport.files import create_private_file
from ackctl.transport.settings import SettingsError, load_settings

BACKED_UP_TYPES: dict[str, type[schema.StoredValue]] = {
    schema.CLUSTER_PREFIX: schema.StoredCluster,
    schema.HOST_PREFIX: schema.StoredHost,
    schema.LIMITS_KEY: schema.StoredLimits,
    schema.ROLLOUT_PREFIX: schema.StoredRollout,
    schema.REQUEST_PREFIX: schema.StoredRequest,
    schema.EVENT_PREFIX: schema.StoredEvents,
}
OWN_PREFIXES = {
    *BACKED_UP_TYPES,
    schema.CLAIM_PREFIX,
    schema.CONTROLLER_PREFIX,
    schema.HEAD_KEY,
    schema.RESTORE_KEY,
}
MAX_RESTORED_EVENT_BATCHES = 2000
"""Each batch needs a transaction of its own, because its revision is its position in the log."""
LEASE_EXPIRY_MARGIN = 3.0
LEASE_POLL_INTERVAL = 0.1


class Backup(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: int = FORMAT_VERSION
    created_at: float
    values: dict[str, msgspec.Raw]
    """In the order of their revisions. Each has its own format version."""


def back_up_store(config_path: Path, output_path: Path) -> int:
    """Write one consistent snapshot to a new file with mode 0600. Return the number of clusters."""
    return asyncio.run(_back_up_store(config_path, output_path))


def restore_store(config_path: Path, backup_path: Path, *, overwrites: bool = False) -> int:
    """Load a backup while no controller runs. Return the number of clusters, each in need of a recovery."""
    try:
        backup = msgspec.json.decode(backup_path.read_bytes(), type=Backup)
        schema.check_format_version(backup.format_version)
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
    """Omit the tombstones of deleted clusters, as `status` and patterns do."""
    return sum(
        not schema.decode_value(bytes(value), schema.StoredCluster).record.is_tombstone
        for key, value in backup.values.items()
        if key.startswith(schema.CLUSTER_PREFIX)
    )


async def _back_up_store(config_path: Path, output_path: Path) -> int:
    settings = load_settings(config_path, ControllerSettings)
    if settings.store.path and not await asyncio.to_thread(os.path.exists, settings.store.path):
        raise StoreError(
            f"the store's path={settings.store.path} is missing or inaccessible; no backup was written"
        )
    async with _open_configured_store(settings) as store:
        snapshot = await store.read_prefix("")
    if any(entry.key == schema.RESTORE_KEY for entry in snapshot.entries):
        raise StoreError(schema.INCOMPLETE_RESTORE_MESSAGE)
    entries = sorted(snapshot.entries, key=lambda entry: entry.revision)
    values = {
        entry.key: msgspec.Raw(entry.value)
        for entry in entries
        if _get_key_prefix(entry.key) in BACKED_UP_TYPES
    }
    if not values:
        # A success would let the timer delete the backups from before a loss of the store.
        raise StoreError("the store is empty, so it is new or was lost; no backup was written")
    backup = Backup(created_at=time.time(), values=values)
    try:
        create_private_file(output_path, msgspec.json.encode(backup))
    except OSError as error:
        raise SettingsError(f"cannot create the backup {output_path}: {error.strerror}") from error
    return _count_clusters(backup)


def _create_restored_put(key: str, content: bytes) -> Put:
    if (value_type := BACKED_UP_TYPES.get(_get_key_prefix(key))) is None:
        raise msgspec.DecodeError(f"key={key} is unknown")
    value = schema.decode_value(content, value_type)
    if isinstance(value, schema.StoredRollout):
        value = replace(value, rollout=value.rollout.halt_after_restore())
    if isinstance(value, schema.StoredHost):
        # An operator may have withdrawn the drain after the backup. The cordon removes nothing.
        value = replace(value, is_draining=False, is_unconfirmed=True)
    if not isinstance(value, schema.StoredCluster):
        return schema.create_put(key, value)
    record = value.record
    if not record.is_tombstone:
        mode = Recovering(
            needs_fleet_file=True,
            needs_confirmation=needs_confirmation(record.mode),
            import_hosts=get_import_hosts(record.mode) or msgspec.UNSET,
        )
        record = replace(record, mode=mode)
    return create_cluster_put(
        value, schema.StoredCluster(record=record, resized_counts=value.resized_counts), Suspension()
    )


async def _replace_contents(config_path: Path, puts: list[Put], created_at: float, overwrites: bool) -> None:
    settings = load_settings(config_path, ControllerSettings)
    async with _open_configured_store(settings) as store:
        await _wait_for_lease_expiry(store, settings.lease_ttl + LEASE_EXPIRY_MARGIN)
        keys = await _read_keys(store)
        holds_clusters = any(key.startswith(schema.CLUSTER_PREFIX) for key in keys)
        if holds_clusters and not overwrites and schema.RESTORE_KEY not in keys:
            raise StoreError("the store holds clusters; restore into an empty store, or pass --overwrite")
        events = [put for put in puts if put.key.startswith(schema.EVENT_PREFIX)][
            -MAX_RESTORED_EVENT_BATCHES:
        ]
        created_text = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(created_at))
        message = f"the store was restored from a backup of {created_text}; apply the fleet file, then adopt"
        batch = create_event_batch(None, "restore", [schema.NewEvent("restore", message)])
        events.append(schema.create_put(batch.key, batch.value))
        state = [put for put in puts if not put.key.startswith(schema.EVENT_PREFIX)]

        # The marker has the size of the largest write, so that a store refuses that before any deletion.
        marker_size = max(len(put.key) + len(put.value) for put in (*state, *events))
        revision = await store.compare_and_swap({}, [Put(schema.RESTORE_KEY, bytes(marker_size))])
        assert revision is not None
        # A later restore rewrites the marker, which fails the remaining transactions of this one.
        marker = {schema.RESTORE_KEY: revision}
        deletions = [Delete(key) for key in await _read_keys(store) if key != schema.RESTORE_KEY]
        await write_batches(store, deletions, expected_revisions=marker)
        await write_batches(store, state, expected_revisions=marker)
        await write_batches(store, events, 1, marker)
        await write_batches(store, [Put(schema.HEAD_KEY, b""), Delete(schema.RESTORE_KEY)], 2, marker)


async def _read_keys(store: Store) -> list[str]:
    """Omit unknown keys, such as those of a fleet whose etcd namespace begins with this one."""
    return [
        entry.key
        for entry in (await store.read_prefix("")).entries
        if _get_key_prefix(entry.key) in OWN_PREFIXES
    ]


def _get_key_prefix(key: str) -> str:
    directory, separator, _ = key.partition("/")
    return directory + separator


async def _wait_for_lease_expiry(store: Store, timeout: float) -> None:
    deadline = time.monotonic() + timeout
    while leases := (await store.read_prefix(schema.CONTROLLER_PREFIX)).entries:
        if time.monotonic() > deadline:
            addresses = ", ".join(entry.key.removeprefix(schema.CONTROLLER_PREFIX) for entry in leases)
            raise StoreError(f"the controllers at {addresses} are running; stop them before a restore")
        await asyncio.sleep(LEASE_POLL_INTERVAL)
