# Refusing DDL that gives each server other values

**Problem.** An `ALTER TABLE` can [number rows differently on each server](../bugs/schema-changes/renumbered-rows-differ.md), and the applier computes a generated column again
without the session's `time_zone` or `div_precision_increment`. 0.5.0 polled the log afterward. A failover within 0.5 s kept the wrong numbers, and the
log does not show the table's previous definition, so about 1,000 lines guessed it, and some harmless statements rebuilt every replica.

| Option | Result |
|---|---|
| The Rewriter plugin | Accepts no `ALTER TABLE` as a pattern. |
| `sql_require_primary_key`, `REQUIRE_TABLE_PRIMARY_KEY_CHECK` | Both accept the statement, because its result has a key. |
| Fail the creation of the table's `.ibd` file in the guard (chosen) | Each numbering rebuilds the table, and each new stored column or enforced `CHECK` copies it. Nothing is changed or logged yet, and the dictionary still has the previous definition. |

The cost is the client's error 1030, which names no cause. The event `ddl_refused` has the cause and the safe form.

## What the guard can read while the statement is suspended

| Fact | Source | What failed |
|---|---|---|
| The definition of a new table | The dictionary under `READ UNCOMMITTED`, so `LIKE` and `SELECT` need no parser | |
| The definition after an `ALTER TABLE` | Its clauses, applied to the committed definition | The dictionary hides the intermediate table. |
| The statement | `information_schema.processlist`, or `SHOW FULL PROCESSLIST` for a long one | MySQL 9 fails the first while any session has a binary statement. The second ends at a NUL, so such a statement is refused. |
| Whether the table is empty | The guard saw its creation, and the server has counted no insert and no statement that can move or rebuild a table since | The statement's exclusive lock blocks `SELECT` and the live statistics. With only `RENAME TABLE` counted, `EXCHANGE PARTITION` and `ALTER TABLE ... RENAME` brought rows unnoticed, because the stored `n_rows` is up to 10 s old. |

An empty table must pass, because `pt-online-schema-change` alters one. It also repeats the original's definition under the name `_NAME_new`, so that name may have
the original's dependent columns. Otherwise the tool could not convert them.

**Wrong guess.** I assumed that any query can run during the creation of any file. `CREATE TABLESPACE` blocked even a read of `performance_schema.threads`
until the timeout, and was refused. Files outside a schema's directory now pass without a query.

**Divisions.** `cents / 100` is refused too, because a session can set `div_precision_increment = 0`. With increments of 0 and 30, `id / 3` differed on the replica, and
`id * 0.01`, `CAST(id AS DECIMAL(65, 30)) / 3` and `id / 3e0` did not, on 8.4 and 9.6.

**Names and weeks.** The log has `lc_time_names`, but `MONTHNAME` and `DAYNAME` seem to keep the value with which the applier opened the table: after one German session, the replica stored `Januar` for
English ones too (in about half of the runs, so no test expects that). `EXTRACT(WEEK FROM d)` stored 53 and 0. Both are refused. `DATE_FORMAT`, `WEEK`, `YEARWEEK`, `FORMAT` and `AES_ENCRYPT` were equal, on 8.4 and 9.6.

## What creates no file

A table in a shared tablespace, and any table of a server without the guard. The log scan stays for those, but only asks whether a statement declares
`AUTO_INCREMENT` or a primary key. A comparison of that table then decides on a rebuild. This replaced the invented GTID, which rebuilt every replica and
[stopped the readers of the log](../bugs/schema-changes/mark-stops-log-readers.md).

| For a primary that is lost before its report | Result |
|---|---|
| The primary reports an examined GTID set, and the election searches the candidates' logs beyond it | Not built. The set changes with every commit, and must outlive a controller. |
| Each replica scans what it applies, and suspects itself (chosen) | The same code on every server. A fenced replica confirms its role only after that scan, and a suspect one is not elected. |

A replica's own guard says nothing about its primary's, and the rolling restart after an upgrade restarts the primary last. The agent therefore gives each server
a UUID of version 8, where MySQL uses version 1 and 0.5.0 version 4. Every GTID then shows whether its origin was started with a guard, with no new message or stored field.

The first version read the tables and the tablespaces in two statements. A `DROP DATABASE` between them made five harmless statements suspect. One `UNION` reads both now.
The scan also finds a GTID event near its offset by the end position in the header, so it no longer [reads the file from its start](../bugs/schema-changes/log-scan-stalls-switchover.md).

**A renamed suspect.** A comparison finds its table by name, so after a swap it found another table equal. A replica now keeps scanning its log until the manifest shows that its comparison has ended,
and suspects all tables if a rename names a suspect. Watching for good would start a full comparison at a migration months later. A primary cannot watch, because the end of a comparison sends it no manifest.

**`EXCHANGE PARTITION`** after an unexamined numbering suspects all tables, like a rename. Its tests found no fault. MySQL refuses to partition a table in a shared tablespace (error 1478) or to exchange with one (1731),
so such a table must first leave its tablespace, which the scan notes.

A dependent column that the guard has not refused has [its own entry](recomputed-values.md).

**Tests.** `test_mysql_ddl_refusal.py`, `test_mysql_unguarded_numbering.py` and `test_mysql_diverging_ddl.py`.
