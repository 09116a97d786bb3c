# A stored generated column differs between copies

**Found by** an independent test of the core (a model). **It is open.**

**Symptoms.** With `DATE(paid_at)` on a `TIMESTAMP` and sessions in two time zones, 14 of 40 rows had another date after a switchover.

**Cause.** MySQL's applier computes the column again. The log has the session's time zone only if the transaction's first statement has used it.
Otherwise a worker keeps the zone of an earlier transaction.

**Attempts.** On 8.4.2 and 9.6.0, a replica stored hour 16 instead of 1 with each `binlog_row_image`, with `binlog_rows_query_log_events`, and with `binlog_row_metadata = FULL`.
It also differed with `binlog_transaction_compression`, `replica_exec_mode = IDEMPOTENT`, `replica_type_conversions` and `replica_parallel_workers = 0`.
Only `binlog_format = MIXED` kept the value, because a statement event has the time zone. That format still logs rows for an unsafe statement.

A rebuild would not last, since every such write differs again. I know of no setting that refuses such a column, or `SET time_zone`.

A second attempt looked for a check on which to refuse a switchover, or to rebuild. Each server counted the rows, of 20, whose stored value is not the expression's in the default zone:

| Sessions | Primary | Replica (8.4.2, 9.6.0) | Copies |
|---|---|---|---|
| All in the default zone | 0 | 0 | Equal |
| All in one other zone, with autocommit | 20 | 20 | Equal |
| All in one other zone, with another statement first in each transaction | 20 | 0 | Differ |
| The table's writers in the default zone, and another table's in another zone | 0 | 15, 2 | Differ |

- A check on the primary refuses the equal copies of the second row and passes the fourth. A check on the replica refuses the second and passes the third.
- An exact comparison needs a full scan of both copies at one position. That read 2 to 4 million cached rows a second, so minutes for a billion. Its refusal would stop every
  replacement of the primary in the third row, whose sessions share one zone, since a new clone differs at the next write. It would correct neither reads on replicas nor a failover.
- A `BEFORE INSERT` trigger that uses the zone and then sets a `SAVEPOINT`, meant to log the zone, left the last two rows differing.
- `MODIFY` to an ordinary column keeps each copy's values, so the replicas must be replaced after it.

Not tried: comparing the row images in a replica's relay log with those in its own log. That too would only detect a difference.

**Mitigation.** The primary's status names each table with such a value in a stored column, an index or its partitioning. MySQL refuses a partitioning function that depends on
the time zone, but not a virtual column that does. Switchovers are not blocked: such a table is correct while all sessions use the server's time zone, and a block would stop every restart of its cluster.
The scan costs one session and at most 0.2% of its time, or one scan a minute. It misses a cast of a string that has an offset.

**Tests.** `test_mysql_diverging_statements.py`, in which `test_stored_generated_column_of_a_timestamp_is_equal_on_all_copies` is expected to fail.

**Later.** Partly superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).

**False suspects.** An independent test (a model) ran two consecutive `MODIFY` statements for unrelated columns of a table with a safe stored column, and then destroyed the primary. The failover was blocked:
the first statement counted as one that may make the table dependent, and the second as its conversion. The tracker now keeps the words of a table's expressions, and only a column among them counts.
That also closed a miss: a new expression of a virtual column that a stored one reads, followed by the stored column's conversion.
