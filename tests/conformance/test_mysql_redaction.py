"""No text that the driver reports holds a value of a row."""

import pytest

from ackctl.config.mysql_options import SMALL_FOOTPRINT_OPTIONS
from ackctl.config.spec import MysqlSettings
from ackctl.engines.mysql.configuration.files import ERROR_LOG_NAME
from ackctl.engines.mysql.connection.redaction import format_statement, redact_applier_error

CARD_NUMBER = "4000123412341234"


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        (f"UPDATE t1 SET c2 = {CARD_NUMBER}, c3 = -1.5e3", "UPDATE t1 SET c2 = ?, c3 = -?"),
        (f"DO 0x{CARD_NUMBER}ff, x'{CARD_NUMBER}', .{CARD_NUMBER}", "DO ?, x?, .?"),
        ("/* don't */ DO 'Alice' -- Bob's\n, \"Carol\" # Dave", "DO ? , ?"),
        ("INSERT INTO `it's 2` VALUES ('O\\'Neil', 'O''Neil', 'Ali", "INSERT INTO `it's 2` VALUES (?"),
        ("INSERT INTO `it's 2` VALUES ('C:\\\\', 'O''Neil', 'Ali", "INSERT INTO `it's 2` VALUES (?, ??, ?"),
        ("DO '/*', 'Alice', '`', 'Bob' /* Carol", "DO ?, ?, ?, ?"),
    ],
)
def test_statement_keeps_only_its_keywords_and_identifiers(statement, expected):
    assert format_statement(statement) == expected


def test_error_without_a_row_is_unchanged():
    message = "Error executing row event: 'Table 'app.items' doesn't exist'"
    assert redact_applier_error(message) == message


@pytest.mark.mysql
@pytest.mark.parametrize(
    ("statement", "expected_code"),
    [
        (f"INSERT INTO app.items VALUES ('it''s\\n{CARD_NUMBER}', '')", "1062"),
        (f"CREATE TABLE app.cards (number BIGINT DEFAULT {CARD_NUMBER})", "1050"),
    ],
)
@pytest.mark.parametrize("worker_count", ["0", "4"])
async def test_applier_error_keeps_its_code_but_no_value(
    mysql_cluster, statement, expected_code, worker_count
):
    (primary,) = await mysql_cluster.start_members(0, ack_count=None)
    # MySQL 9 raises 0 to 1.
    settings = MysqlSettings(SMALL_FOOTPRINT_OPTIONS | {"replica_parallel_workers": worker_count})
    (replica,) = await mysql_cluster.start_copies(1, settings=settings)
    await replica.execute_as_root(
        f"SET sql_log_bin = OFF; SET GLOBAL super_read_only = OFF; {statement}; "
        "SET GLOBAL super_read_only = ON"
    )
    await replica.attach_to(primary, acking=False)
    await primary.execute_as_root(statement)
    status = await replica.wait_for_status(
        lambda status: status.replication_error and not status.is_applier_running
    )
    assert CARD_NUMBER not in repr(status) and expected_code in status.replication_error
    await replica.engine.stop()
    assert CARD_NUMBER in (replica.context.runtime_directory / ERROR_LOG_NAME).read_text()
    error = replica.engine.read_last_error()
    assert expected_code in error and CARD_NUMBER not in error


def test_string_that_may_end_with_a_backslash_hides_the_rest():
    """Under NO_BACKSLASH_ESCAPES the second string would be read as keywords."""
    assert format_statement("DO CONCAT('C:\\', 'jane@example.com')") == "DO CONCAT(?"


@pytest.mark.parametrize(
    ("message", "expected"),
    [
        (
            f"Could not execute Write_rows event on table app.cards; No partition for value {CARD_NUMBER}"
            ", Error_code: 1526; handler error HA_ERR_NO_PARTITION_FOUND",
            "Could not execute Write_rows event on table app.cards; ?, Error_code: 1526",
        ),
        (
            f"Error in Write_rows event: row application failed. No partition for {CARD_NUMBER}",
            "Error in Write_rows event: row application failed. ?",
        ),
        ("1064 the right syntax to use near 'BY 'secret'' at line 1", "1064 the right syntax to use near ?"),
    ],
)
def test_embedded_error_is_omitted_with_or_without_quotes(message, expected):
    assert redact_applier_error(message) == expected
