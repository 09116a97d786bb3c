# A table lock postponed the mark of a renumbering, and the former primary rejoined with other rows

**Found by** an independent test of recent fixes (a model).

**Symptom.** An `ALTER TABLE` [numbered rows differently](renumbered-rows-differ.md) under `LOCK TABLES`, and the primary was killed 8 s later. The client had read `(1, 3)`, and the new primary had `(1, 2)`.
The former primary rejoined with `(1, 3)`, and the cluster was `ready`.

**Causes.** The check read two rows of the table, and so waited for the lock, with the marks of all other tables behind it. And it dropped its position when `server_uuid` changed, so a restarted primary never examined the rest of its log.

**Fix.** The read waits for a second. `SHOW CREATE TABLE`, which `LOCK TABLES` does not block, then shows that the statement has committed, and InnoDB's estimate stands in for the row count.
It was exact for 0 to 3 rows after each of four forms of the statement on 8.4. It can still be too low, so it only ever causes a mark: a statement that more rows would make harmful is examined again, and the others go on.

A server that has ended while writable examines the rest of its log before its first status. Its mark then keeps it from rejoining, or has the replicas rebuilt if it is promoted again.
That scan outlasts the 10 s timeout of a connection, or a large log would prevent the start. The position is also stored after each 16 MiB of log.

**Regression.** An undecided statement was read from the log again at each check. A test of this fix (a model) had that file purged meanwhile, and no mark followed. The agent now keeps those scans in memory.

**Rejected.** Taking a locked table for full: a harmless change of an empty table would rebuild every replica. A scan beside the agent's loop after the restart: the copy could attach before its mark.

**Cost.** A second for each locked table whose `AUTO_INCREMENT` column a statement names. While a statement is undecided, each check reads the log since that statement again.
After a crash, the primary's start waits for a search of the log's end, and for a scan of that log file if an `ALTER TABLE` is there.

**What remains.** A failover before the mark keeps the replica's numbers. The mark still waits while a later statement has the table's exclusive lock, under which no read shows whether the earlier one has committed, or while the estimate of a locked table is too low.
A harmless change just before a crash can get a mark, because the snapshot of the columns is lost. The cluster is then `blocked` until that copy is replaced.
A scan that fails after a restart, as with the log's key on a key server, is skipped.

**Tests.** `tests/conformance/test_mysql_locked_alter.py` and `tests/conformance/test_mysql_final_scan.py`, each with an expected failure.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
