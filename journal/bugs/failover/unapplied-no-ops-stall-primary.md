# A primary with a failed applier and a backlog of no-ops was never replaced

**Found by** `test_recorded_primary_that_cannot_apply_its_backlog_is_replaced`, once a recovery [kept `failover_checkpoint`](repeated-gtids.md).

**Symptom.** A recovery continued a promotion whose member could not apply its backlog. Writes never resumed, and the planner kept cloning replicas.

**Cause.** The backlog was a marker that the planner had accepted as a no-op, and so omitted from the sets. The agent still waits for it.

**Fix.** Unapplied no-ops count as a stuck backlog, which starts a failover. **Cost.** None.

**Test.** That test, in `tests/model/test_undelivered_promotions.py`.
