# The time of a growth outside its copy

## Problem

In [the reference run](where-the-time-goes.md) the start, recovery, catch-up and warm-up took 87 s, or 0.66 T. The recipients' error logs divide that time:

| Part | Seconds | Cause | Roofline |
|---|---|---|---|
| Start | 6.5 | An initialization, a start, and then two relays, one after another | About 1, with a prepared directory |
| Recovery: start and fixups | 1.4 | | The same |
| Recovery: parse 151 MB of redo | 2.9 | The donor's checkpoint age, at `innodb_io_capacity = 200` | The same: one thread |
| Recovery: read and change 92,189 pages | 5.3 | | 3, at 500 MB/s |
| Recovery: write them twice, and empty the pool | 11.2 | One thread encrypts and submits each page | 6, at 500 MB/s |
| The wait for an encrypted clone's first checkpoint | 4.2 | Three or four of InnoDB's ticks of 1 s | 1 to 2 |
| The load of 4 GiB, from the end of the recovery | 52 and 59 | One read at a time | 5: 74 µs of CPU for each page, on 4 cores |
| Return to MySQL's applier | 0.5 to 1.1 | [64 workers](batched-catch-up.md#the-pause-after-the-batches) | |

**The catch-up was not on the critical path.** It ran beside the load and ended 26 to 33 s before it. Batches continue until the load ends by design,
because a replica at peak load can follow only in batches.

The catch-up's 100 MB/s of writes were largely ours. The logs have two or three flushes of 26,000 to 31,000 pages, each 4 to 6 s long. We raise `innodb_io_capacity` during a load,
and InnoDB then flushes everything as soon as a tenth of the pool is dirty.

## Changes

All figures are from MySQL 8.4.2 on 4 cores of a machine with a load average of 80 to 110. The variants alternated. None is a full-size growth.

| Change | Before | After |
|---|---|---|
| Lookups on four sessions beside InnoDB's load: 60,164 encrypted pages on ext4 on a loop device, from the server's start | 7.7, 7.2 s | 4.0, 3.9 s |
| Their cost in CPU, the server's and the new process's | 3.9, 3.8 s | 5.9, 6.4 s |
| Dirty page limits of 0 while the first checkpoint is awaited | 2.6, 2.6 s | 1.5, 2.0 s |
| At least 50 ms between batches that end early: CPU of the server and the worker, for 5 s at 300 transactions/s | 1.73, 1.70 s | 1.09, 1.00 s |
| Late flush thresholds during a load | The flushes above | Not measured |
| A second load only after 5% of new pages | | Not measured. It keeps a faster first load from causing a second. |
| The relays start while the empty server does | | Not measured. At most that server's start, 1.0 to 1.4 s. |

The lookups had a start delay of 0.4 s in those runs, which is now a minimum list size, and the interpreter must start too. So a larger pool should gain more.

### Loading pages through SQL

No statement reads a page by its number, and InnoDB has one load thread.

| Option | Result |
|---|---|
| Scan the tables that are mostly listed | Not built. It costs CPU for each row, and helps only where the pool is nearly as large as the data. |
| Load only the recently used part of the list | Not built. It would shorten the benchmark, whose donor has just started, and leave a real working set partly cold. |
| **Take each listed leaf's key from its parent page, and look it up (chosen)** | It reads about one inner page from the file for some hundred leaves, and reuses the batches' key formatting. |

InnoDB's load still runs and decides when the warm-up ends, so an index that the lookups cannot decode is only slower. They start at the highest tablespace, and InnoDB at the lowest.

A search for a leaf's lowest key descends into the preceding leaf, so the last column is incremented. With every third leaf of seven indexes listed, the lookups loaded 281 of 282 listed pages and 6 others.

- The first test read whole indexes. Its new tables had no statistics yet, and `ANALYZE TABLE` ended that. `max_execution_time` limits such a scan to 1 s.
- I had built support for partitions, but `INNODB_INDEXES` has no rows for them.

### What did not help

- I took the wait for the checkpoint for an effect of `innodb_io_capacity = 200`. With the default it was still 3.7 s in a growth. InnoDB flushes a few dirty pages only after a second
  without activity, the purge dirties more at 0.9 s, and the checkpointer then needs its own tick. Setting `innodb_redo_log_capacity` does not wake it.
- A crash recovery of 23,859 pages took 5.2 s, with 747 MiB of writes. `innodb_doublewrite = DETECT_ONLY` gave 4.8 s and 377 MiB, 16 write threads 4.7 s, and `innodb_doublewrite_pages = 512` 9.8 s, in one run each.
  I did not adopt the first, because I have not shown that a copy survives a kill in that mode. It is worth that proof where the disk is the limit.

## The flush of encrypted pages

The flush was the largest part of a recovery, and I took it for the disk's work. But a recovery of 37,430 pages used 19 s of *system* time, and only 4 s with one buffer pool instance.
InnoDB encrypts each page into one of 128 buffers, and holds that buffer until the write has ended. `os_alloc_block` calls `sched_yield` 384 times before it allocates another.
MySQL 8.4 has a page cleaner for each instance, here eight, and each writes batches of 128 pages. That also explains why 512 pages were slower above.

Each row recovers the same encrypted clone with MySQL 8.4.2 on 4 cores, on ext4 on a loop device, while other cores were busy. A value is one run.

| Options | Flush, s | Start to connections, s | User + system CPU, s |
|---|---|---|---|
| Defaults | 6.2, 6.8 | 11.0, 10.6 | 28.3, 30.5 |
| **`innodb_doublewrite_pages = 16` (chosen)** | 2.0, 1.8 | 6.2, 5.6 | 11.0, 10.1 |
| 8; 32 pages | 2.1; 3.3 | 5.8; 6.8 | 8.9; 16.4 |
| 1; 2; 4 page cleaners | 2.8; 4.2; 3.6 | 7.0; 8.3; 7.2 | 9.1; 14.1; 16.8 |
| `innodb_doublewrite = DETECT_ONLY`; `OFF` | 5.6; 3.7 | 10.6; 8.5 | 26.9; 14.2 |
| 8 doublewrite files | 5.9 | 10.3 | 26.8 |
| On the machine's virtual disk: 128; 16 pages | 6.0; 3.9 | 10.1; 8.2 | 27.1; 15.1 |
| The same with one instance | 3.0; **4.6** | 9.2; 10.9 | 9.8; 10.1 |

The last row is the cost: smaller batches need more fsyncs, and one cleaner has no spin to save. MySQL gives several instances to any large pool on 8 cores or more.
In the reference growth at a quarter of the size, on 6 shared cores, the recovery took 10.8 and 11.5 s before, and 7.9 and 10.1 s after. The growths took 58 and 58 s, and 53 and 59 s; other pacing changes and other load lay between them.

The variable is read-only, so the server keeps it. A start with fewer pages truncates the doublewrite files before it has repaired torn pages from them.
Only an instance that was initialized with the option therefore gets it, and only until the user declares a value: the removal of that value would otherwise lower it to 16.

### The wait for the first checkpoint

It is still about 3 s of each encrypted growth. Two attempts failed.

- **Lookups during the wait** (2a6ac71e, reverted in e64cf690). A load of 1 GiB ended 3.7 s after the start instead of 9.7 s, but the wait rose from 3.2 to 5.8 s, and ended after the load.
  Probably the queries count as activity, which suppresses the idle flush, while adaptive flushing does nothing at a constant LSN. A large pool would have delayed its catch-up by minutes.
- **Waiting only for the end of the cloned redo**, which the error log names. The checkpoint was there after 0.6 s instead of 2.6 s. A recovery parses from the start of the checkpoint's block,
  so it might still meet one of the donor's key records. I did not rule that out, and did not build it.

Four changes of the initialization's options (no syncs, one rollback segment, no persistent statistics, fewer threads) each left it at 2.3 s on tmpfs.

### Small growths

`benchmarks.reference CASE --size small --set io_capacity=200 neighbors=none`, once each, with all hosts on 6 cores of a busy machine. The fixed phases dominate every case.

| Case | T, s | Start | Copy | Check and recovery | Catch-up and warm-up | Total | `plan` | Copied / data | Data / link bytes |
|---|---|---|---|---|---|---|---|---|---|
| `idle` | 0.5 | 5.8 | 0.9 | 5.0 | 1.1 | 12.8 | 11 | 1.00 | 23 |
| `regrow` | 30 | 5.6 | 7.7 | 5.8 | 1.9 | 21.0 | 14 | 1.20 | 9.9 |
| `grow-to-8` | 29 | 9.9 | 10.1 | 7.3 | 5.4 | 32.7 | 15 | 1.13 | 6.5 |
| `uniform` | 31 | 8.4 | 12.7 | 8.0 | 8.0 | 37.1 | 22 | 1.30 | 4.8 |
| `incompressible` | 26 | 7.7 | 16.1 | 5.2 | 2.8 | 31.8 | 29 | 1.20 | 1.6 |

## What remains

- Recovery follows the donor's checkpoint age, which the redo capacity bounds. At 2 TB it is a small part of T, but at the reference size it alone is about 0.15 T, so 0.3 T is out of reach there under load.
  A flush on the donor would turn those 92,189 pages into about 300 MB on the link and 3 GB of writes beside a serving replica.
- The initialization takes 2.4 s. A template needs invalidation by version, options and secrets, and does not help a host's first clone.
- A replica could ack, and K could rise, before its warm-up ends. It would then leave the batches early, and a failover could promote a cold copy. `ready` would not come sooner.
- The lookups take no CPU grant. One session for each core averaged 1.6 of 4 cores over the whole load.
