# A stored generated column differs between copies

**Found by** an independent test of the core (a model). **It is open.**

**Symptoms.** With `DATE(paid_at)` on a `TIMESTAMP` and sessions in two time zones, 14 of 40 rows had another date after a switchover.

**Cause.** MySQL's applier computes the column again. The log has the session's time zone only if the transaction's first statement has used it.

**Attempts.** On 8.4.2 and 9.6.0, a replica stored hour 16 instead of 1 with each `binlog_row_image`, with `binlog_rows_query_log_events`, and with `binlog_row_metadata = FULL`.
A rebuild would not last, since every such write differs again. I know of no setting that refuses such a column, or `SET time_zone`.

**Test.** `test_stored_generated_column_of_a_timestamp_is_equal_on_all_copies` is expected to fail.
