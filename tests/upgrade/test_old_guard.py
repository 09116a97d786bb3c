"""A server that runs under the guard of 0.5.0, which has no hooks."""

import asyncio
import sys
from unittest import mock

import pytest

from ackctl.engines.interface import ProcessState
from ackctl.engines.mysql.server import guard_command
from tests.support.engine_cluster import EngineCluster, wait_until
from tests.support.syscall_guard import read_final_notices


@pytest.mark.mysql
@pytest.mark.parametrize("old_release", [4], indirect=True)
async def test_server_is_supervised_until_a_restart_adds_the_hooks(old_release, mysqld_path, tmp_path):
    path = f"{old_release.environment['PYTHONPATH']}/ackctl/engines/mysql/server/signal_filter.py"
    async with EngineCluster(tmp_path, mysqld_path, tmp_path / "template") as cluster:
        prefix = [sys.executable, "-I", "-S", path, str(tmp_path / "test-1" / "run")]
        with mock.patch.object(guard_command, "wrap_command", lambda command: prefix + command):
            (server,) = await cluster.start_members(0, ack_count=None)
        status = await server.wait_for_status(
            lambda status: status.warnings and not status.lacks_shutdown_guard
        )
        assert status.lacks_syscall_guard and "run `ackctl restart`" in status.warnings[0].message
        assert await server.engine._process.guard_monitor._probe_guard() is None
        await server.execute_as_root("SHUTDOWN")
        await wait_until(lambda: asyncio.to_thread(server.engine.has_stop_request))
        await server.shut_down_process()
        assert server.engine.get_process_state() is ProcessState.SHUT_DOWN
        assert await read_final_notices(server.engine) == []
        assert await server.engine.measure_relay_log_end() is None
        await server.start_process()
        assert not (await server.engine.read_status()).lacks_syscall_guard
