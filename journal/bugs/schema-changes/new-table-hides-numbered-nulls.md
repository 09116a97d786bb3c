# NULLs in a new or renamed table were numbered unnoticed

**Found by** a review of [the check for renumbered rows](renumbered-rows-differ.md) (a model).

**Symptom.** An `ALTER TABLE` made a nullable `AUTO_INCREMENT` column `NOT NULL`, so each server numbered its NULLs from its own counter. No replica was rebuilt if the table was under a minute old or had a new name, or if the agent had restarted.

**Cause.** Only the snapshot of the columns showed that one was nullable. It lacked such a table, and was lost with the agent.

**Fix.** Such a column needs an explicit `NULL` after `AUTO_INCREMENT` or `SERIAL`, so it is rare, and the log shows its origin. The agent keeps the names of the tables that may have one: those of the snapshot,
those that a `CREATE` or `ALTER TABLE` has given one, and their copies and later names. The set is stored with the log position.

**Rejected.** Doubt about every table without an entry, which would rebuild the replicas after ordinary migrations.

**Cost.** An `ALTER TABLE` with `MODIFY`, `CHANGE` or `PRIMARY` makes the agent read the log once more, from the snapshot on. Within a minute of such a column's end, another of these statements on its table can rebuild the replicas too.

**What remains.** A statement between a server's promotion and its first snapshot, on a table that it has received as a replica.

**Tests.** `tests/conformance/test_mysql_moved_rows.py` and `test_mysql_harmless_alter.py`.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
