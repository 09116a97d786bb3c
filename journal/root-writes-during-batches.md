# Root can write to a copy that applies batches (open)

**Found by** reading the code (a model), and then reproduced on MySQL 8.4.

**Symptom.** Root's `REPLACE` succeeded on such a copy, without acks. It got the copy's own UUID, which makes a copy errant. The
application's account could not write, because the gate is closed. So only a session that passes the gate can call a definer's procedure.

**Cause.** The batch worker is a client, so it needs `super_read_only = OFF`.

| Attempt | Result |
|---|---|
| Keep `super_read_only`, and write with `pseudo_replica_mode` | Error 1290. |
| `SET GLOBAL transaction_read_only = ON` during a run | It refused a new session's write, but not an open session's, nor a procedure with `START TRANSACTION READ WRITE`. The new session stayed read-only afterward, so it would fail after a promotion. |

Turning batches off would close it, but a growth at the peak load would then never finish. Not tried: enabling the semi-sync source on the
copy, so that a logged commit waits forever. The agent takes that setting for the mark of a primary.

**Test.** `test_copy_refuses_a_write_of_root_while_it_applies_batches` in `tests/conformance/test_mysql_known_issues.py` (`xfail`).
