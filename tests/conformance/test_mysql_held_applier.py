"""The driver changes the source of a held replica without applying a transaction."""

import pytest

from ackctl.engines.mysql.connection.sessions import Session
from tests.support.engine_cluster import wait_until


async def test_applier_of_an_interrupted_change_of_the_source_applies_nothing(mysql_cluster, monkeypatch):
    primary, replica = await mysql_cluster.start_members(1, ack_count=1)
    await replica.attach_to(primary)
    await replica.set_applier_stalled(is_stalled=True)
    assert await primary.write_row("key")
    execute = Session.execute

    async def close_at_change(session, statement, *parameters):
        if statement.startswith("CHANGE REPLICATION SOURCE"):
            session.close()
            raise ConnectionResetError
        return await execute(session, statement, *parameters)

    with monkeypatch.context() as patch, pytest.raises(ConnectionResetError):
        patch.setattr(Session, "execute", close_at_change)
        await replica.engine.set_receiver("127.0.0.1:1", acking=True)
    await replica.engine.connect()
    await replica.wait_for_status(lambda status: not status.is_applier_running)
    assert await replica.read_row("key") is None
    await replica.set_applier_stalled(is_stalled=False)
    await wait_until(lambda: replica.read_row("key"))
