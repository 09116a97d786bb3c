# Fast catch-up on MySQL

[Batches](batched-catch-up.md) have since replaced the unordered applier and the choice of its worker count.

## Problem

On separate 8-core machines a growth at 6,000 writes/s had not finished after 15 T, because replicas apply at about half the rate at
which the primary can commit. The target was 10,000 writes/s. **It is missed.** Catch-up is 1.5 to 2 times as fast, and a replica that
serves gains 24%, but the highest rate that [converged](#growths-under-load) is 7,000/s. [The record of measurements](earlier-measurements.md#mysql-catch-up) has the runs before that gain.

## Profile

One thread without fsyncs applies a single-row transaction in 100 to 140 µs, so 8 cores bound the rate near 60,000/s. With 64 workers
the machine spends 600 to 1,000 µs of CPU time on each, half of it in the kernel, while a third of its time is idle. An fsync took 0.4 to 2 ms.

I expected fsyncs to be the limit. They are not: without them, 77% of the sampled workers were waiting for the preceding transaction to
commit. Each worker must wake the next, which took 110 to 180 µs on these virtual machines, so the rate is at most 5,500 to 9,000/s.
The coordinator looked saturated at 95% of a core, but 70% of that was a spin for a free worker.

## Options

Transactions/s on a backlog of 200-byte inserts with a secondary index, with the fixture of `benchmarks.mysql_apply`: the mean and range of
six samples of 3 s, alternating on two machines. Rows with one figure for each machine had one sample.

| Syncs | Commit order | Workers | Rate |
|---|---|---|---|
| Both, as on a serving replica | Kept | 64 | 6,900 (6,200 to 8,400); in a second series 6,300 (4,900 to 8,100) |
| Both | Kept | 16; 128; 256 | 3,900 and 3,700; 6,800; 5,900 |
| Both, with a group commit delay of 2 ms | Kept | 64 | 6,500 and 4,500 |
| Both | Off | 64; 256 | 6,000 and 6,600; 10,100 and 7,100 |
| Redo log only | Kept | 64 | 7,000 (6,300 to 7,600) |
| None, and no redo write at commit | Kept | 64 | 8,800 (8,000 to 10,000) |
| The same | Off | 8 | 13,200 (11,500 to 14,300) |
| None, without log writer threads | Kept | 64; 8 | 7,300; 9,500 (second series) |
| The same (chosen for catch-up) | Off | 64; 8 | 7,600; 9,600 (second series). With 8 in the first series: 11,800 (10,400 to 12,600) |

The second series made me think that commit order did not matter, and the first version kept it. In a real resize at 6,000 writes/s it
applied about 5,500/s and never converged. On those live replicas, four samples each gave 6,000/s in order and 8,200/s without, at 8 workers.

Pinning the applier to 2 or 4 cores, pinning consecutive workers to one core, `SCHED_BATCH`, and idle-priority loops that keep the cores
awake all gained nothing or lost up to two thirds.

- **Catch-up** omits fsyncs and commit order. Omitting the redo write too gains 11%, but then a crash of the process alone would cost the copy.
- **Workers.** Eight win on cached data. On 2 TB with a cold buffer pool, many should win, which I did not measure. The agent therefore tries both.
- **Serving replicas** keep everything. Syncing only the redo log gained 2% and would need a flush before each removal proof. No syncs
  gained 28%, but one power failure would cost every replica. Without commit order, readers would see states that never existed on the primary.
- **After a crash**, the boot ID would not show a lost disk cache or a restored snapshot. The agent instead reuses an unsynced copy only if it has
  itself seen the process run on the same marker file.

## Serving replicas

The second attempt looked for gains that keep both syncs and commit order. The fixture is the same, and a sample is 2.5 s. Each row is the
mean of two samples on each of seven machines, in alternation. The slowest machine was a third as fast as the fastest in every row, so only
the means compare. `python -m benchmarks.mysql_apply workers=64 batch=1 batch=1,log_threads=0` repeats the main rows.

| Settings, with both syncs, commit order and 64 workers unless stated | Transactions/s | Gain |
|---|---|---|
| Defaults | 6,700 (3,500 to 9,500) | |
| Workers under `SCHED_BATCH` | 7,500 | 12% |
| The whole process under `SCHED_BATCH` | 7,400 | 10% |
| No log writer threads (another series, against 6,600) | 6,800 | 4% |
| **Batch workers and no log writer threads (chosen)** | 8,300 (2,800 to 12,900) | 24% |
| The same with 32; 128 workers | 6,500; 8,200 | |
| The same, with each worker pinned to a core | 6,300 | |
| The same, without the binary log's sync, 24 workers | 7,500 | |
| The same, without any sync, 12 workers | 9,400 | 40% |
| The same, without any sync or commit order, 8 workers | 10,500 (4,100 to 14,200) | 57% |
| Beside four busy loops: defaults; batch workers | 3,800; 4,500 | 18% |

The chosen pair cuts the context switches for a transaction from 15 to 11.5. My reading is that a woken batch thread no longer preempts
a waker that still holds their mutex. The first attempt had dismissed `SCHED_BATCH` on a few samples, and 12% is far below this noise.
The gain may be smaller on other kernels, because this one packs threads onto few virtual cores.

Without the log writer threads a commit sometimes [stalls for 100 ms](mysql-scale-up.md#the-stall-of-104-ms). The driver therefore uses both
settings only on a replica, from a backlog of 1,000 transactions until a minute after the last. In 4,700 switches of that variable under
load, the slowest took 47 ms.

These gained nothing that I could tell from noise, in 3 to 28 samples each:

| Idea | Transactions/s, against its control |
|---|---|
| A group commit delay of 5 ms with 128 workers; 20 ms with 256 | 6,400; 6,300 against 6,700 |
| No commit order, with both syncs and 32 workers | 6,900 against 6,700 |
| `replica_checkpoint_group = 8192`; `innodb_spin_wait_delay = 0` | 6,900; 6,500 against 6,700 |
| No global instrumentation in the performance schema | 7,500 against 6,700, but no gain when only the workers' was off |
| No memory instruments | 6,400 against 6,300 |
| Huge pages for `malloc`; also for the buffer pool | 6,100; 6,100 against 6,300 |
| `GTID_ONLY`, which saves the position update, a fifth of a worker's CPU time | 7,100 against 6,800 |
| Batch workers confined to four cores | 6,900 against 8,100 on all eight |
| One worker, or none, without any sync | 6,100 and 7,500, against 6,800 for the defaults |
| `guest_halt_poll_ns = 200000` in the guest kernel, on one machine | 7,000 against 7,000 |

I had taken the wake-up for the whole limit. A ring of threads passes a semaphore in 46 to 74 µs across cores and in 6 µs on one, yet neither
one core for all workers (3,400/s) nor polling idle cores helped. A transaction needs 130 µs of one thread, and 450 to 800 µs when threads share the work.

I built neither of the two protocol changes that I had considered:

- **A lagging replica that applies out of order while it is drained.** With its syncs, that gains 3%. Without them it must leave the ackers,
  which only the spare replicas can do, and it falls behind again when it returns. A cluster would be `ready` for moments and never converge.
- **Serving without syncs, with a recovery from InnoDB's GTID state.** It gains 13% over the chosen settings and still averages under 10,000/s.
  It needs a flush in each removal proof, and a repair of a binary log that can be ahead of InnoDB after a power loss.

## Restarts of the applier

A change of the worker count or the commit order restarts the applier. Starting 64 workers touches about 500 MB, which takes 0.3 to 3 s.

- The return to commit order could exceed `max_replica_lag`. The replica was then relaxed and restarted again, every 15 s near its limit.
  A relaxed replica now leaves commit order only beyond a lag of 10 s, so a second relaxation changes only the syncs.
- The trial of many workers included their start, so it favored few. The first window after a restart no longer counts.

## The slow catch-up was not the pacer

I had suspected that the pacer's smallest window starved an applier. In a trace of two new replicas, one applied 10,000/s and the other 4,000 to 7,000/s.
Both had the largest window within 3 s, and the slow one had 50,000 to 69,000 received transactions waiting throughout. Minutes before, its
machine had applied a local backlog at 3,700/s, where the others reached 5,500 to 8,400/s.

## Growths under load

```sh
python -m benchmarks.start_host agent DIR --host db-01 --controller-host ctl-01    # on each machine
python -m benchmarks.mysql_hosts db-0{1..5}:7400 --config DIR/client.toml --rate 6000 7000 --preload 600 \
    --control-duration 0 --warm-up-duration 0 --baseline-duration 15 --timeout 150
```

MySQL 8.4.2 grows from 2 replicas at K=1 to 4 at K=2, with 1 to 1.4 GiB of data, TLS and single-row inserts on 400 connections. The settings are the
defaults, except for a buffer pool and `max_log_size` of 4 GiB. Each instance has an 8-core virtual machine on shared hardware, which lost 0 to 50% of its time to steal.

**The target, ready within 90 s of the copy at 10,000 writes/s, is missed.** The highest rate that converged is 7,000/s, in two of five runs.
No rate in the table converged in every run, because the slowest of four replicas decides. The primary saturated at 11,200 to 15,500 writes/s, and
its serving replicas then applied 4,300 to 14,100/s. Every acknowledged row was read back from every instance, and each resize finished after the load ended.

| Writes/s | From the copy to `ready`, s | p99 before, ms | p99, ms | Worst 5 s, ms | Longest stall, ms |
|---|---|---|---|---|---|
| 6,000 | **no**, 43, 32, over 30, over 58, 29 | 24, 46, 26, 37, 25, 28 | 21, 67, 29, 38, 26, 29 | 32, 111, 85, 76, 29, 57 | 82 |
| 7,000 | **no**, **no**, **no**, 79, 34 | 40, 1,256, 20, 52, 46 | 33, **10,048**, 24, 49, 26 | 115, **failures**, 38, 92, 41 | 84 |
| 8,000 | **no**, **no** | 43, 394 | **1,233**, **3,308** | 1,331, 3,654 | 66 |
| 10,000 | **no**, **no**, **no** | 72, 51, 52 | 31, **3,834**, 61 | 45, 4,165, 116 | 47 |

- In the first run at 6,000/s the resize completed 52 s after the copy, but replicas still lagged. In the two runs marked "over", a slow copy left the load only that long.
- In the second run at 7,000/s, 1,123 of 1,049,211 writes failed. The primary's machine lost 20% to steal and was overloaded before the resize. No other run failed a write.

The commits range from 5080327 to ce2ac4d. I changed machines between series to avoid the slowest, and stopped five runs for a new series. Without the tuning, one run at
6,000/s did not converge, on a set of machines that included a slow one, so these runs do not isolate its gain. In four of the 16 runs a recipient's first attempt failed,
and it copied again. In the one that I examined, the chain had removed it for a slow link. Where a resize completed, `plan` was 39% low to 76% high, because catch-up near the applier's limit varies most.

## A resize with 15 GB

```sh
python -m benchmarks.mysql_hosts db-0{1..4}:7400 --config DIR/client.toml --workload production --rate 600 --connections 100 \
    --replicas 2 3 --preload 10300 --control-duration 0 --warm-up-duration 0 --timeout 700 --max-log-size 2048
```

The machines are the same, with 15.4 to 15.8 GB of data and the default cap of 200 MB/s. No run discarded a copy, failed a write or lost a row.
The donor's machine lost up to 21% of its time to steal. After the preload the load must pause for 5 minutes, or the disk reservation
assumes the preload's log rate and these disks of 24 GB are too small.

| Run | Copy, MB/s | Time, s | `plan`, s | p99 before, ms | p99, ms | Worst 5 s, ms | Longest stall, ms |
|---|---|---|---|---|---|---|---|
| The fleet's first clone of this data | 52.8 | 426 | **93 (-78%)**, with a warning | 9.9 | 17.8 | 41.8 | 65 |
| Second | 37.8 | 497 | 430 (-13%) | 11.6 | 15.1 | 53.1 | 77 |
| Third | 46.6 | 415 | 512 (+23%) | 13.4 | 15.3 | 28.9 | 61 |

`plan` is within 25% once a clone has been timed. Before that it can only assume the cap, and these copies reached a quarter of it.

| Phase | 16 GB copied, s | 2 TB, projected at the same rates |
|---|---|---|
| Setup (about 5 s), and the file, page and redo copy | 306, 433, 353 | 10.5 to 14.7 h, or 2.8 h at the cap |
| Recovery and start | 11, 6, 5 | 11 to 23 min, if the redo grows with the data |
| Catch-up, at 5,300 to 6,400 transactions/s (two samples) | 7, 2, 2 | 1 to 3 min |
| Warm-up of a buffer pool of 4 GiB | 102, 56, 55 | At most `warm_up_timeout`, 10 min |
| Raise of K | Under 1 | Under 1 s |

Three earlier runs had an estimate without the warm-up and the throttle's earlier law. They took 322, 376 and 454 s, and the last two were estimated
24% and 9% too low. The warm-up took 58 to 64 s of each, so the agent now times it. Each copy also ran near its minimum rate for 30 to 55 s, because
no pause could refute a back-off for a minute. The p99 ratios were 0.81, **2.39** and 0.77. One run at `--clone-rate 30` took 604 s, and p99
rose from 10.7 to **32.8 ms**, for a cause that I did not find. It has no estimate, because it first waited 53 s for disk space. The table has the code of eb69e6b.

## What remains

- A serving replica that is far behind after a backup stays durable, although a spare one could leave the ackers and catch up faster.
  It delays no resize that K other replicas make safe. With the real planner and a lag of an hour, growths, raises of K, shrinks,
  replacements and switchovers all completed, with 2 replicas at K=1 and with 3 at K=1 and K=2.
- Until a clone has been timed, `plan` assumes that a copy reaches its cap. The agents could measure the link instead.
- The choice between 8 and 64 workers is not measured on a cold buffer pool.

## Constants

| Constant | Value | Why it holds at 2 TB |
|---|---|---|
| Start of relaxed syncs | `max_replica_lag` | A short catch-up risks no copy. A long one has no time limit. |
| `FINAL_LAG_SHARE` | 0.25 | The flush covers only the logs' unwritten pages, not the data. If it takes too long, the replica is relaxed again. |
| `LIMITED_WORKER_COUNT` | 8 | It is kept only while it is measured to be faster. |
| `TRIAL_DURATION`, `FIRST_TRIAL_DELAY`, `RESULT_LIFETIME` | 4 s, 40 s, 300 s | The slower setting runs for 3% of the time, and the choice follows the warming of the buffer pool. |
| `MIN_UNORDERED_LAG` | 10 s | It is above the cost of two restarts, which depends on the worker count and not on the data. |
| `MIN_BACKLOG_COUNT`, `HOLD_DURATION` | 1,000, 60 s | They select settings that change neither durability nor order. |
| `_STOP_TIMEOUT` | 2 s | It ends only the agent's wait. The statement continues. |
| `MIN_DIVERGENCE_LAG`, `RATE_TOLERANCE` | 10 s, 1.1 | They select a message, and no step. |
