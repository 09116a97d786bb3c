"""What a clone leaves out, as its donor and its recipient find it."""

from ackctl.engines.mysql.checks import periodic
from tests.support.engine_cluster import UNLIMITED_RATE, wait_until

IS_CHECKPOINTED_QUERY = (
    "SELECT COUNT(DISTINCT variable_value) = 1 FROM performance_schema.global_status "
    "WHERE variable_name IN ('Innodb_redo_log_checkpoint_lsn', 'Innodb_redo_log_current_lsn')"
)


async def clone_instance(cluster, donor):
    recipient = await cluster.start_recipient()
    await recipient.engine.start_clone(donor.address, UNLIMITED_RATE)
    await recipient.finish_clone()
    return recipient


async def test_tablespace_with_an_absolute_path_is_found_on_the_donor_and_on_a_recipient(
    mysql_cluster, monkeypatch
):
    # The interval grows with a scan's duration, up to 60 s on a busy machine.
    monkeypatch.setattr(periodic, "MAX_SCAN_INTERVAL", 1.0)
    (donor,) = await mysql_cluster.start_members(0, ack_count=None)
    await donor.execute_as_root(
        "CREATE TABLESPACE archive ADD DATAFILE %s; "
        "CREATE TABLE app.rates (id INT PRIMARY KEY) TABLESPACE archive; INSERT INTO app.rates VALUES (1); "
        "SET GLOBAL innodb_max_dirty_pages_pct_lwm = 0, innodb_max_dirty_pages_pct = 0",
        str(donor.context.data_directory / "archive.ibd"),
    )
    status = await donor.wait_for_status(lambda status: status.omitted_data_error)
    assert "tablespace archive" in status.omitted_data_error
    # With redo for the missing file, the recipient does not start at all.
    await wait_until(lambda: donor.execute_as_root(IS_CHECKPOINTED_QUERY))
    recipient = await clone_instance(mysql_cluster, donor)
    assert "tablespace archive" in await recipient.engine.find_clone_defect()

    await recipient.engine.stop()
    await donor.execute_as_root(
        "ALTER TABLE app.rates TABLESPACE innodb_file_per_table; DROP TABLESPACE archive"
    )
    await donor.wait_for_status(lambda status: status.omitted_data_error is None)
    recipient = await clone_instance(mysql_cluster, donor)
    assert await recipient.engine.find_clone_defect() is None
    assert await recipient.execute_as_root("TABLE app.rates") == 1
