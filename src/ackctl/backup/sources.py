"""Finds a cluster's objects from a URL alone, as after the loss of the store."""

import asyncio

from ackctl.backup.access import BackupAccess
from ackctl.backup.errors import BackupError
from ackctl.backup.layout import BACKUPS_DIRECTORY
from ackctl.backup.repository import Repository

MAX_LISTED_URL_COUNT = 10


async def find_repository(access: BackupAccess, url: str) -> Repository:
    """`url` is a backup.url followed by /NAME/ID, or by as much of that as identifies one cluster."""
    url = url.rstrip("/")
    for _ in range(3):
        store = await asyncio.to_thread(access.open_store, url)
        names = await store.list_directories("")
        if BACKUPS_DIRECTORY in names and _is_cluster_id(url.rpartition("/")[2]):
            return await asyncio.to_thread(access.open_repository, *url.rsplit("/", 2))
        if len(names) > 1:
            urls = ", ".join(f"{url}/{name}" for name in names[:MAX_LISTED_URL_COUNT])
            raise BackupError(f"{url} has {len(names)} directories; name one cluster, such as {urls}")
        if not names:
            break
        url = f"{url}/{names[0]}"
    raise BackupError(f"{url} has no backup; expected backup.url, followed by /CLUSTER_NAME")


def _is_cluster_id(text: str) -> bool:
    return len(text) == 16 and set(text) <= set("0123456789abcdef")
