# A multi-table DELETE stops every applier

**Found by** an independent test of the operator's tools (a model), on 8.4 and 9.6.

**Symptom.** After `DELETE p, c FROM p JOIN c`, where `c` references `p` with `ON DELETE CASCADE`, each applier fails with error 1032. The replicas keep acking, and are rebuilt.

**Cause.** The log has child rows that the applier's own cascade has already deleted ([MySQL's report](https://bugs.mysql.com/bug.php?id=102586)).

**Faults before the rebuild ends.** Each ran once on 8.4.2 under load, with two replicas and K = 1. No acknowledged write was missing afterward.

| Fault | Result |
|---|---|
| Switchover | It waited for a rebuilt replica. The longest stall was 0.8 s. |
| Crash of the primary's server | The primary resumed after 3 s. |
| Permanent loss of the primary | The cluster blocked with `candidate_cannot_apply`, and `--accept-data-loss --dry-run` named the backlog as lost. With `replica_exec_mode = IDEMPOTENT` on both replicas, the failover finished in 4 s. |

**Fix.** Error 1032 is also the only sign of a copy that really lacks a row, so that mode must not stay on. The agent uses it for one transaction, with `UNTIL SQL_AFTER_GTIDS`, and only if
the failed event deletes from a table that a cascade of the same statement reaches. It first stores every table of that transaction as suspect, so a comparison finds what the mode may have hidden.
Three such statements in sequence were applied after 2.8 s (one run).

**Two faults of the first version**, found by an independent test (a model):

| Fault | Result | Fix |
|---|---|---|
| Both replicas lacked a row that the same transaction updated, and the primary's host was lost | A replica was promoted without the acknowledged update. The two replicas then compared as equal, so nothing reported it. | The suspects block a promotion, and make the copy unproved, so it serves no reads either. |
| The control session closed during the repair | The engine replaced the session without a new connection, and `IDEMPOTENT` stayed on. | The replacement first restores `STRICT`. |

A repair of only those transactions that consist of deletions would not suffice: a missing parent starts no cascade, so its children would remain.
An unproved copy needs a comparison of all tables. A narrower state would need a new field in the record, the guard and the model.

**What stays.** Transactions with over 1,000 events or tagged GTIDs. A loss of the primary before the comparison needs `failover --accept-data-loss`.

**Tests.** `test_mysql_multi_table_delete.py`: the repair, a row that is really missing in the next transaction, and the manual repair.

The test of the repair failed in 7 of 60 runs, because it read the error while the applier was stopping, when MySQL can list no worker's error. It now waits for that end first.
An earlier change, made without a reproduction, had put that wait after the read.
