# A multi-table DELETE stops every applier (open)

**Found by** an independent test of the operator's tools (a model), on 8.4 and 9.6.

**Symptom.** After `DELETE p, c FROM p JOIN c`, where `c` references `p` with `ON DELETE CASCADE`, each applier fails with error 1032. The replicas keep acking, and are rebuilt.

**Cause.** The log has child rows that the applier's own cascade has already deleted ([MySQL's report](https://bugs.mysql.com/bug.php?id=102586)).

**Faults before the rebuild ends.** Each ran once on 8.4.2 under load, with two replicas and K = 1. No acknowledged write was missing afterward.

| Fault | Result |
|---|---|
| Switchover | It waited for a rebuilt replica. The longest stall was 0.8 s. |
| Crash of the primary's server | The primary resumed after 3 s. |
| Permanent loss of the primary | The cluster blocked with `candidate_cannot_apply`, and `--accept-data-loss --dry-run` named the backlog as lost. With `replica_exec_mode = IDEMPOTENT` on both replicas, the failover finished in 4 s. |

**Not automated.** That mode gave equal rows here. But error 1032 is also the only sign of a copy that really lacks a row, and the mode would hide it and let that copy be promoted.

**Tests.** `test_mysql_multi_table_delete.py`: one is expected to fail, and one checks the manual repair.

The test of the repair failed in 7 of 60 runs, because it read the error while the applier was stopping, when MySQL can list no worker's error. It now waits for that end first.
An earlier change, made without a reproduction, had put that wait after the read.
