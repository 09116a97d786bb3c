# Fast catch-up on MySQL

## Problem

On separate 8-core machines a growth at 6,000 writes/s had not finished after 15 T, because replicas apply at about half the rate at
which the primary can commit. The target was 10,000 writes/s. **It is missed.** Catch-up is now 1.5 to 2 times as fast, but a replica that
serves still follows only 5,000 to 7,000/s there. [The record of measurements](earlier-measurements.md#mysql-catch-up) has the final runs.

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

## What remains

- In two runs at 4,000 writes/s one machine caught up at only 3,700 and 4,600/s, against 11,500/s on its neighbor. I did not find the cause.
  The catch-up pacer's smallest window, 3 KiB for each round trip of 2 ms, is near that rate, so the pacer may starve the applier.
- A serving replica that is far behind after a backup stays durable, although a spare one could leave the ackers and catch up faster.
- Without an earlier clone, `plan` assumes that a copy reaches its cap. A shrink removes the newest replica, and its timing with it.

## Constants

| Constant | Value | Why it holds at 2 TB |
|---|---|---|
| Start of relaxed syncs | `max_replica_lag` | A short catch-up risks no copy. A long one has no time limit. |
| `FINAL_LAG_SHARE` | 0.25 | The flush covers only the logs' unwritten pages, not the data. If it takes too long, the replica is relaxed again. |
| `LIMITED_WORKER_COUNT` | 8 | It is kept only while it is measured to be faster. |
| `TRIAL_DURATION`, `FIRST_TRIAL_DELAY`, `RESULT_LIFETIME` | 4 s, 20 s, 120 s | The slower setting runs for 3% of the time, and the choice follows the warming of the buffer pool. |
| `_STOP_TIMEOUT` | 2 s | It ends only the agent's wait. The statement continues. |
| `MIN_DIVERGENCE_LAG`, `RATE_TOLERANCE` | 10 s, 1.1 | They select a message, and no step. |
