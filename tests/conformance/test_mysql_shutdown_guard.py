"""The guard that keeps mysqld from beginning a shutdown by itself."""

import asyncio
import signal
from dataclasses import replace

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.interface import EngineError, ProcessState
from ackctl.lab.local.processes import is_process_alive
from tests.support.engine_cluster import get_result, wait_until

TIMED_QUERY = "SELECT /*+ MAX_EXECUTION_TIME(10) */ SLEEP(1000)"


async def test_no_statement_or_signal_releases_a_waiting_commit(mysql_cluster):
    (primary,) = await mysql_cluster.start_members(0, ack_count=1)
    engine, write = primary.engine, await primary.start_waiting_write("key")
    (guard,) = engine.find_process().children()
    for signal_number in (signal.SIGSTOP, signal.SIGCONT, signal.SIGHUP):
        primary.send_signal(signal_number)
    for _ in range(3):
        assert await get_result(primary.execute_as_root(TIMED_QUERY)) == 1
    assert not engine.has_stop_request()

    await primary.execute_as_root("SHUTDOWN")
    await wait_until(lambda: asyncio.to_thread(engine.has_stop_request))
    for signal_number in (signal.SIGTERM, signal.SIGQUIT, signal.SIGUSR2):
        primary.send_signal(signal_number)
        guard.send_signal(signal_number)
    assert await primary.is_waiting_for_acks(write)
    assert is_process_alive(guard) and engine.get_process_state() is ProcessState.RUNNING

    guard.kill()
    await get_result(engine.wait_for_exit())
    assert not await get_result(write)
    assert engine.get_process_state() is ProcessState.EXITED


async def test_failed_start_exits_with_its_guard(mysql_cluster):
    (instance,) = await mysql_cluster.start_copies(1)
    (guard,) = instance.engine.find_process().children()
    await instance.engine.stop()
    await wait_until(lambda: asyncio.to_thread(is_process_alive, guard), lambda is_alive: not is_alive)
    # mysqld reads this option after it has started its signal thread.
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"default_time_zone": "No/Such_Zone"})
    instance.engine = instance.engine_class(replace(instance.context, settings=settings))
    with pytest.raises(EngineError, match="is not running"):
        await instance.start_process()
