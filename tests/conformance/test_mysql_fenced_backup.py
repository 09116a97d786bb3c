"""A backup needs CONNECTION_ADMIN to survive the fence of its replica."""

import contextlib

import pytest

from ackctl.engines.interface import EngineError


@pytest.mark.parametrize(("privilege", "is_kept"), [("PROCESS", False), ("CONNECTION_ADMIN", True)])
async def test_closed_gate_keeps_only_a_backup_with_connection_admin(mysql_cluster, privilege, is_kept):
    (server,) = await mysql_cluster.start_members(0, ack_count=None)
    await server.execute_as_root(f"GRANT BACKUP_ADMIN, {privilege} ON *.* TO app")
    await server.engine.set_read_only(is_read_only=True)
    async with server.open_app_session() as backup:
        await backup.execute("LOCK INSTANCE FOR BACKUP")
        await server.engine.set_gate(is_open=False)
        with contextlib.nullcontext() if is_kept else pytest.raises(EngineError):
            await backup.execute("UNLOCK INSTANCE")
