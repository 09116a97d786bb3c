# Root could write to a copy that applies batches

**Found by** reading the code (a model), and then reproduced on MySQL 8.4.

**Symptom.** Root's `REPLACE` succeeded on such a copy, without acks. It got the copy's own UUID, which makes a copy errant. The
application's account could not write, because the gate is closed. So only a session that passes the gate can call a definer's procedure.

**Cause.** The batch worker is a client, so it needs `super_read_only = OFF`.

| Attempt | Result |
|---|---|
| Keep `super_read_only`, and write with `pseudo_replica_mode` | Error 1290. |
| `SET GLOBAL transaction_read_only = ON` during a run | It refused a new session's write, but not an open session's, nor a procedure with `START TRANSACTION READ WRITE`. The new session stayed read-only afterward, so it would fail after a promotion. |
| Enable the semi-sync source on the copy | Chosen. |

**Fix.** Batches are not logged, so only other sessions' commits wait for acks, which never come. The agent then ends the run and releases them as a demotion does:
it closes the sessions first. The count is the previous one plus 100. That tells the agent and the lab's checker that the copy is no primary, and lets a later agent restore the count.

**Cost.** The write is committed locally, so the copy is errant and rebuilt, as before. A logged `FLUSH` or `ANALYZE` on that copy loses its connection too, and other
administrators' sessions can end with it. An account statement blocks every login, so the agent kills that server; without an agent at that time, the copy is replaced. An empty branch table is no longer dropped beside a running applier, whose commits would wait.

**Test.** `tests/conformance/test_mysql_commit_fence.py`.
