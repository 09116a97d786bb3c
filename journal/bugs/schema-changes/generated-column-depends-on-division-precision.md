# A stored generated column with a division differs between copies

**Found by** an independent test of the clients (a model). **It is open.**

**Symptoms.** After `SET div_precision_increment = 8`, a stored `DECIMAL(20, 10) AS (a / 3)` was 0.33333333 on the primary and 0.3333 on its replica, on 9.6.0.
On 8.4.2 that value gave equal copies, but 0 and 12 did not.

**Cause.** MySQL's applier computes the column again, as for [a time zone](generated-column-depends-on-time-zone.md), and no event has this variable.
The precision is that of the session which opened the cached table, so a later write with the default value differs too.

**Attempts.** On 9.6.0 the copies also differed with `binlog_row_image` set to `MINIMAL` and `NOBLOB`, with `binlog_format` set to `MIXED` and `STATEMENT`, with
`binlog_rows_query_log_events` and with `binlog_transaction_compression`. An application's account may set the variable.

Not built: `--maximum-div-precision-increment` would reduce the precision of such a session's queries without an error, and not stop a lower value, with which the copies differed too.
A rebuild would not last, since each such write differs again.

**Workaround.** Store the value in an ordinary column. A `DOUBLE` divisor, or a dividend that is cast to the column's scale, gave equal copies for this value.

**Test.** `test_mysql_division_precision.py` is expected to fail.

**Later.** Partly superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
