# Provisioning by progress

**Problem.** A finished clone was deleted when its first recovery took over 12 s. The agent reported its own failure to
connect as the instance's error, and the planner gave a new instance with an error 10 s. The agent also discarded a
clone by itself after 60 s without bytes. The simulator started in milliseconds, so no test saw either.

## Knowing that a recovery progresses

| Option | Result |
|---|---|
| A longer timeout | Not built. The redo of one clone has no upper bound. |
| Percentages in MySQL's error log | Not built. They depend on the log's verbosity, and cover one phase. |
| The process's I/O counters and CPU use (chosen) | It needs no session and works for both engines and for shutdowns. A process that spins looks healthy. |

After a restart the agent must tell a complete copy from a partial one without a session. I guessed that InnoDB's
`#clone/#status_recovery` marks completion. It appears only during the next start; `#status_fix` replaces
`#status_error` at the end of the copy. The conformance test caught that.

## When to give up a stalled clone

The end of a stall is unknown, so the planner waits as long as copying the same bytes again would take. The total delay
is then at most twice that of the best choice in hindsight. The stall timer is separate from the health timer: after a
partition of the whole host, the first report says "stalled" while the health timer is already old. With default
settings, a MySQL clone continued after a partition of 90 s between donor and recipient.

## The deadlock under DDL

With a loop that copies, rebuilds, renames and drops a table, the seventh clone hung. On the donor, one applier worker's
`ALTER` waited for the end of the page copy. The clone waited there for a prepared transaction. That transaction waited
in another worker for the `ALTER` to commit first.

| Option | Result |
|---|---|
| `clone_block_ddl` | Not built. One DDL statement would stop the donor's applier for 3 hours. |
| One worker, or no commit order, on a donor | Not built. The first cannot follow the peak, and the second shows readers states that never existed. |
| Kill the waiting workers once the clone sends nothing (chosen) | 25 of 25 clones finished, and the applier restarted twice. |

## The estimate

The page copy is the data times 1 - exp(-page write rate / copy rate). The redo is the log since the checkpoint plus
what is written during the page copy. Uniform writes are assumed, so a small hot set makes the estimate too long.
All runs were on MySQL 8.4 and tmpfs, on a shared machine with 32 cores, without an earlier large clone.

| Case | Load average | Estimate | Actual | Copy, recovery, catch-up |
|---|---|---|---|---|
| 15.9 GB at 200 MB/s, four clone threads | about 35 | 129 s | 87 s | 76, 7, 4 s |
| 15.5 GB at 200 MB/s, one thread | 130 to 150 | 123 s | 182 s | 121, 25, 36 s |
| 2.7 GB at 30 MB/s, two clones, one thread each | 110 to 170 | 296 s | 259 s | 182, 16, 61 s |

In the first run MySQL copied 254 MB/s for 70 s under a cap of 200, so the default became one thread. That copied 29.1 MB/s
under a cap of 30. In the second it reached only 161 MB/s on the overloaded machine, and the estimate assumed 1,000
transactions/s for catch-up where the replica applied 558. Large transactions now lower that assumption, which only
the third run includes. Redo was replayed at 23 to 58 MB/s, the start included, so the constant of 26 MiB/s is rough
until a cluster has timed a clone of its own.

## The redo archive at the peak

With its archiver suspended, a donor with MySQL's default capacity of 100 MiB stopped committing for the whole 224 s. With 512 MiB it wrote
131 MB of redo and finished its clone. A test keeps the second case.

`benchmarks.mysql_main_job` ran once with `--replicas 1 2 --data-gb 1 --update-rate 5500 --write-rate 50 --clone-mb-per-second 100`, which rewrites
20 MB/s, with a buffer pool of 2 GiB and the default capacity. It had three cores and tmpfs. One clone sufficed and no write failed. The growth took 74 s
against an estimate of 113 s, and p99 rose from 83 to **176 ms**.

## A recovery of a minute

I expected 870 MB of redo to take a minute. It took 16 s. In the same run I set `max_log_size` to 2.5 GB, below what
the growth wrote, and the primary's log reached 4.35 GB, because a running clone holds the log. The benchmark now
suspends a recovering server for a chosen part of the time. Running for 7% of it gave 48 s.
Running for 4% gave 76 s. In that run the two old replicas' logs reached 2.44 GB under a limit of 1.7 GB. The excess
matches what is written during the recovery, so I suspect that a recovering recipient holds the whole log.

The hold now covers only what a recipient lacks. With `--data-gb 2 --clone-mb-per-second 50 --update-rate 1500 --max-log-mb 2200
--warm-up-seconds 220 --recovery-share 0.03 --min-recovery-seconds 60`, on a memory file system of a shared 32-core machine, one run grew
from 2 to 4 replicas with first recoveries of 110 and 118 s and shrank again. It discarded no copy, none of 90,057 writes failed, and the
largest log was 2.36 GB under a limit of 2.2 GB plus whole files. p99 was 13.9 ms against a baseline of 10.8 ms.

## The limit of the redo archive

A clone archives at most 1,000 files of 1/32 of the redo capacity, which is 62.5 GiB with the default. It fails at its very end.

| Option | Result |
|---|---|
| A larger default | Not built. Every server would checkpoint less often, and recover for longer. |
| 3.2% of the free disk during each clone, so that the disk fills first | Not built. The recipient replays the log since the donor's checkpoint, which could then be 60 GB old. |
| Four times the redo since the clone's start (chosen) | With a capacity of 8 MiB, a clone finished with 252 MiB of redo in its page copy, and failed without the change. |

A burst in the page copy alone can still exceed it. The retry then expects the redo of the failed clone, and has its pages as a basis.

## The deadlock under XA

The clone also blocks new XA statements while it waits for prepared transactions. The blocked worker polls without a state of
its own, so the search for `Waiting for clone` missed it. The driver now looks for 2 s without a sent byte, a commit, or CPU time
and I/O of the workers that are not queued. With four XA sessions, eight growths took 6.5 to 11.7 s, and one met the deadlock.

My first test ran 16 XA sessions beside one clone, and passed without the fix. The test now holds the XA transaction with a table lock.

## Options of an empty recipient

`default_time_zone = "Asia/Tokyo"` needs the time zone tables, and the option of an installed plugin needs `mysql.plugin`. A list of such
options would never be complete. The empty server instead gets only those that a clone needs: file format, plugins, keys, TLS and paths.

## A clone that finishes unobserved

The record says that a recipient has no data until its agent reports a first start. Two faults took that for a fact.

- **Simulator seed 9302051.** The only acker was wiped, and its replacement's agent was killed. The clone finished anyway. After 10 s the planner replaced and discarded it,
  which left 26 acknowledged writes on the primary alone. None was lost. The model's check of a deletion trusted the same field.
- **Model seed 401105510.** An attempt finished just as the planner withdrew it. The next order moved the log hold past that copy, which cost a clone.

`may_have_usable_clone` now answers for the planner, the guard and the log hold. It is true from the order until the agent has confirmed the withdrawal.

| Option for the discard | Result |
|---|---|
| The full proof of rule 10 | Not built. It needs K appliers to catch up, so canceling a growth at peak load would not stop its clone. |
| Wait for a passed barrier and K connected ackers, and withdraw the order meanwhile to free the donor | **Chosen.** A copy that returns in time acks and restores writes. |
| Keep a copy that has failed to start, too | Not built. With one spare host it would block the repair. |

The model now checks what a discarded node holds. 6,000 schedules of the old planner did not trigger that check, so the regression test uses real processes. It fails on both engines without the fix.

A review then found that the kept copy stayed marked as failed after it had joined, which blocked a cluster without a spare host. That cause is now canceled like a loss.
