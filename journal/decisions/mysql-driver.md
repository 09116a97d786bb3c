# The MySQL driver

Figures are from MySQL 8.4.2 on a 32-core machine that other jobs shared (load average 20 to 67). They rank
options; none was repeated on a quiet machine.

## The switchover stall

The first switchover under sysbench through HAProxy stalled writes for 1.63 s, against a target of 1 s. I had
expected `CHANGE REPLICATION SOURCE` to be the cost; changing the source took 7 ms. The event log showed 1.03 s
between "make the primary read-only" and the promotion.

The cause is the plugin's ack receiver, which polls the replicas' sockets with a 1 s timeout and sees a change
only when the poll returns. On an idle primary three things wait for it:

| Waits for the poll | Change |
|---|---|
| `rpl_semi_sync_source_enabled = OFF` | The agent tries `super_read_only` first, and disables semi-sync only if that blocks. |
| The exit of a killed dump thread (1,011 ms) | Do not wait for the exit. `KILL` has closed the socket, so the replica cannot receive the next barrier. |
| The first ack of a new replica | None. Another replica's ack ends the poll. |

Starting 32 applier workers took 313 ms, so a primary now keeps an idle applier for its demotion. I made the
three changes together and did not time each alone. `benchmarks/mysql_switchover.py` then gave, in ms:

| Replicas, K | Stalls |
|---|---|
| 2, 1 | 446 327 219 224 224 277 |
| 2, 2 | 305 305 234 277 242 305 |
| 1, 1 | 287 218 340 214 282 1252 |

Through HAProxy the stall fell to 0.46 s. The 1,252 ms fits the same poll during the demotion: with one replica no socket is left to end it. I did not
trace that run, and found no statement that wakes the thread.

## The gate behind an account statement

`offline_mode = ON` blocked while a `CREATE USER` waited for acks, even on a session that was already open.
Reading variables, `KILL` and the semi-sync variables did not block. The statement checks a dynamic privilege,
which needs the ACL lock unless the session has an active role. An empty default role on the admin account fixed
it. The same lock blocks the replicas' logins, so nothing could ever ack that statement; the status now reports
blocked logins and the agent releases the commit.

## Reproducing Bug #109829

Two attempts failed. A commit group waits once, for its last transaction, so the subject must end its group. And
the ack array fills from the highest index, so every change of K reverses it. The test's order of acks follows
from both. It also waits 2 s after each ack, because of the poll above.

## Applier workers

`benchmarks/mysql_apply.py`, single-row transactions applied per second in three rounds of falling load:

| Workers | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 4 (MySQL's default) | 1,042 | 384 | 1,519 |
| 16 | 1,147 | 1,289 | 3,852 |
| 32 | 2,364 | 3,736 | 6,474 |
| 64 | 2,786 | 6,857 | 7,548 |

The default is 64. Local fleets use 32, where a server has 221 MiB resident. No round reached 20,000/s.

## Clone bursts

A clone limited to 8 MiB/s averaged about 20. I suspected the 4 MiB buffer, but 1 MiB changed nothing. The
thread count did. MiB copied in each second, one run each with a 1 MiB buffer:

| `clone_max_concurrency` | Samples |
|---|---|
| 16 (MySQL's default) | 31 19 16 9 8 80 19 9 0 9 18 17 |
| 4 (chosen) | 21 20 12 9 9 0 11 9 10 8 8 10 |
| 1 | 34 24 12 10 0 11 10 0 13 9 11 11 |

The initial burst remains at every setting.

## Other choices

| Choice | Alternative | Reason |
|---|---|---|
| Stop with SIGKILL | Close the gate, then SIGTERM | One path, also for a server that does not answer. The next start pays for recovery. |
| A fixed `server_id` and `replicate_same_server_id` | A new ID for each run | Acks are keyed by ID, so two runs of one replica would count twice. Without the second option a former primary with an old disk skips its own transactions. |
| Kill the applier to drop a partial transaction | `STOP REPLICA` | That waits 60 s for the rest. A plain `RESET REPLICA` afterward failed with error 1871; `ALL` works. |
| One deterministic certificate for each cluster | Distribute a CA | Agents already share the cluster secret. |

## Relay logs, kept sessions and filters, checked against the source

Models that had written none of it read `engines/mysql/`, the relay's chain, source, member and buffer, and the agent code that
drives them. They compared it with a fork's copy of the 8.4.8 source (`xiebaoma/mysql-server` at `1744aad6`), because Oracle's
repository is too large to fetch: commit and crash recovery, `read_only`, backup locks, `change_master`, the clone plugin, and
InnoDB's side of a clone. The 9.x source was not opened, so 9.x rests on the regression tests, which pass on 8.4.2 and 9.6.0.

### Lost or wrong data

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

### Stalls and discarded copies

| Setup | Observed | Fix |
|---|---|---|
| A promotion is prepared while workers commit in order | Enabling `super_read_only` deadlocked with them, and the retry slept for 1 s. | The applier pauses meanwhile. |
| A client abandons a write transaction at a switchover | Its session was never idle, so its row lock blocked the former primary's applier, and nothing ended it. | It ends at `drain_timeout`. |
| A stalled log reader, or a backup | No purge removed the oldest file, so the disk would fill. | On an exhausted disk the agent ends the readers that are behind, and a backup of the primary. |
| The receiver pauses for disk space during a backup | The applied relay log stayed after the backup, so the pause would never end. | The agent rotates the relay log. |
| `RESET REPLICA` without a later start | `START REPLICA SQL_THREAD` failed with error 1871 at every attempt. | The driver creates the channel again. |
| Thousands of readers queue behind an `ALTER` | The search for the applier's blockers was quadratic. | It selects the workers' requests first. |

### A clone that cannot start while every applier has failed

The scenario with a tablespace at an absolute path timed out once in three full runs. A chain began 3 s before the donor's scan reported
the tablespace. Its two recipients shared a file system, so both used the donor's path for that file, and one failed with error 1086.
The other completed, and then aborted at every start in the clone's roll-forward (`Invalid File State: 0`). That file was in its list of
files to replace. The logs do not show the deletions; presumably the failed recipient removed the staged file, and `DROP TABLESPACE` the original.

The check for omitted data needs a running server, so it did not discard this copy. The planner kept it for `replace_after` (600 s), because
the 10 s timeout for failed appliers covered only members with data. Its clone order also reserved the only donor, so the other recipient
could not retry. That timeout now covers a new copy whose start has failed. A start that progresses or stalls keeps its timeout, as does a
failed one while any applier works: an operator may repair it sooner than a clone of hours ends.

### Suspicions that were wrong

- A cut of the log under 32 writers, with savepoints and a rotation every 4 KiB, left the GTID set and the checksum equal to the
  replica's, in 5 of 5 cuts on each series.
- Three SIGKILLs of a relaxed replica with unordered workers, under 32 writers, left its checksum equal on each series.
- Of 37 groups of statements on a read-only 8.4.2 replica, only one logged a GTID that is not proved to be a no-op (see below).
  Read-only XA transactions, temporary tables and writes to `performance_schema` log nothing.
- An `ALTER` of hours does not run into the donor's limit of 30 minutes for a change of stage: it blocks that change only while
  it finishes an index.
- The donor's data depends on no content of an ACK but its stage and error code, so merged ACKs are valid for every recipient.
- Recovery reads only the last log file, and only if it is marked as in use, as the cut assumes.

A later reading of the changes of 0.4.0 had more wrong suspicions, each tried on 8.4.2 and 9.6.0:

- A removed filter might get a new time when its channel is created again, and so cost a healthy copy. Three kinds of rules did not, after a restart of
  the applier, `RESET REPLICA`, `RESET REPLICA ALL` and a restart of the server.
- The drain still refuses a reader under a global `sql_mode` of `ANSI`, or of `NO_BACKSLASH_ESCAPES` with `PAD_CHAR_TO_FULL_LENGTH`.
- `innodb_log_writer_threads = DEFAULT` restores the value that 9.6.0 computed at its start. Only a test had assumed that it is ON.

### Not fixed

| Finding | Evidence |
|---|---|
| A relay log that is lost while the agent is down, or that held only what arrived since the last poll, is not noticed. Nor is a filter that is set and removed in such a period. | Reading |
| The first clone after a donor's start needs the backup lock. It waits for a running DDL statement, blocks later ones meanwhile, and fails without data. The retry can use the primary. | Source |
| `RENAME` or `DROP` of the table that a donor is sending waits while the chain is stalled. On a primary that blocks the table. | Source |
| `SET GLOBAL log_bin_trust_function_creators = 1` on the primary alone stops every applier at the next `CREATE FUNCTION` without a characteristic. The status shows only the coordinator's general error. | 8.4.2 |
| A privileged session with `binlog_format = STATEMENT` logs its temporary tables on a replica, which is then rebuilt. | 8.4.2 |

Not covered: the relay's pacing, the takeover of existing servers, the planner's side of a reuse, encrypted tablespaces, a real
power loss, and any run at 2 TB or at peak load.
