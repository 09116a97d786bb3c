# Replicas numbered the rows of a new key differently

**Found by** an independent test of the core (a model).

**Symptoms.** After `ALTER TABLE t ADD id INT AUTO_INCREMENT PRIMARY KEY` and an update, a switchover replaced one acknowledged row with another. The cluster was `ready`.

**Cause.** Without a primary key, each server numbers the rows in its own order of insertion. The applier then finds a row by the new key alone. ackctl took equal GTID sets for equal rows.

**Fix.** While `Com_alter_table` shows a statement, the primary's agent searches the new part of its log. If one has added such a column to a table that has several rows and
no other primary key, it adds [a GTID](mark-stops-log-readers.md) to `gtid_purged`. The cluster is then exposed and its replicas are rebuilt, as after an imported dump.

`MODIFY` and `CHANGE` number each `NULL` and 0 too, but have the text of a common, harmless change. The dictionary decides: the statement is harmless if the table has a
primary key that it did not add, or if an earlier snapshot has that column as `AUTO_INCREMENT`. [Some statements](harmless-alter-rebuilds-replicas.md) on that table
void its entry, as does the agent's restart. It is renewed after DDL, in at most 0.2% of the time or once a minute.

`sql_require_primary_key` was not tried: it would break applications, and leave existing tables as they are. A scan of the catalog would miss a table that is created and altered between two scans.

**Cost.** Every replica is cloned again, also if the orders were equal, a modified column had no `NULL` or 0, or the table got its rows between the statement and the check. Meanwhile a failover needs the primary's log, and an old replica cannot reconnect.

**Missed statements.** An independent test of the copies (a model) lost a row after an `ALTER TABLE` with `RENAME TO` or `AFTER serial`. The check read the table by its old name, and took the column `serial` for the type. It now uses the new name, and matches `SERIAL` only as a type or in `SERIAL DEFAULT VALUE`. Test: `test_numbering_from_local_counter_is_marked`.

**Renamed tables and NULLs.** A later rename hid the table from the check, which now follows it through the log and reads it again if it was renamed meanwhile.
A nullable `AUTO_INCREMENT` column numbers its NULLs from the local counter when it becomes `NOT NULL`, also through `ADD PRIMARY KEY` with `ALGORITHM = COPY`. The snapshot
now has the nullability, and that change rebuilds the replicas even if there was no NULL. Test: `test_mysql_harmless_alter.py`.

**What remains.** A [failover](switchover-precedes-the-mark.md) before the agent's next check, which runs every 0.5 s. Such [NULLs](new-table-hides-numbered-nulls.md) if no agent has seen the column as nullable.

**Test.** `test_mysql_diverging_statements.py`.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
