"""The size of an encrypted server's doublewrite batches."""

from dataclasses import replace

import pytest

from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.configuration import files
from tests.conformance.test_mysql_encryption import SETTINGS, start_encrypted_primary
from tests.support.engine_cluster import UNLIMITED_RATE

pytestmark = pytest.mark.mysql

PAGE_COUNT_QUERY = "SELECT @@innodb_doublewrite_pages"


async def test_only_encrypted_servers_that_began_with_small_batches_have_them(mysql_cluster):
    primary = await start_encrypted_primary(mysql_cluster)
    replica = await mysql_cluster.start_recipient(settings=SETTINGS)
    await replica.engine.start_clone(primary.address, UNLIMITED_RATE)
    await replica.finish_clone()
    for instance in (primary, replica):
        assert await instance.execute_as_root(PAGE_COUNT_QUERY) == 16
        assert files.find_changed_options(instance.context) == {}

    await replica.engine.stop()
    path = replica.context.runtime_directory / files.OPTION_FILE_NAME
    path.write_text(path.read_text().replace('loose_innodb_doublewrite_pages="16"\n', ""))
    await replica.start_process()
    assert await replica.execute_as_root(PAGE_COUNT_QUERY) == 128
    assert files.find_changed_options(replica.context) == {}

    await primary.engine.stop()
    settings = MysqlSettings(SETTINGS.options | {"innodb_doublewrite_pages": "64"}, encryption=True)
    primary.engine = type(primary.engine)(replace(primary.context, settings=settings))
    await primary.start_process()
    assert await primary.execute_as_root(PAGE_COUNT_QUERY) == 64

    # After a crash, a start with 16 pages would truncate the files that hold batches of 64.
    await primary.engine.stop()
    primary.engine = type(primary.engine)(primary.context)
    await primary.start_process()
    assert await primary.execute_as_root(PAGE_COUNT_QUERY) == 128
