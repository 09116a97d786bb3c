# A clone under XA load left its donor's applier hung

**Found by** an independent test of the core (a model).

**How it showed.** After 2 of 7 clones the donor stayed `stalled` with error 1317, and its coordinator waited for its workers to exit.

**Cause.** The agent breaks [a deadlock with the clone](../../decisions/provisioning.md#the-deadlock-under-xa) by killing the workers that wait for their turn to commit.
A killed worker never passes that turn on, so one that queued later waited forever. The agent restarts only an applier that has stopped.

**Fix.** While an applier with a killed worker is stopping, the agent kills every queued worker, with or without a clone. The relay log keeps their transactions.

**Failed attempt.** Finding them through `replication_applier_status_by_worker`, as the deadlock check does, killed none once the applier was stopping.

**Cost.** One more query every 2 s. **Test.** `tests/conformance/test_mysql_interrupted_applier.py`, on 8.4 and 9.
