"""Reads the manifests of a cluster's complete backups."""

import asyncio
from typing import TypeVar

import msgspec

from ackctl.backup.chunks import get_chunk_name
from ackctl.backup.errors import InvalidObjectError, ObjectNotFoundError
from ackctl.backup.layout import BACKUPS_DIRECTORY, get_backup_directory, get_manifest_name
from ackctl.backup.repository import Repository
from ackctl.protocol.backup import BackupManifest

ValueT = TypeVar("ValueT")


async def read_value(repository: Repository, name: str, value_type: type[ValueT]) -> ValueT:
    """Return the content of the object `name`, which is MessagePack."""
    try:
        return msgspec.msgpack.decode(await repository.read(name), type=value_type)
    except msgspec.DecodeError as error:
        raise InvalidObjectError(f"{name} is authentic, but this ackctl cannot decode it: {error}") from error


async def read_manifest(repository: Repository, backup_id: str) -> BackupManifest:
    return await read_value(repository, get_manifest_name(backup_id), BackupManifest)


async def list_manifests(repository: Repository) -> list[BackupManifest | InvalidObjectError]:
    """Return the oldest first, with an error for each unusable one. An unfinished backup has none."""

    async def find_manifest(backup_id: str) -> BackupManifest | InvalidObjectError | None:
        try:
            return await read_manifest(repository, backup_id)
        except ObjectNotFoundError:
            return None
        except InvalidObjectError as error:
            return error

    backup_ids = await repository.list_directories(BACKUPS_DIRECTORY)
    return [item for item in await asyncio.gather(*map(find_manifest, backup_ids)) if item is not None]


async def list_backup_objects(repository: Repository, backup_id: str) -> list[str]:
    directory = get_backup_directory(backup_id)
    return [f"{directory}/{name}" for name in await repository.list_names(directory)]


async def check_chunks(repository: Repository, manifest: BackupManifest) -> None:
    """Raise `ObjectNotFoundError` unless all chunks of the manifest's run exist."""
    names = set(await list_backup_objects(repository, manifest.backup_id))
    for number in range(manifest.chunk_count):
        if (name := get_chunk_name(manifest.backup_id, manifest.run_id, number)) not in names:
            raise ObjectNotFoundError(f"{repository.url}/{name} does not exist")


async def delete_unfinished_backups(repository: Repository, newer_backup_id: str) -> None:
    for backup_id in await repository.list_directories(BACKUPS_DIRECTORY):
        if backup_id < newer_backup_id:
            try:
                await repository.read(get_manifest_name(backup_id))
            except ObjectNotFoundError:
                await repository.delete(await list_backup_objects(repository, backup_id))
