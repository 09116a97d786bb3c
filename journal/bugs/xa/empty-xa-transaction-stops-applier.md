# An XA transaction with only a savepoint stops every applier

**Symptom.** An applier once failed with error 3898, "The use of replication filters with XA transactions is not supported", under XA transactions with savepoints.

**Wrong guess.** ackctl's `init_replica` statement mentions filters, but it sets none. MySQL raises that error whenever an applier prepares a transaction without changes, and assumes a filter as the cause.

**Cause.** It is MySQL's, on 8.4 and 9.6. A write that fails, as on a duplicate key, leaves the binary log registered in the transaction, so the next `SAVEPOINT` is logged.
If no change follows, the log has `XA START`, `SAVEPOINT`, `XA END` and `XA PREPARE`. Of 16 transactions with savepoints, rollbacks to them, reads and unchanged rows,
only the two with a failed write before the savepoint stopped the applier. The others that changed nothing were not logged.

**Effect.** No acknowledged write is lost: the receivers still ack, and the transaction has no rows. But the replicas lag, and a failover cannot promote them without a repair.

| Option | Result |
|---|---|
| `replica_skip_errors` | Not tried. The `XA COMMIT` would fail next, with an error that must never be skipped in general. |
| The agent commits empty transactions for both GTIDs | Not built. It must remember the XID until the end arrives. By hand it works. |
| **The agent prepares an empty branch with that XID and GTID** | Only an applier is refused. The later `XA COMMIT` finds the branch, so the agent keeps no state. The replica logs both GTIDs as empty transactions. |

The error alone is no proof, because a filter causes it too. The first unapplied transaction of the relay log must have only savepoints.

With the first version, six such transactions delayed two replicas by 30 and 34 s, and one was scheduled for replacement. The delay between restarts of the applier grew to 5 s
although each had succeeded, and the channel sometimes had error 3030 of a waiting worker instead. With both corrected, the same six took 7 and 9 s, and one took 0.8 s.

**What stays.** An empty branch is in no storage engine, and its end is not logged on a successor. After a restart between the two statements, the applier failed with error 1397. The effect of a switchover there is only reasoned.

**Tests.** `tests/conformance/test_mysql_xa_statements.py` has MySQL's limit and the repair.
