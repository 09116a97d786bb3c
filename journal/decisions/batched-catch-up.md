# Catch-up in batches

## Problem

[Tuning MySQL's applier](fast-catch-up.md) ended at about 10,000 transactions/s on 8 cores, and no growth at 10,000 writes/s had completed.
The cost is for each transaction: a GTID, a position update, a log write and a commit. A prototype that sent 500 transactions in each
`BINLOG` statement on one session reached 43,000 to 49,000/s.

The measurements that were taken while the first version was built are lost. Every figure here is from a later run.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where do the events come from? | A dump connection of the worker's own, which never acks | The relay log can be encrypted, and MySQL would own its position. |
| Who decodes the rows? | MySQL. The worker regroups events and removes their checksums after verifying them. | Generated SQL would need every type's semantics, and would fire triggers. |
| How are the GTIDs recorded? | Each batch inserts them into `mysql.gtid_executed` in its own transaction. The end of a run adds them to `gtid_purged`. | Recording them only at the end would cost the copy after any killed process, which at 2 TB is hours. |
| What keeps both appliers from running? | The run removes the channel, and the worker's session holds a user lock. | With a stopped channel, one `START REPLICA` would apply transactions again. |
| How is cold data handled? | Read-only sessions look up each batch's keys first. | Enough writing sessions to hide the reads would need a dependency analysis of keys. |
| What if replicas cannot follow afterwards? | An outpaced replica that has caught up once and received the barrier lets K rise. | Waiting for its lag never ends, and an ack needs only the receiver. |

## What the proof found

The differential test applies seeded transactions with both appliers on 8.4 and 9.6, and compares rows, checksums, auto-increment counters and
`CHECK TABLE`. It also asserts which GTIDs were batched, so that a fallback cannot pass for a batch.

- An applier computes stored generated columns again, so a batch must restore each transaction's `sql_mode`, time zone and `lc_time_names`.
  A change of these, or of a row event's flags, starts a new `BINLOG` statement inside the batch.
- `BINLOG` clears the protocol's flag of further results, which would hide the error of a later statement. It therefore ends its query.
- **A review found lost GTIDs.** The insert wrote an interval only if the batch had its last GTID. A log can have GTIDs out of order, such as
  that of a replica that release 0.3 caught up without commit order and later promoted. A batch that only filled a gap then committed rows
  without their GTIDs. The seeded transactions had ascending GTIDs, so they could not show it. A test now has them out of order.
- A prefetch query counts no row for an `ENUM` that is given by number. The handler counters show that the index entries are read, and
  that only the filter rejects them, so the prefetch works.

Seeds 1 to 5 of the differential test pass on both series. So does the test that kills the worker, its statement, the server and the agent, and
that interrupts each query of a run's start and end.

## Power loss

During a growth at 6,000 writes/s, I suspended one recipient's processes 2.5 s after its worker had started, and the other's within milliseconds of the removal of its
unsynced marker. About 55 s later both virtual machines lost their unsynced writes, which the hypervisor's fault covers for about a minute. The first copy was declared
`wiped` and cloned again. The second had already begun to ack, kept its data and caught up. None of 1,242,181 writes failed, and all five
checksums were equal. This was one run of each case.

## Rates of one session

`python -m benchmarks.mysql_apply` on three 8-core virtual machines, in transactions/s. A semicolon separates the machines. The first series
preceded the binary character set, and ran the variants from left to right.

| Workload, series | Batches | 8 unordered workers | 64 unordered | 64 ordered |
|---|---|---|---|---|
| Inserts, first | 69,987; 51,304; 40,596 | 18,999; 9,988; 13,139 | | 13,358; 11,861; 9,038 |
| Inserts, second | 47,014, 42,960; 42,629, 62,210; 34,690, 47,881 | 13,495; 14,322; 9,394 | | 10,629; 11,405; 9,363 |
| Production, first | 17,318; 23,766; 16,201 | 5,967; 10,138; 7,490 | | 5,042; 10,267; 6,486 |
| Production, second | 21,780, 20,131; 19,982, 21,051; 17,160, 18,691 | 10,319; 9,605; 6,570 | | 9,610; 8,816; 6,096 |
| Cold inserts, first | 22,808; 16,962; 15,588 | 13,644; 9,330; 7,196 | 11,567; 9,373; 6,648 | 10,979; 6,228; 5,486 |
| Cold production, first | 2,003; 3,137; 2,193 | 2,896; 3,832; 3,408 | 3,221; 3,925; 2,545 | 3,806; 4,498; 2,579 |
| Cold production, second, in the order ordered, batches, batches, ordered | 3,969, 3,907; 4,403, 4,699; 2,906, 3,556 | | | 4,277, 3,930; 4,202, 3,612; 2,438, 3,420 |

### Cached data: one core

On the production workload the applying thread used 94% of a core, and the worker 78%. Of that thread, 75% is the application of row events,
and 27% is B-tree searches alone. The parser took about 7% for decoding and converting the base64 text as UTF-8, and a binary
`character_set_client` cut that to 3%. That gain is from profiles, and is below the noise of the rates.

**Three times MySQL's applier is missed**, at 2.1 to 2.8. Even without any cost outside the row events, the gain would be a third. More needs
[several sessions](#several-sessions).

### Cold data: the disk

I took the first series for a prefetch that was too shallow. It was not. Both appliers read 2.5 pages and write 2.6 to 2.9 for each
transaction, and wait for a free page 0.3 to 0.5 times, so the eviction of dirty pages limits both. One sample each:

| Change | Rate | Unchanged batches; MySQL's applier |
|---|---|---|
| 64 sessions with 8 keys in a query; 128 with 4 | 3,341; 2,926 | 3,416; 3,514 |
| Batches of 64 KiB, one more queued, and 64 sessions; 32 KiB and 16 sessions | 3,407; 3,264 | The same |
| `innodb_lru_scan_depth = 2048`; `innodb_old_blocks_pct = 80` | 5,056; 5,567 | 5,249; 4,729 |
| `innodb_old_blocks_time = 0` | 6,655 | The same |

I kept the constants. The last setting probably helps only because a page leaves a pool of 128 MiB within a second, so I did not adopt it.
Batches did not change between the two series in any way that concerns the disk. On two machines the first series rose with each variant, so I suspect
the disks' recovery from the setup, which I did not confirm. The agent's comparison of both appliers covers the case in a long catch-up.

### The tuning that remains

Batches beat the unordered applier on three of the four workloads, and on the fourth the ordered one is about as fast. The unordered mode and
the choice between 8 and 64 workers are therefore removed. `backlog_tuning` stays, because serving replicas never use batches:

| Production workload | With the tuning | Without |
|---|---|---|
| A serving replica | 7,179, 7,784; 7,278, 6,534; 3,725, 5,397 | 6,424, 6,489; 6,403, 5,865; 3,914, 4,281 |
| Batches | 20,956; 20,517; 17,926 (means) | 20,790; 22,074; 17,522 |

It won five of six pairs, by 14% in the mean, and does nothing for batches.

## Several sessions

### Roofline

With one session, at 20,000 production transactions/s, the server's thread spent about 47 µs on each and the worker 39 µs. So more sessions alone
could reach only 26,000/s. Both had to shrink, and 40,000/s allows 25 µs for the worker and for the busiest session. A transaction has 7 events and
890 bytes, so neither the network nor memory is near a limit.

### What may be reordered

| Unit | Result |
|---|---|
| A table with a primary key, only B-trees and no foreign key | Chosen. It needs one catalog query for each table and no key, so collations, unique keys and gap locks cannot matter. |
| Parts of a table into which a batch only inserts | Built in a527c1d, removed in 08c745e. See the next table. |
| Rows by a hash of the primary key | Not built. The worker would have to decode every row, and it is already the limit. |

### Each change by itself

One run each, on one machine, in thousands of transactions/s, with the start of the worker included. The base is a527c1d, with batches of 512 KiB and inserts in two parts.
Another machine gave 29.4, 28.9, 23.3, 26.3 and 23.9 for the first five production rows, so differences of a tenth are within the noise.

| Change from the base | Production | Inserts | Pages created, production |
|---|---|---|---|
| None | 29.8 | 50.7 | 8,377 |
| Reads of 32 KiB instead of 256 | 26.1 | 37.3 | |
| Batches of 1 MiB | 31.5 | 56.5 | |
| Batches of 2 MiB | 32.0 | 58.7 | |
| Inserts in one part | 31.6 | 48.7 | 7,307 |
| Inserts in three parts | 32.3 | 52.1 | 8,693 |
| No merging of neighboring row events | 27.0 | 49.9 | |
| One session | 23.0 | | |
| 256 events between yields instead of 64 | 29.0 | | |
| The previous code | 20.3 | 43.5 | |

With stored statements instead of XA, two parts gave 46.6 against 42.2 for inserts, and 24.1 against 23.4 for production. That did not pay for
pages that stay partly empty. Batches of 1 MiB gave 48.5 and 26.2 there. A shortcut for a repeated `BEGIN` showed no gain that I could measure.

### An atomic commit

A killed process should not cost a copy of 2 TB, so the sessions must commit together.

- **XA lost rows** (a527c1d). Each branch prepared, the commit of the GTIDs decided, and recovery used `XA RECOVER`. It passed the differential test and every
  kill of the worker. I had assumed that a prepared transaction survives a restart. With `sql_log_bin = OFF` it does not, on 8.4 and 9.6: only the binary log's
  commit path marks it as prepared in the coordinator, and recovery rolls back the others. A test that kills the server in each phase found it at once. The test
  with random kills failed on only one of the two series. XA would also have raised the counters by which a switchover detects XA clients.
- **Stored statements** (1f6436c). The coordinator commits the other sessions' statements with the GTIDs, each session deletes its row as it commits, and recovery
  repeats the rest. Those rows are sent twice, so the coordinator takes the largest table.
- A file for the statements would have needed its own encryption, and still a marker in each transaction.

The differential test now has a second workload on few keys: hot rows, swaps of unique keys, key updates, equal keys with different bytes, prefix keys, reinserted keys, and
cascades within and across databases. Other tests end the worker in each phase of a commit and then kill the agent, the server or the recovery, and make one session fail or wait for a lock.
They fail if the recovery skips the stored statements, or if a parent table counts as independent. I did not repeat the power loss, after which such a copy is still discarded.

### Results

Thousands of transactions/s on three further machines. On the production workload, the previous worker and the new one alternated. The figure in parentheses omits the first quarter of the backlog.

| | First machine | Second | Third |
|---|---|---|---|
| Production | 22.7, 18.9, 19.4 (25.6, 21.7, 22.7) | 29.8, 32.1, 34.1 (34.0, 37.0, 40.9) | 29.9, 31.4, 29.6 (34.7, 38.3, 36.1) |
| The previous worker | 14.2, 11.4, 13.8 (15.0, 12.6, 14.6) | 22.0, 26.6, 22.3 (24.8, 29.0, 25.2) | 15.7, 19.4, 17.0 (16.7, 21.1, 19.6) |
| MySQL's applier, in that series; before it | 2.2; 4.2 | 8.9; 6.6 | 5.7; 5.0 |
| Inserts | 35.5, 36.4, 40.3 (39.7, 39.3, 44.8) | 46.9, 48.8, 57.7 (51.8, 54.3, 64.1) | 42.8, 57.2, 40.1 (44.4, 64.3, 45.6) |
| The previous worker, earlier; MySQL's applier | 36.1; 4.3 | 43.5; 8.9 | 34.8; 6.3 |
| Cold production | 2.41, 2.46, 3.11 | 4.19, 4.10, 4.73 | 3.06, 3.39, 3.83 |
| MySQL's applier, alternating | 2.19, 2.07, 2.13 | 3.72, 3.80, 3.64 | 2.57, 3.09, 2.95 |

The worker now uses 82 to 92% of a core, and each of the two sessions 70 to 79%, so 40,000 production transactions/s would need both a native parser and a division by key.
About half of the worker's time is the loops that split and parse events. Inserts into one table still use one session, and gained nothing on the first machine.

On cold data I changed nothing but the sessions. Single runs on the first machine, where batches reached 1,384/s and MySQL's applier 1,252/s: cold batches of 512 KiB gave 1,700, and
`innodb_doublewrite = DETECT_ONLY` gave 2,155 and 1,557. I did not adopt the latter, because I could not show that every page written without it is on disk before the copy counts.

A review of this design found a loss: a host's shutdown deletes the unsynced marker also when the server is dead, and only that marker triggered the recovery. The table now triggers it too (b4e91f4).

## The pause after the batches

A replica applied nothing for about 3 s when it returned to MySQL's applier. Timing each statement against an idle primary explained up to 2.1 s of it:

| Step | Log file of 8 MB | Of 108 MB |
|---|---|---|
| `START REPLICA SQL_THREAD` | 0.42 s | 1.34 s, after more writes |
| The first transaction arrives, because the primary scans its current log file from the start | 0.06 s | 0.24 s |
| The receiver restarts to ack, and the primary scans again | 0.07 s | 0.48 s |

The first step grows with the workers: 0.42 s for 64, and 0.03 s for 4. A loaded primary presumably scans more slowly. I changed nothing: a serving replica needs its
workers, the channel must not exist during the batches, and the replica may ack only after its flush.

## Growths under load

[Performance](../../docs/performance.md#mysql-catch-up) has the command and the three main series. K rose in all 16 runs that finished, 7 to 21 s after the
recipients' start. These were the others:

| Load | Until K rose, s | p99 before; during, ms | Failed writes |
|---|---|---|---|
| 10,000 inserts/s on 400 connections, with a primary that committed 6,000 | 13 | Failures in both | 41% |
| 3,712 inserts/s, 90% of the saturation of a primary with about 40% of steal | 10, 8, 7 | 114, 392, 36; 52, 241, 40 | 0 |
| 5,789 production writes/s on 800 connections | 14, 12, 18 | Failures, 7,847, 6,883; failures | 37%, 36%, 37% |

- I first suspected a regression of the primary's rate. A switchover to a machine without steal, and 800 connections, raised it from 4,124 to 12,814/s.
- The production load reached 6,433/s for 10 s on 800 connections, but could not sustain 90% of that even before the resize. On 200 connections it could.
- In the first run at 10,000/s, p99 began to rise when the recipients attached, and stayed above 2 s with four replicas. I read this as the primary's
  capacity with two more dump threads and K=2. `plan` does not predict it.
- A new replica applies nothing for about 3 s when it returns to MySQL's applier and begins to ack, and is often drained at once. [Its cause](#the-pause-after-the-batches) is above.

## Constants

| Constant | Value | Why it holds at 2 TB |
|---|---|---|
| `BATCH_SIZE`, `MAX_TRANSACTION_SIZE` | 1 MiB, 4 MiB | They bound the worker's memory and a rollback, whatever the size of the data. |
| `BATCH_TIMEOUT` | 3 s | A slower batch is rolled back, and MySQL's applier has no timeout. |
| The interval between trials of the other applier | 5 minutes, doubled whenever batches lose | Each trial of batches discards the relay log. A catch-up of 3 hours now has 4 such trials instead of about 35. |
| The retry delay | 0.5 s, doubled by each short run | Each run discards the relay log. With the first limit of 300 s, a load with frequent XA would have received its whole backlog again every 5 minutes. |

## Checked against the source

A model that had written none of it read `batches/` against 8.4.8: `mysql_client_binlog_statement`, `Rows_log_event::do_apply_event`, the filters for
functional indexes and generated keys, the search for old dump threads, and `log_slow_applicable`. It did not read 9.x, the row lookups or the GTID table's
compression. The experiments ran on 8.4.2 and 9.6.0.

**Rows reached the general and slow logs.** Both held each `BINLOG` statement, also on an encrypted cluster. The marker tests missed it, because those logs
were off and the rows are in base64. The worker's sessions now set `sql_log_off` and the largest `min_examined_row_limit`, which unlike `long_query_time`
also covers `log_queries_not_using_indexes`.

Suspicions that were wrong:

- The binary client character set might change how a table's expressions are parsed when a batch opens it first. Non-ASCII names, generated columns,
  defaults, checks and list partitions gave the same rows as the source and the native applier.
- MySQL skips rows whose table ID has no map, without an error. Each statement carries the map of each of its rows.
- A batch has no GTID event, so the source's version is undefined. The filter for functional indexes takes that for a current version, and the
  differential test has such an index and a generated key.
- The worker has its replica's `server_id`. A dump thread without a UUID replaces only another one without a UUID.

### The several sessions

Another model that had written none of it read the division by table, the commit and the recovery, with the agent's code that changes a role or stops a host.
It read no further source of MySQL, and ran its experiments on 8.4.2 and 9.6.0.

**A host's shutdown could lose rows whose GTIDs were committed.** `agent --stop-instances` gives the connection, and so the repetition of the branches, 2 s.
It then kills the server in any case, syncs, and deletes the unsynced marker. The next connection looked for branches only if the marker existed. With that
sequence, one of a transaction's four tables had its row on both series, the GTID was executed, and the copy reported itself as synced. The table is now the
evidence: every connection completes the branches that it holds. That also drops an empty table that a backup had kept, at the next start.

Suspicions that were wrong:

- A parent might count as independent if its name differs from another table's only in case or in an accent, if it was created after its child, or if it was
  renamed into another database. The catalog query was right for each, with `lower_case_table_names = 0`.
- A trigger might fire again. 300 updates that move rows between partitions and fire a trigger gave the source's rows.
- The deleted statements might make the table grow with the backlog. After each of four backlogs of 96 MB it had 5 MiB on one series and 7 MiB on the other.
  A long snapshot on the replica, which stops the purge, was not tried.
- A branch that always fails might let the copy go on. The return of the fsyncs, a change of the source and a new connection all fail, so it neither acks nor
  counts as a copy. A test now covers that.

In one run on a busy machine, a kill of the server right after a status undid a GTID that the status had shown. The likely cause is that InnoDB makes a commit visible
before it writes the redo log. The rows are in the same transaction, and such a copy counts in no proof. The test now waits for the worker's reply to `COMMIT`.
