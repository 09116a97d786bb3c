"""The agent's sessions do not inherit autocommit = OFF."""

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from tests.support.batches import commit_in_batches, finish_catch_up, start_backlog


@pytest.mark.mysql
async def test_batches_end_on_a_server_without_autocommit(mysql_cluster):
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"autocommit": "OFF"})
    primary, replica = await mysql_cluster.start_copies(2, settings=settings)
    await primary.promote(ack_count=None)
    await start_backlog(primary, replica)
    await commit_in_batches(primary, replica, ["INSERT INTO items VALUES ('key', ''); COMMIT"])
    await finish_catch_up(primary, replica)
    assert await primary.engine.write_marker()
    assert await replica.execute_as_root("SELECT @@global.autocommit") == 0
