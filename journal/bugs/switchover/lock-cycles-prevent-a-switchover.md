# Lock cycles other than over one row prevented a switchover

**Found by** an independent test of client sessions (a model).

**Symptom.** Eight clients called a procedure that takes `GET_LOCK` inside a write transaction. A switchover stalled all writes for 1.25 s
up to 10 times, and was unfinished after 12 s. Release 0.4.0 had no such stall.

**Cause.** The demotion waits for [each `CALL` that has written](refused-call-has-committed.md). One of them waited for the user lock, whose holder the
demotion had blocked. [The earlier fix](contended-row-prevents-a-switchover.md) found only a direct wait for a row of a blocked transaction.
A cycle can also pass through a client that holds a row on one connection and is blocked on another, which no table of the server shows.

**Fix.** One rule needs no knowledge of the cycle. After 0.5 s, if a write is blocked and every awaited statement and `CALL` waits for a lock, they all
lose their connections. While one of them runs, none is ended, so a long write still postpones the switchover and the writes behind it complete.

The search for row cycles stays, because it ends the common case in under 0.1 s. It reads a row for each pair of waiters, which took 0.19 s with 400
and 1.6 s with 900, so it is skipped above 200. A demotion with 900 waiters then took 1.1 s instead of 2.0 s, on a busy machine.

Ending the blocked sessions instead would break every cycle too, but they are the ones that can still get error 1290, and a queue would need a round each.

**Cost.** Such a cycle stalls writes once, for 0.55 s in the original case. A write whose blocker would have committed after between 0.5 and 1.25 s
now loses its connection.

**What stays.** A `CALL` that polls for a lock with `SLEEP` counts as a long write. So do the transactions of an overloaded row: with 400 clients and
about 100 commits/s each was queued for seconds, so the switchover waited and stalled nothing. `skip-wait` ends that wait.

**Test.** `tests/conformance/test_mysql_demotion_deadlocks.py`. `tests/scenarios/test_mysql_row_queue.py` shows the overloaded row, and is expected to fail.
