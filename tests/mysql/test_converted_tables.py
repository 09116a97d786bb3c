"""The tables that logged statements may have made dependent on the session."""

from ackctl.engines.mysql.checks.converted_tables import ConversionTracker
from ackctl.engines.mysql.checks.logged_statements import LoggedStatement
from ackctl.engines.mysql.formats.sql_tokens import split_tokens


def list_converted_tables(*statements):
    tracker = ConversionTracker({}, has_lowercase_names=False)
    for text in statements:
        tracker.add_statement(LoggedStatement(split_tokens(text), "app", True))
    return sorted(name for name, table in tracker.tables.items() if table.may_be_converted)


def test_expression_that_exceeds_the_recursion_limit_counts_as_dependent():
    creation = f"CREATE TABLE t (a INT, b INT AS ({'(' * 2000}a{')' * 2000}) STORED)"
    assert list_converted_tables(creation, "ALTER TABLE t MODIFY b INT") == ["app.t"]


def test_exchange_of_a_partition_passes_a_conversion_to_the_other_table():
    assert list_converted_tables(
        "ALTER TABLE t ADD b FLOAT AS (a / 3) STORED",
        "ALTER TABLE t MODIFY b FLOAT",
        "ALTER TABLE u EXCHANGE PARTITION p0 WITH TABLE app.t WITHOUT VALIDATION",
    ) == ["app.t", "app.u"]
