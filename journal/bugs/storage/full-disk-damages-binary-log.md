# A brief full disk damaged the primary's binary log, and writes stopped

**Found by** an independent test of the core (a model).

**How it showed.** The primary's volume was full for 0.3 s under load. The failover was aborted when space returned. Both
receivers then failed at one position with a checksum error, and no write succeeded until an operator ordered a failover.
The old primary stayed `fenced`, because `SHOW BINLOG EVENTS` failed.

**Cause.** The closing gate kills the session whose log write waits for space. That write fails and drops the log's buffer.
`binlog_error_action=ABORT_SERVER` aborts only if the first transaction or the last flush of a commit group fails, so the server
went on appending to the damaged file. `is_log_failed` showed only the present free space.

**Fix.** The agent completes the abort: it kills a server that has logged a write error for its binary log (MY-010907), or a
wait for space (MY-000035) by a session that has been killed since. It reads `performance_schema.error_log` once a second, and with
every status of a primary whose gate is closed. A transaction that `SHOW BINLOG EVENTS` cannot read counts as no marker, so that copy is errant and rebuilt.
That also covers an event above `max_allowed_packet`, with which a test of the clients had left a former primary `fenced`.

The dropped transactions wait for acks of a position behind the damage, which no replica can send. The checks of the clients' history found no
acknowledged write missing. In 25 faults after the fix, writes stopped for at most 1.5 s, and the old primary rejoined without a clone. A test of this fix (a model) measured up to 7.5 s in 13 faults, on a loaded machine.

**Failed attempts.**
- MY-010907 alone missed some damaged logs. MySQL seems to log nothing if the failed write is that of a GTID event.
- The file `error.log` is on the full volume, and its lines were cut off and joined.
- `events_errors_summary_global_by_error` counts no message of the error log, and a client's `SIGNAL` raises its counters.

**Cost.** One more query in each second, of 3 ms with 9,000 messages in the table. If the old primary has committed a dropped transaction, its export is incomplete, and an operator must permit the deletion of that copy.

**Test.** `tests/conformance/test_mysql_log_write_failure.py`
