# An independent reading of the MySQL driver

A model that had not written the driver read `agent/engines/mysql/`, `core/mysql_options.py` and their callers
(`roles.py`, `write_gate.py`, `incarnation.py`). It compared them with the 8.4.8 source (`sql_parse.cc`,
`sql_plugin.cc`, `mysqld.cc`, `persisted_variable.cc`, `my_getopt.cc`, the semi-sync plugin), and passed every
option in `mysqld --verbose --help` through the validator. Each suspicion was then tried on 8.4.2 and 9.6.0.
The 9.x source and the manual were not opened, so 9.x rests on the experiments alone. The code for adopted
servers was written at the same time and is not covered.

The regression tests are in `tests/conformance/test_mysql_settings.py` and `tests/mysql/test_options.py`.

## Success without K acks

| Path | Observed | Fix |
|---|---|---|
| `mysqlx = ON` passed validation | An X Protocol client got OK with no replica after the driver closed the gate and disabled semi-sync. `offline_mode` only sets that session's kill flag. | The option is fixed to OFF. Where the plugin runs anyway, `set_ack_count(None)` refuses while such a session runs a statement. |
| The driver restored `AFTER_SYNC` with the gate open | A commit that had passed the first hook under `AFTER_COMMIT` skipped the second. Its client got OK for a row that the only replica could not receive. | The driver closes the gate first. |
| Binary log 999999 rotates to 1000000 | 8.4.2 returned OK with no replica attached, status ON and no fallback counted. 9.6.0 waited. | The log counts as failed from 999000 to 1000999, on both series, since the first release with the fix is unknown. |

Two first attempts failed. Racing 60 clients against the wait point change 15 times gave no early success; the
path showed only when a first waiting commit held the second between the hooks. The first X Protocol check read
`information_schema.processlist`, which omits a killed X session. It keeps a killed classic session, which
`end_threads` depends on.

## Other mismatches, all fixed

| Input | Observed |
|---|---|
| `plugin_innodb_force_recovery = 1` | Passed validation and took effect: every plugin option has a `plugin_` alias. |
| `innodb_flush_method = nosync` | Passed validation and took effect. |
| A MyISAM table | The clone had the donor's GTID set and 0 rows. Other engines are now disabled by default. |
| `plugin_load_add` | Silently ignored, because the driver's later `plugin_load` resets the list. |
| `validate_password` installed | No replica account could be created: the passwords were hexadecimal. |
| `default_password_lifetime = 90` | The agent was locked out once its password was older. |
| Global `completion_type`, `sql_select_limit`, `transaction_read_only`, `max_join_size` | Markers, status reads or `connect` failed. Each session now sets its own values. |
| `terminology_use_previous` | `set_read_only` never returned, because it waited for a thread state by name. |
| `performance_schema_max_thread_instances = 0` | After a partly received transaction, the promotion or its first write timed out. Now rejected. |

## Confirmed, and listed in docs/limits.md

- A scheduled event with a root definer committed once on a fenced 8.4.2 server during 150 allow list changes,
  each of which lifts `super_read_only`; on 9.6.0 it did not. Turning the scheduler off by default was rejected:
  events would silently never run, whereas an errant transaction is reported.
- `CHANGE REPLICATION FILTER` on a replica gives it GTIDs without their rows, and the status shows nothing. The third
  reading has fixed this.
- With `max_connections` exhausted, `connect` fails with error 1040. The admin interface would avoid this, but
  needs a second port per instance.

The limits on log readers, on events after a failover and on changes between two polls come from reading only.

## Suspicions that were wrong

- `SET PERSIST_ONLY` of startup options (`relay_log_recovery`, `skip_replica_start`, `super_read_only`) is ignored.
- A procedure with a root definer does not carry its caller through the gate: the exemption is set at login.
- Events start before `super_read_only` is set, but none committed in 6 restarts on each series.
- Acknowledged, unapplied transactions in several relay logs survive two SIGKILLs and a source change.
- `REQUIRE_ROW_FORMAT` rejected nothing from DDL with user variables, `RAND()`, temporary tables or savepoints.
- A prepared XA transaction can be committed after a promotion.
- `autocommit = 0`, `replica_parallel_workers = 0` and `replica_compressed_protocol = ON` work.

## Left as it is

After its timeout, `_make_read_only` passes an old status to `disable_semi_sync`, so a commit that began to wait
in between is released without a `commits_released` event. Its client is already disconnected, and the gate opens
only after a later marker has K acks.

# A second reading: adoption, the catch-up proxy and 9.x

Another model that had written none of it read `agent/adoption/`, `core/foreign/`, `window_proxy.py` and
`catch_up.py`. Each row below was reproduced on a local fleet or a server of 8.4.2. The regression tests pass on 8.4.2
and 9.6.0, and those that need a server fail on the previous code.

## Safety

| Path | Observed | Fix |
|---|---|---|
| The operator clears the `gate_bypass` blocker with `REVOKE`, as the report says | A session from before the `REVOKE` survived the closed gate. Its insert waited 8 s and got OK with no replica, when the agent released commits for a clone. Same for `SUPER` and `CONNECTION_ADMIN`. | Closing the gate kills every session whose account now lacks the privilege, is locked or is gone. |
| The agent stored an adopted server's next UUID in `auto.cnf` | Two starts by the former service from one disk snapshot had the same UUID. The second has an old disk and is the same incarnation to the controller. The loss that follows from this was not run. | The agent deletes `auto.cnf`, and mysqld generates the UUID. |

MySQL does not show a session's privileges, so adoption cannot detect the first case, and a cluster that ackctl created
has it too. The gate reads direct grants only: an administrator with a role is disconnected once and can log in again.
A snapshot taken between a start and the agent's connect still holds that run's UUID.

## Stalled or refused writes in an adoption

| Setup | Observed | Fix |
|---|---|---|
| The channel permits only an RSA cipher | The login test passed, but the receiver never reconnected: the cluster's key is ECDSA. All writes hung, with no gate. | The move resets the channel's TLS and bind options. |
| A replica is taken over and restarts before the primary's `take_over` | It stayed fenced, so the repeated command timed out in `pass_barrier`, with no way to finish. | Once a replica is taken over, a repeat has no barriers. The record starts exposed in any case. |
| The server permits only an RSA cipher | After `prepare`, no TLS client could connect. | Blocker. |
| `REQUIRE X509` with MySQL's generated client certificate | The adoption succeeded, and new logins failed. | Blocker. |
| The operator's certificate is named `server-cert.pem` | It was replaced as generated, and verifying clients failed. | Blocker, by the certificate's issuer. |
| `PRIVILEGE_CHECKS_USER` with rights on the application's database only | The adoption succeeded, and the applier stopped. | Blocker. |
| `performance_schema = OFF` | The adoption succeeded. With that option, a promotion after a partly received transaction hung for the 120 s of the test. | Blocker. |
| The directory of `pid_file` is removed, as systemd does with `RuntimeDirectory` | The only replica never restarted, and the gate stayed closed while a clone ran. | A warning. The agent's user cannot create a directory in `/run`. |
| The receiver is stopped, as after an agent's death inside `move_replica` | The repeated command reports a blocker. | None. The page names `START REPLICA`. |

From the source only: `prepare` sets `wait_no_replica = ON`, which ends a fallback to async at once. If no replica acks
yet, commits wait from then until the first move.

## Suspicions that were wrong

- The proxy listens on 127.0.0.1 only. In one run, the agent of a catching-up replica was paused and then killed amid
  transactions of 20 MB. The gate never closed, and the receiver resumed on a new port. When the only acker's host died,
  that replica became the acker with a direct source, and killing its agent then stopped no write. The checker passed.
- An adopted channel lacks `GTID_ONLY`. Its 2,362 acknowledged, unapplied rows survived a SIGKILL with the primary gone.

## The 9.x source

The repository was too large to fetch, so single files came from Percona XtraBackup's copy of a 9.x tree, whose exact
release is unknown; the clone's throttle is from another commit there, of unknown series.
Read: the wait, ack and fallback paths of the semi-sync source plugin, its ack receiver, the replica
plugin, and the clone plugin's throttle and status. They match 8.4 where the driver depends on them: `minAck` still has
the defect that limits K to 2, a shutdown still releases waiting commits, and the clone's rate is still converted in the
same expression. The 9.x server core and InnoDB's side of a clone remain unread. The manual's pages on privilege changes
and clone limitations were seen only as excerpts.

## The changed tests

| Change | Result |
|---|---|
| Scenarios 2, 8, 10 and 12 | Only assertions were added, and one accepted exit code was removed. With the planner's checks before a removal and a barrier deleted, the original test of scenario 2 passed and the new one failed; both versions of scenario 8 failed. |
| Scenario 10 | It accepted any error, also a refusal. It now requires an unknown outcome. |
| The power loss of a relay log | It never keeps more than before. Its header size of 198 bytes equals the offset of the third event in `mysqlbinlog`. |
| The orphan test | Its wait for readiness became a wait for the record, which is what an orphan needs. The experiment's end still requires readiness. |
| The crash test | No `await` lies between the plan and the copy of its step kinds, and the required crash points are the same. |
| The simulator's gate test | One wait was added, and no assertion changed. |

# A third reading: relays, rejoins, backups and kept sessions

Models that had written none of it read `engines/mysql/`, the relay's chain, source, member and buffer, and the agent code that
drives them. They compared it with a fork's copy of the 8.4.8 source (`xiebaoma/mysql-server` at `1744aad6`), because Oracle's
repository is too large to fetch: commit and crash recovery, `read_only`, backup locks, `change_master`, the clone plugin, and
InnoDB's side of a clone. The 9.x source was not opened, so 9.x rests on the regression tests, which pass on 8.4.2 and 9.6.0.

## Lost or wrong data

| Path | Observed | Fix |
|---|---|---|
| `STOP REPLICA; RESET REPLICA` on the only holder of a backlog, and then a failover | The fenced acker confirmed its smaller set, and 402 acknowledged writes were lost without a report. `change_master` deletes the relay log in the same way whenever both threads are stopped, whatever `relay_log_purge` is. | The agent stores what a replica has lost. If the replica is fenced before it has received that again, it restarts as a failed copy. |
| The source changes just after the applier has failed | The error appears while the applier still counts as running, so the check that protects the relay log passed. | An applier with an error counts as stopped. |
| `CHANGE REPLICATION FILTER` on a replica | It had the GTIDs without their rows, and stayed a candidate. | The agent removes the filter. If rows may be missing, it first commits an errant GTID with the tag `replication_filter`. |
| `XA PREPARE` and `XA COMMIT` in a session that a switchover has kept | Both ignore `super_read_only`, so the former primary committed without acks. | A primary whose clients have used XA closes its gate. |
| A statement that begins with a line of only `--` | The proof of a no-op skipped the next line too, so a `CREATE TABLE` whose second line begins with `repair` matched. | The comment ends at its own line. |
| A refused login with a crafted user name | The error log quotes the name, which passed for a shutdown or an InnoDB error. | Messages match only at the start of a line. |

No statement changes the source only if the applier still runs, so the loss of a relay log is detected and not prevented. A
restart at every loss was rejected: `RESET REPLICA` is the usual repair of a damaged relay log, and the replica can be the only
acker. Only a fenced replica's set is used to prove that a write does not exist, so the restart can wait until then.

An errant GTID marks a filtered copy because it is in the data. It needs no new state, and survives restarts and clones. MySQL
counts a rule's matches, so an `IGNORE` rule without a match costs no copy. Any transaction under a `DO` rule does.

## Backups

`LOCK INSTANCE FOR BACKUP` blocks every account statement, refuses `STOP REPLICA SQL_THREAD`, and prevents the purge of binary
and relay logs. A backup on the primary therefore hung its agent at each change of the allow list, and one on the candidate hung a
failover.

| Option | Result |
|---|---|
| End the backup at each change | Built first, and rejected: a routine resize would cost a backup of hours. |
| Edit the grant tables, and `FLUSH PRIVILEGES` | Not built. A new account needs a password hash that only the server computes, and the flush empties the cache on which logins without TLS depend. |
| Wait while the primary takes writes (chosen) | The agent applies the rest of the configuration and confirms nothing. It ends the backup when the gate closes, or for a promotion. |

The first version of the wait would have replaced the new replica after `replace_after`, because it is not connected. The primary
now reports the wait, and the planner does not count it against a replica that does not ack. The remaining cost is that no
repair completes during a backup of the primary.

## Stalls and discarded copies

| Setup | Observed | Fix |
|---|---|---|
| A promotion is prepared while workers commit in order | Enabling `super_read_only` deadlocked with them, and the retry slept for 1 s. | The applier pauses meanwhile. |
| A client abandons a write transaction at a switchover | Its session was never idle, so its row lock blocked the former primary's applier, and nothing ended it. | It ends at `drain_timeout`. |
| A stalled log reader, or a backup | No purge removed the oldest file, so the disk would fill. | On an exhausted disk the agent ends the readers that are behind, and a backup of the primary. |
| The receiver pauses for disk space during a backup | The applied relay log stayed after the backup, so the pause would never end. | The agent rotates the relay log. |
| `RESET REPLICA` without a later start | `START REPLICA SQL_THREAD` failed with error 1871 at every attempt. | The driver creates the channel again. |
| Thousands of readers queue behind an `ALTER` | The search for the applier's blockers was quadratic. | It selects the workers' requests first. |

## Suspicions that were wrong

- A cut of the log under 32 writers, with savepoints and a rotation every 4 KiB, left the GTID set and the checksum equal to the
  replica's, in 5 of 5 cuts on each series.
- Three SIGKILLs of a relaxed replica with unordered workers, under 32 writers, left its checksum equal on each series.
- Of 37 groups of statements on a read-only 8.4.2 replica, only one logged a GTID that is not proved to be a no-op (see below).
  Read-only XA transactions, temporary tables and writes to `performance_schema` log nothing.
- An `ALTER` of hours does not run into the donor's limit of 30 minutes for a change of stage: it blocks that change only while
  it finishes an index.
- The donor's data depends on no content of an ACK but its stage and error code, so merged ACKs are valid for every recipient.
- Recovery reads only the last log file, and only if it is marked as in use, as the cut assumes.

## Not fixed

| Finding | Evidence |
|---|---|
| A relay log that is lost while the agent is down, or that held only what arrived since the last poll, is not noticed. Nor is a filter that is set and removed in such a period. | Reading |
| The first clone after a donor's start needs the backup lock. It waits for a running DDL statement, blocks later ones meanwhile, and fails without data. The retry can use the primary. | Source |
| `RENAME` or `DROP` of the table that a donor is sending waits while the chain is stalled. On a primary that blocks the table. | Source |
| `SET GLOBAL log_bin_trust_function_creators = 1` on the primary alone stops every applier at the next `CREATE FUNCTION` without a characteristic. The status shows only the coordinator's general error. | 8.4.2 |
| A privileged session with `binlog_format = STATEMENT` logs its temporary tables on a replica, which is then rebuilt. | 8.4.2 |

Not covered: the relay's pacing, the takeover of existing servers, the planner's side of a reuse, encrypted tablespaces, a real
power loss, and any run at 2 TB or at peak load.

# A fourth reading: the relay and 9.x

A model that had written none of it read all of `agent/transfer/relay/`, the relay's agent code and the clone protocol in
`engines/mysql/`. It also compared the driver's assumptions with 9.x. Oracle's repository and a fork of 9.x were both too large to
fetch, so 9.x was read in parts, from single files.

| Version | Read |
|---|---|
| 9.7.0, `mysql/mysql-server` at `c008bd32` | The clone plugin's donor commands (`clone_server.cc`) and the recipient's requests and replies (`clone_client.cc`). The donor's begin, ACK and end in `clone0api.cc`. Commit, the close of a log and crash recovery in `binlog.cc`. |
| A 9.x tree of unknown release, `percona/percona-xtrabackup` at `f92d0217` | The changes of stage in `clone0copy.cc`. The wait, ack and fallback paths of `semisync_source.cc`. |
| Oracle's `354d9a0e`, whose version file was not available | The scan of a crashed log, in `log_sanitizer_impl.hpp`. |
| 8.4.8, `xiebaoma/mysql-server` at `1744aad6` | The states and ACKs in `clone0apply.cc`, `clone0clone.cc` and `clone0copy.cc`, the status files, and the timeouts in `clone_protocol_service.cc`. |
| Oracle's `b5e4432c` and `e9a11a9c`, of earlier releases | `clone_server.cc`, and the connection and restart loop of `clone_client.cc`. |

No source was identified as 9.6.0, which is the server that the experiments used. Of 9.x, the recipient's side of InnoDB, the replication threads,
the privilege checks and the foreign key code were not read. For the driver's queries, the variables, counters, dynamic privileges, system columns,
thread names and stages of running 8.4.2 and 9.6.0 servers were compared instead. 9.6.0 has removed none that the driver queries.

## Replicas of 9.6 lost rows

That comparison showed the new variable `innodb_native_foreign_keys`, which is OFF: 9.6 handles foreign keys in the SQL layer. 22 statements then ran
against tables with `CASCADE` and `SET NULL`, each on new data.

| Primary | Replica | Result |
|---|---|---|
| 9.6.0, OFF | 9.6.0, OFF or ON | All five forms of `REPLACE` on a parent left different rows, with equal GTID sets and no error. In four, the primary kept child rows that the replica deleted. |
| 9.6.0, OFF | 8.4.2, as in a rolling upgrade | Three forms left different rows. A cascade from a trigger stopped the applier with error 1032. |
| 9.6.0, ON | 9.6.0, OFF or ON; 8.4.2 | Equal. |
| 8.4.2 | 9.6.0, OFF or ON; 8.4.2 | Equal. |

A failover would have lost those rows without a report. Only the primary's value matters, and only a start changes it. ON is now the default, and a
server that runs without it shows the option as pending. Rejecting OFF would have stopped the clusters whose stored spec has it. It is also what
puts cascaded changes in the log for change data capture. 9.7 was not run.

A copy that already differs shows no sign of it: the option is ON after a restart, and a clone inherits the difference. Comparing 2 TB is the
operator's decision, so a server of 9.6 or later warns and names the child tables of `CASCADE` and `SET NULL`. A file on the host could not end that
warning, because a clone omits it. The view `ackctl.foreign_keys_verified` replicates and is cloned. New clusters start with it.

## Other findings

| Setup | Observed | Fix |
|---|---|---|
| `replica_parallel_workers = 0` on 9.6.0 | The server starts with 1, but rejects 0 in `SET GLOBAL`. A change of the applier's mode failed after it had stopped the applier. | The driver clamps the count. |
| The first repair of a damaged relay log, on 8.4.2, with a backlog of two origins | The applier had skipped the last transaction of one and applied some of the other. The repair applied the skipped one over a newer row, without an error. | Only a backlog from the last source is received again. |
| The relay's ACK session is killed on the donor | Closing the relay left the data session running, because its `KILL` uses the ACK session. | None. The abort that follows a failed clone ended it. |

## Suspicions that were wrong

- 9.7 adds a fourth version of the clone protocol. It only adds a reply to INIT, which the relay copies like any other.
- The recipient's only requests are INIT, EXECUTE, one ACK for each stage and EXIT. A keepalive gets no ACK, so all recipients send equally many.
- InnoDB writes `#status_fix` only after a complete copy, so a rollback cannot pass for one.
- 9.7 still syncs prepared transactions before the binary log, and recovers only from a last log file that is marked as in use. `VECTOR` columns and
  libraries add no event type on 9.6.0. The later tree has a header event for large transactions, with which the cut of a tail has not been tried.
- The new statements of 9.x that were tried fail under `super_read_only`, except the automatic histogram, whose GTID is proved to be a no-op.
- 9.6.0 started with `innodb_log_writer_threads = OFF`, which [stalled commits on 8.4](mysql-scale-up.md#the-stall-of-104-ms). In 30 s with each
  value, one of 24 sessions had two commits above 100 ms. The machine was too busy for a verdict, so the default stays.
