# A switchover misjudged procedures that also read

**Found by** an independent test of the primary's fixes (a model).

**Symptom.** After [the first fix](refused-call-has-committed.md), a `CALL` with a commit and 12 `SELECT`s still got error 1290. One with 12 `SELECT`s and
no commit lost its connection. One that read for 4 s after its commit made the switchover stall all writes 12 times in a row.

**Cause.** Each `SELECT` takes one of the 10 entries of a thread's transaction history. The preparation did not count a committed `CALL` as a write.

**Fix.** The history has 100 entries. A running `CALL` that has overflowed it is awaited too, unless it began after writes were blocked.
The preparation counts a committed `CALL` as a write, and a session with a long write blocks until it is seen without a write.

Letting a long `CALL` run on was rejected: nothing tells whether it will write again, and error 1290 would then repeat its commit.

**Cost.** Long committed `CALL`s without a pause prevent a switchover until `skip-wait`, as long transactions do. A `CALL` with 100 `SELECT`s before its
first write can lose its connection, or with 10 until the server has restarted. The history needs more memory, which was not measured.

**Regression.** Overlapping reports of 100 `SELECT`s counted as long writes, and prevented every switchover. Now a session that has never allocated a
binary log cache is known not to have committed. Any other such `CALL` delays a switchover only if it was seen writing, or for half of the timeout if it
is older than the preparation. The demotion ends it after 0.1 s, which can prolong the stall of writes by 0.2 s.

**Tests.** `tests/conformance/test_mysql_procedure_calls.py` and `tests/agent/test_preparation.py`.
`test_call_that_only_reads_keeps_a_session_that_has_written_earlier` shows the lost connection, and is expected to fail.
