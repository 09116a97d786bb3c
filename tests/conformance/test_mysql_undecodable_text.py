"""Neither a client's bytes nor an unreadable log fails a status read."""

from unittest import mock

import pytest

pytestmark = pytest.mark.mysql


async def test_maintenance_statement_that_is_not_utf8_is_a_no_op(mysql_cluster):
    (replica,) = await mysql_cluster.start_copies(1)
    async with replica.open_root_session() as session:
        await session.execute(
            "CREATE TEMPORARY TABLE app.données (id INT); SET character_set_client = latin1"
        )
        await session.execute("ANALYZE TABLE app.données".encode("latin1"))
    assert len((await replica.engine.read_status()).no_op_set) == 1


async def test_unreadable_transaction_is_not_proved_a_no_op(mysql_cluster):
    (replica,) = await mysql_cluster.start_copies(1)
    await replica.execute_as_root("FLUSH SLOW LOGS")
    with mock.patch("ackctl.engines.mysql.server.log_search.open_log", side_effect=OSError):
        assert not (await replica.engine.read_status()).no_op_set
