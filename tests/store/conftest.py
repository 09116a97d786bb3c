import contextlib

import pytest

from ackctl.store import open_store
from tests.support.store_mirror import Mirror


@pytest.fixture
async def exit_stack():
    async with contextlib.AsyncExitStack() as stack:
        yield stack


@pytest.fixture
def connect(exit_stack):
    async def connect_store(settings):
        store = await open_store(settings)
        exit_stack.push_async_callback(store.close)
        return store

    return connect_store


@pytest.fixture
def create_mirror(exit_stack):
    async def start_mirror(store, prefix, initial_values):
        mirror = Mirror(store.watch_prefix(prefix))
        exit_stack.push_async_callback(mirror.watch.aclose)
        await mirror.wait_for_values(initial_values)
        return mirror

    return start_mirror
