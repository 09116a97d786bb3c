# Generated values that each server computes itself

**Problem.** The guard [refuses a new column that depends on the session](refusing-diverging-ddl.md), but not one that exists or is in a shared tablespace. Three cases then changed acknowledged values without a report:

- A switchover or removal compared the tables of a periodic scan, which could be 60 s old. Writes during the comparison were not covered either.
- A failover kept the successor's values, and an errant former primary was deleted.
- The documented conversion to an ordinary column kept each server's own values, and removed the table from every check.

## Can a replica store the logged value?

The row image has it: a replica on which the column is an ordinary one stores exactly the primary's value. Otherwise the applier evaluates the expression again.
The trials used `q DECIMAL(20, 15) AS (a / 3) STORED`, a writer with `div_precision_increment = 30`, an insert and an update, on 8.4.2 and 9.6.0.
The primary stored 0.333333333333333, and the replica 0.333333333 on 8.4 and 0.3333 on 9.6.

| Setting | Replica |
|---|---|
| `binlog_row_image` of `FULL`, `MINIMAL` or `NOBLOB` | Differs |
| `binlog_rows_query_log_events`, `binlog_row_metadata = FULL` | Differs |
| `binlog_format = STATEMENT` | Differs |
| `replica_exec_mode = IDEMPOTENT`, `replica_type_conversions`, `REQUIRE_ROW_FORMAT` | Differs |
| The column is an ordinary one on the replica alone | Equal. But that replica would compute nothing as the primary, and restoring the expression computes every row again. |

Descriptions of `Rows_log_event::unpack_current_row` say that it recomputes a generated column whose base columns the event writes, and name no setting. I could not open that function's current source, so the table is the evidence.

## Can the statement be refused?

| Option | Result |
|---|---|
| A privilege | An account with only `ALL ON app.*` creates tables in `innodb_system` and in an existing general tablespace. `CREATE TABLESPACE` governs only new tablespaces. |
| `table_encryption_privilege_check` with an encrypted schema | `TABLESPACE innodb_system` still succeeds. |
| Another hook of the guard | Under `strace`, apart from the redo log and the doublewrite buffer, the statement's first file operation is the write to the binary log. A failure there ends the server. |
| Restrict the session's variables | That account also sets `time_zone` and `div_precision_increment`. |

## Decision

Only the former primary has the acknowledged values, so it is kept, and the cluster reports that.

| Option | Result |
|---|---|
| Block the failover | Any cluster with such a table would stay down after each loss of a primary, although its values are equal unless a session sets a variable. |
| Compare behind the switchover's closed gate | Writes would stop for a scan of the whole table. |
| Scan before each confirmation of a primary's version | Rejected on reading: each barrier is a new version, and a scan that outlasts the permitted lag would need another barrier, without end. |
| Scan only if DDL counters have changed | They count a statement at its start, so a long `ALTER TABLE` ends unnoticed. |
| A numbered request in the configuration, once for each departure and with each promotion (chosen) | No scan runs while writes wait. The comparison after the promotion covers what the earlier one cannot. |

The record keeps the primary's last list, so a table that was converted just before a failover is compared too. The agent stores its list, and suspects a table that leaves it and still exists.

**Wrong guess.** The first version left the new number out of the modeled agents of `plan`, which then waited for a scan after every promotion.

**What remains.** Replicas serve their own values until a comparison, and so does a successor.
[The manual](../../docs/schema-changes.md#conversions-that-can-be-missed) lists the conversions that neither a scan nor the log shows.

## A conversion between two scans

A table that was created or renamed, and then converted, appeared in no scan. A logged `MODIFY` does not say whether the column was generated.

| Option | Result |
|---|---|
| Suspect each `MODIFY` and `CHANGE` | Every ordinary migration would cause a comparison, and hold a failover until its end. |
| Scan the dictionary after each statement | Still a race, and a replica does not scan. |
| Follow the names through the log (chosen) | Each agent tracks the tables that a scan has listed or a statement may have made dependent. A tracked table with a redefined column is suspect once its own definition is independent. |

The counters of `CREATE TABLE` and `RENAME TABLE` now start a pass over the new log too. A promotion does not wait for them, because a reader's temporary tables raise the first one.

## Conversions that the log does not show

| Case | Decision | Rejected |
|---|---|---|
| The table is older than the log | Each agent scans once for each connection, also on a replica. Until then each redefined column is a conversion. The statement counters show whether the scan also holds for the log before it. | Delaying the check of the log until that scan ends: a promotion waits for the check. |
| A new type of a base column | Independent tables with a stored column are tracked too. One redefinition makes such a table possibly dependent, and a second one possibly converted. | Tracking every table: any two `MODIFY` statements in one interval would hold a failover. |
| An unreadable log | After unread DDL the dependent tables are listed again. If a tracked one is no longer dependent under its name, all tables are suspect. | Suspecting all tables after each unread `ALTER TABLE`: with a key server, every migration would hold failovers for a full comparison. |

A stored position can be from the empty server that a clone has replaced, so the scan counts only for one run of the server.

## The waits for a scan

Reading the code showed four ways in which they could hurt a cluster without such a column:

- An exception of the parser ended the task, and a persistent error had no exit. After 60 s of failures the agent now reports the error. A departure is then blocked with a remedy, and a former primary is compared in all tables.
- A scan that hung never failed. It now times out after 300 s.
- A request that found the new primary still read-only waited for the next interval, of up to 60 s. The first writable status now starts the scan.
- The agent decoded every column of every table in its event loop, just after a promotion. The server now selects the tables that have an expression.
  With 11,000 tables of 10 columns and no expression, on 8.4 and 9.6 (six runs each way), a scan went from 2.2–2.8 s to 0.45–0.65 s, the agent's CPU time from 1.2–1.5 s to at most 0.05 s,
  and the longest delay of its loop from 98–189 ms to 2–5 ms. Tables that have an expression or a `CHECK` constraint still cost as much as before.

**Tests.** `test_recomputed_values.py`, `test_mysql_diverging_statements.py` and `test_mysql_diverging_ddl.py`.
