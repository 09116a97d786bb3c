"""The export of transactions that only relay logs have. Binary logs of the same format stand for those."""

import pytest

from ackctl.engines.mysql.log.export import export_transactions, find_mysqlbinlog
from ackctl.protocol.gtid import GtidSet

pytestmark = pytest.mark.mysql

ROW_SIZE = 20_000


async def test_export_continues_after_a_truncated_relay_log(mysql_cluster, mysqld_path, tmp_path):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    await primary.execute_as_root("CREATE TABLE app.notes (id INT PRIMARY KEY, body TEXT); FLUSH BINARY LOGS")
    contents, gtid_sets = [], []
    for index, body in enumerate(("x" * ROW_SIZE, "second")):
        file_name = (await primary.execute_as_root("SHOW BINARY LOG STATUS")).split()[0]
        previous_set = (await primary.engine.read_status()).applied_set
        await primary.execute_as_root(f"INSERT INTO app.notes VALUES ({index}, '{body}')")
        gtid_sets.append((await primary.engine.read_status()).applied_set - previous_set)
        await primary.execute_as_root("FLUSH BINARY LOGS")
        contents.append((primary.context.data_directory / file_name).read_bytes())
    (first, second), requested_set = contents, gtid_sets[0] | gtid_sets[1]

    def export_relay_logs(name, *files):
        (directory := tmp_path / name).mkdir()
        for number, content in enumerate(files, 1):
            (directory / f"relay.{number:06}").write_bytes(content)
        paths = (directory / item for item in ("binlog", "relay", "absent/keyring"))
        missing_set = export_transactions(
            find_mysqlbinlog(mysqld_path), *paths, requested_set, directory / "sql"
        )
        text = (directory / "sql").read_text(errors="replace")
        return missing_set, text.count("### INSERT"), "x" * ROW_SIZE in text.partition("'second'")[0]

    expected = (GtidSet.parse(""), 2, True)
    assert export_relay_logs("intact", first, second) == expected
    assert export_relay_logs("truncated_rotation", first[:-1], second) == expected
    # After a crash, a replica receives the interrupted transaction again.
    assert export_relay_logs("truncated_row", first[: -ROW_SIZE // 2], first, second) == expected
    assert export_relay_logs("short_successor", first, first[: -ROW_SIZE // 2], second) == expected
