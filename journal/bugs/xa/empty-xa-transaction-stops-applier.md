# An XA transaction with only a savepoint stops every applier

**Symptom.** An applier once failed with error 3898, "The use of replication filters with XA transactions is not supported", under XA transactions with savepoints.

**Wrong guess.** ackctl's `init_replica` statement mentions filters, but it sets none. MySQL raises that error whenever an applier prepares a transaction without changes, and assumes a filter as the cause.

**Cause.** It is MySQL's, on 8.4 and 9.6. A write that fails, as on a duplicate key, leaves the binary log registered in the transaction, so the next `SAVEPOINT` is logged.
If no change follows, the log has `XA START`, `SAVEPOINT`, `XA END` and `XA PREPARE`. Of 16 transactions with savepoints, rollbacks to them, reads and unchanged rows,
only the two with a failed write before the savepoint stopped the applier. The others that changed nothing were not logged.

**Effect.** No acknowledged write is lost: the receivers still ack, and the transaction has no rows. But the replicas lag, and a failover cannot promote them until the repair.

| Option | Result |
|---|---|
| `replica_skip_errors` | Not tried. The `XA COMMIT` would fail next, with an error that must never be skipped in general. |
| The agent commits empty transactions for both GTIDs | Not built. It must prove from the relay log that the branch is empty, and remember its XID until the end arrives. |
| **The same by hand** | It works, and is in the [known issues](../../../docs/known-issues.md#appliers). |

**Tests.** `tests/conformance/test_mysql_xa_statements.py` has the expected failure and the repair.
