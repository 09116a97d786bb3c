# A contended row prevented every switchover

**Found by** an independent test of clients (a model).

**Symptom.** With 16 clients that updated one row and then inserted another, a switchover stalled all writes 5 times, and failed after 60 s.

**Cause.** `super_read_only` waited for a statement, that for a row, and the row's holder for `super_read_only`. MySQL does not detect this cycle.
After the stall those sessions counted as long writers until they paused, which they hardly did.

**Fix.** While the assignment waits, the driver looks for this cycle every 20 to 120 ms and disconnects the sessions that wait for the rows.
Ending the holder instead would need one round for each queued session. A session without a long write for 4 s no longer blocks the preparation.

The first version trusted `BLOCKING_THREAD_ID` and missed the holder of an inserted row. The transaction ID is now matched too.

**Cost.** Those clients get a lost connection instead of error 1290.

**Tests.** `tests/conformance/test_mysql_row_lock_waits.py` and `test_session_with_only_short_writes_after_a_long_one_stops_blocking`.
