import pytest

from ackctl.store import StoreSettings, open_store


@pytest.fixture
async def store(tmp_path):
    store = await open_store(StoreSettings(path=str(tmp_path / "store.db")))
    yield store
    await store.close()
