"""One cluster's objects, encrypted on write and authenticated on read."""

import asyncio
from collections.abc import Sequence

from ackctl.backup.envelope import get_object_key, open_object, seal_object
from ackctl.backup.keys import BackupKeys
from ackctl.backup.object_store import ObjectStore


async def list_cluster_ids(store: ObjectStore, cluster_name: str) -> list[str]:
    """A name has several IDs if it was reused after a cluster's deletion."""
    return await store.list_directories(cluster_name)


class Repository:
    """Names are those of layout.py."""

    def __init__(self, store: ObjectStore, keys: BackupKeys, cluster_name: str, cluster_id: str) -> None:
        self.store, self.keys, self.cluster_name, self.cluster_id = store, keys, cluster_name, cluster_id
        self._prefix = f"{cluster_name}/{cluster_id}/"
        self.url = f"{store.url}/{cluster_name}/{cluster_id}"

    async def write(self, name: str, data: bytes | memoryview, *, is_exclusive: bool = False) -> None:
        sealed = await asyncio.to_thread(seal_object, self.keys, self.cluster_id, name, data)
        await self.store.put(self._prefix + name, sealed, is_exclusive=is_exclusive)

    async def read(self, name: str) -> bytes:
        sealed = await self.store.get(self._prefix + name)
        return await asyncio.to_thread(open_object, self.keys, self.cluster_id, name, sealed)

    async def select_object_key(self, name: str) -> "Repository":
        """Return a repository for the same objects, with only the key that encrypts the object `name`."""
        key = get_object_key(self.keys, name, await self.store.get(self._prefix + name))
        return Repository(self.store, BackupKeys([key]), self.cluster_name, self.cluster_id)

    async def list_names(self, directory: str) -> list[str]:
        """Return the sorted names of all objects below `directory`, relative to it."""
        return await self.store.list_names(self._prefix + directory)

    async def list_directories(self, directory: str) -> list[str]:
        return await self.store.list_directories(self._prefix + directory)

    async def delete(self, names: Sequence[str]) -> None:
        await self.store.delete([self._prefix + name for name in names])
