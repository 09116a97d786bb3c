"""A delta while a migration renames, drops, rebuilds and extends the donor's files."""

import shutil

import pytest
from msgspec.structs import replace

from ackctl.relay.messages import RelayUpdate
from benchmarks.relay.relay_chain import clone_through_chain
from tests.support.batches import read_contents
from tests.support.engine_cluster import UNLIMITED_RATE, get_result, wait_until

pytestmark = pytest.mark.mysql

TABLE_OPTIONS = {
    "swapped": "",
    "shadow": "",
    "dropped": "",
    "rebuilt": "",
    "sparse": "COMPRESSION = 'zlib'",
    "zipped": "ROW_FORMAT = COMPRESSED KEY_BLOCK_SIZE = 8",
}
MIGRATION = """
    USE app; RENAME TABLE swapped TO old, shadow TO swapped, old TO shadow; DROP TABLE dropped;
    CREATE TABLE dropped (id INT PRIMARY KEY); INSERT INTO dropped VALUES (1);
    ALTER TABLE rebuilt COMPRESSION = 'lz4'; OPTIMIZE TABLE rebuilt;
    INSERT INTO sparse SELECT id + 900, value FROM swapped; DELETE FROM zipped WHERE id % 2
"""


async def test_delta_restores_files_that_change_during_the_clone(mysql_cluster, tmp_path):
    (donor,) = await mysql_cluster.start_members(0, ack_count=None)
    for name, options in TABLE_OPTIONS.items():
        await donor.execute_as_root(
            f"USE app; CREATE TABLE {name} (id SERIAL, value VARBINARY(2000)) {options}; "
            f"INSERT INTO {name} WITH RECURSIVE numbers (n) AS "
            "(SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 900) "
            "SELECT n, CONCAT(RANDOM_BYTES(500), REPEAT('x', 1000)) FROM numbers; "
            f"FLUSH TABLES {name} FOR EXPORT; UNLOCK TABLES"
        )
    (basis := tmp_path / "basis").mkdir()
    shutil.copytree(donor.context.data_directory / "app", basis / "app")
    recipient = await mysql_cluster.start_recipient()

    async with clone_through_chain(donor.engine, {recipient.engine: [basis]}, 64 * 1024) as chain:
        await recipient.wait_for_clone(lambda status: status.copied_bytes)
        await get_result(donor.execute_as_root(MIGRATION))
        assert not (await recipient.engine.read_clone_status()).is_complete
        limits = replace(chain.source.read_settings().limits, version=(0, 1), max_rate=UNLIMITED_RATE)
        await wait_until(lambda: chain.source.exchange_update(RelayUpdate(limits)))
        assert (await recipient.finish_clone()).is_complete

    assert await read_contents(recipient) == await read_contents(donor)
    assert (await recipient.engine.read_status()).applied_set == (
        await donor.engine.read_status()
    ).applied_set
