"""Durable controller state: a transactional key-value store on SQLite or etcd."""

from ackctl.store.interface import Store
from ackctl.store.settings import StoreSettings

__all__ = ["Store", "StoreSettings", "open_store"]


async def open_store(settings: StoreSettings) -> Store:
    """Open the store that settings.kind selects. The caller closes it."""
    if settings.kind == "etcd":
        from ackctl.store.etcd.client import EtcdStore

        return EtcdStore(settings)
    from ackctl.store.sqlite.client import SqliteStore

    return await SqliteStore.open(settings)
