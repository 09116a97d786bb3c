# Batches repeated a crash or a timeout without end

**Found by** an independent test of batches (a model).

**Symptoms.** A batch crashed `mysqld` after every start. With cascades to 1,000 rows, batches kept timing out, and the lag grew under a light load.

**Cause.** Nothing remembered a crash. The retry delay belonged to the connection, which ends when a rollback exceeds the agent's timeout. A run that had only
waited for its timeout could also count as a useful one.

**Fix.** The [allow list](batches-differ-on-table-shapes.md) removes that crash. For others, the agent stores the incarnations that have used batches, and after two exits
the catch-up continues without them. After one it does not, because any kill would then leave a copy unable to catch up under the peak load. The delay now
belongs to the engine, and a timeout doubles it, to at least 60 s.

**Cost.** One slow batch means a minute on MySQL's applier. An agent's restart forgets the delay.

**Tests.** `test_mysql_batch_ends.py` and `test_batch_permission.py`.
