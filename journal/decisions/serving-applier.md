# The applier of a serving replica

## Problem

Serving replicas applied 6,000 to 7,300 transactions/s, and the user's peak is 20,000. Commit order is a serial chain of thread wake-ups,
and a transaction needs 500 to 750 µs of CPU and nine context switches. This entry has the changes that keep both fsyncs and the order.

## Method

The machine was shared, with a load average of 60 to 95, and other work ran on the same seven cores and the same disk. Whole runs of one setting ranged from
2,400 to 4,200/s, which hid every effect. `benchmarks/mysql_serving_apply.py` therefore keeps one replica for each variant, and runs them in turns of one second while
the others are suspended. The table has the median ratio of a round's turns, with its quartiles. MySQL was 8.4.2, without encryption.

| Against 64 workers with `SCHED_BATCH` | Inserts, 16 turns | Payments, 22 turns |
|---|---|---|
| That baseline | 3,500/s, 617 µs each | 2,300/s, 750 µs each |
| 128 workers | 1.02 (0.88 to 1.25) | |
| **A real-time policy on three cores (chosen)** | 1.47 (1.33 to 1.63), with `SCHED_FIFO` | 1.64 (1.22 to 1.97), with `SCHED_RR` |
| `GTID_ONLY` | 1.24 (1.16 to 1.33), 485 µs | 1.33 (0.99 to 1.53), 617 µs |
| No guard | 1.01 (0.79 to 1.21) | 1.15 (1.01 to 1.31) |

In three whole runs each, 256 workers, nice -5, and the three cores without a real-time policy were within the noise. From those runs I had also expected 30% of 128 workers, which the turns refuted.

## Real-time scheduling

Part of this gain is CPU time taken from the other work. On a quieter machine a prototype gained about 30%, without fsyncs.

- The workers get half of the cores, and all instances choose the same half, so nothing else can starve. The coordinator and the receiver get the other half:
  in the prototype, a coordinator on the workers' cores fell to a fifth of its rate.
- `SCHED_RR` instead of `SCHED_FIFO` makes the workers of two instances take turns.
- An ordinary thread on the same cores woke up 2.8 ms late at p99, against 1.7 ms. So a copy that does not serve yet, and a long statement, keep `SCHED_BATCH`.
- The shipped unit does not grant the privilege, because the effect on a neighbor's commits has not been measured.

## The guard's check of each sync

The [check for XA commits](xa-commit-hooks.md) suspends one call for each commit group, so payments with hot rows and small groups pay most. The target of 3% is not met for them.
These turns lasted 0.3 s. The last two columns are the guard's shares of the elapsed time.

| Payments | Rate against no guard | Running | Waiting for a core |
|---|---|---|---|
| `SCHED_BATCH` workers | 0.91 (0.77 to 1.13) | 2.0% | 14% |
| The same, and a scheduler slice of 0.1 ms for the guard | 0.91 (0.72 to 1.12) | 1.9% | 9% |
| `SCHED_RR` workers | 0.92 (0.80 to 1.05) | 2.8% | 41% |
| **The same, and `SCHED_RR` for the guard (chosen)** | 0.95 (0.85 to 1.15) | 4.9% | 0.5% |

On busy cores the cost is thus mostly the wait for a core, and real-time workers made that worse, because the kernel wakes the guard on their core.
The waits include the guard's idle threads, which each call wakes too. With idle cores the running share should remain, which I could not measure.

## The regression since 0.5.0

On a quiet machine a replica of 0.5.0 applied 10,500 to 11,000 inserts/s, and one with the guard and the [log writer threads](../bugs/replication/log-writer-threads-deadlock.md) 7,900 to 8,300.
Both add handoffs to each commit group. These turns of 0.25 s ran on tmpfs, on busy cores. "0.5.0" stands for no guard and no log writer threads.

| `SCHED_BATCH` workers | Rate against 0.5.0, 26 turns |
|---|---|
| Both | 0.77 (0.68 to 0.99) |
| Only the log writer threads; only the guard | 0.83; 0.77 |
| Both, with `innodb_log_spin_cpu_pct_hwm` at 100; at 0 | 0.73; 0.75 |
| Both, with groups that wait 1 ms for 24 transactions | 0.86 (0.68 to 1.09) |

| `SCHED_RR` workers | Rate against both, 18 turns |
|---|---|
| 0.5.0 | 1.04 (1.00 to 1.09) |
| Both, with those larger groups | 0.92 (0.77 to 1.02) |
| Both, with `SCHED_RR` for four log threads too | 0.63 (0.28 to 0.93). The CPU time doubled, and a neighbor waited for 0.9 s. |

With the real-time policy the two fixes thus cost 4%. Without the privilege no setting removed the regression, and the turns could not split it between its two causes.

## On six reserved cores

Nothing else ran on these cores, although the machine's other cores were busy. That split the regression: the guard, which I had expected to be half of it, was not measurable with inserts.

| Inserts on tmpfs, 19 turns of 0.5 s | Rate against 0.5.0 (8,800/s) |
|---|---|
| The guard and the log writer threads | 0.82 (0.71 to 1.02) |
| Only the threads | 0.76 (0.73 to 0.86) |
| Only the guard | 1.10 (1.02 to 1.15) |

The last row cannot be a real gain, so two servers differ by up to 10% even in turns. The log writer writes whenever the buffer has data, and wakes three other threads.
Without it, the leader of each commit group writes once. One server then changed its settings between turns of 0.3 s, about ten for each row:

| With the threads | tmpfs, against 10,300/s without them | Disk, against 8,500/s |
|---|---|---|
| Unchanged | 0.62, and 780 µs instead of 465 | 0.92 |
| No spinning; `SCHED_BATCH` for them; nice 5 for the workers; a write-ahead of 512 bytes | 0.60 to 0.68 | |
| All four on one core | 0.76 | 0.94 |
| `SCHED_IDLE` for them | 1.02 | 0.92 |

`SCHED_IDLE` makes the writer batch, but readers would starve it, and only a privileged process can undo it. So the threads are off again under a backlog, as in 0.5.0.
[Their deadlock](../bugs/replication/log-writer-threads-deadlock.md) needs a redo log at its hard limit, about 85% of the capacity. The agent turns them off only below 40% of at least 1 GiB,
and the guard turns them on at 50%. That leaves 350 MB for an interval of 0.25 s, and needs no agent. A guard that cannot log in cannot do it.
Afterward inserts on tmpfs ran at 1.05 (1.02 to 1.12) of 0.5.0's settings.

### The guard

Its check cannot be limited to clusters that use XA, because [nothing precedes the first `XA PREPARE`](xa-commit-hooks.md) that could switch it on. Payments on the disk ran at 0.92 of an unguarded server.
Each call woke all three idle threads of the guard. Now one thread waits in the kernel, and answers a sync itself unless an XA statement runs.
With one session, and so one call for each commit, the added latency fell from 78 to 87 µs to 41 to 62 µs, and the guard's CPU time from 47 µs to 28.
Payments then ran at 1.02 (0.99 to 1.04) of an unguarded server, and at 0.84 with the log writer threads. One run does not resolve 3%.
The first version let only one thread wait for any call. That handoff lowered transactions of 2 MB from 0.85 to 0.51 of the unguarded rate, so only a sync now takes that lock.

A test that stops and continues the server every millisecond also showed that each repetition of a cancelled call got its own thread and session.
Those slowed the hook, which caused more repetitions, until the machine had no PIDs left. Repetitions now queue behind the first call of their thread.

### Real-time workers

| Inserts on the disk, against 7,900/s with `SCHED_BATCH` on six cores | Ratio |
|---|---|
| `SCHED_RR` on three cores | 0.86 (0.80 to 0.93) |
| On four | 1.02 (0.92 to 1.14) |
| On five | 1.06 (0.81 to 1.12) |

The gain of 47% above was thus mostly CPU time taken from other programs. On a host of several clusters those are the neighbors' commits, so the shipped unit still lacks the limit.
Three cores are too few, so the policy now needs eight.

### What remains

| Against the serving replica's settings | Inserts, tmpfs | Payments, disk (5,100/s) |
|---|---|---|
| `GTID_ONLY` | About 1.25 | 1.19 (1.15 to 1.28) |
| No fsyncs, and 16 workers | | 1.48 (1.37 to 1.65) |

With cold payments (583 MB of data, a pool of 128 MB, 3,000/s), omitting fsyncs gave 1.10 (1.00 to 1.32), and [reading ahead](#reading-ahead-for-cold-data) 0.90 (0.84 to 0.97).
Those need 1,300 µs each, so CPU time and not the latency of this disk limits them.

On cached data, omitting fsyncs passes its bar of 25%, but stays off until its recovery from power losses is built and tested. `GTID_ONLY` stays off for [the reasons below](#gtid_only-stays-off).
A safe repair would convert one replica at a time while K others ack, so it needs a planner step and a spare acker.

A transaction needs about 500 µs of CPU, so six cores allow 12,000/s, and the applier reaches 9,400. Omitting the position update and the fsyncs is what lowers that cost.
`benchmarks.reference peak-lag` cannot reach the peak here: at 10,000 row changes/s three encrypted members and the load needed more than six cores, and the primary saturated first.
The replicas lagged by at most 1.3 s, on 1.5 cores each, and the checker and `verify` passed.

## Encryption and TLS

`perf` sampled an encrypted cluster for 12 s at 970 transactions/s. The clients used a Unix socket, and the replica TLS.
On the primary, libcrypto had 8.5% of the samples and libssl 0.8%. On the replica, libcrypto had 4.8% and libssl under 0.5%, beside 39% in the kernel.
The AES routines were about a third of the first figure and a fifth of the second. Neither explains the gap, so nothing changed.

## GTID_ONLY stays off

It requires `REQUIRE_ROW_FORMAT`, and `superuser.cnf` can still log a statement event, as `pt-table-checksum` does. That stops every applier.
The only repair that keeps the relay log sets an explicit position, which excludes `SOURCE_AUTO_POSITION`, so the receivers must stay stopped until the backlog is applied.
At a peak, one statement would thus stall writes for as long as the lag. Switching it on deletes the relay log, which needs an empty backlog, and the repairs of
partial XA transactions and of skipped files read the applier's position, which it no longer stores. The variant stays in the benchmark.

## Reading ahead for cold data

`benchmarks/mysql_read_ahead.py` follows the relay log a few batches of 64 KiB ahead of the applier, and reads the index pages with the batches' own prefetcher.
I had expected twice the rate. It gained nothing that the turns could show, so the product does not run it. The workload was payments, with a buffer pool of a third to a fifth of the data.

| Keys | Disk | Without | Ratio |
|---|---|---|---|
| Uniform | The shared one | 760/s | 0.89 (0.80 to 1.08) |
| Skewed | The same, without doublewrite | 850/s | 1.08 (0.79 to 1.52) |
| Skewed | The same, also without fsyncs | 3,500/s | 0.60 (0.50 to 2.26), in 11 turns |
| Skewed | An emulated one with 1 ms for each request | 500/s | 1.09 (0.55 to 1.92) |

In the third run the server wrote 71,000 pages and read 55,000, and the prefetch added 1% to the reads. My reading is that 64 workers already read in parallel, unlike a batch's one session,
and that a pool of 48 to 96 MB is limited by flushing. I did not confirm that the pages arrived before the workers. A pool of production size may differ.

## The dispatcher and 2 MB transactions

Three encrypted clusters took the workload `spills` in turns, in two runs of 9 and 15 rounds on a busy machine. The medians show a loss of 3 to 5% whose cause is not known.

| Dispatcher | Rate against no guard | CPU of both guards for each transaction |
|---|---|---|
| Before the fast path for syncs and the queue of repetitions | 0.76, 0.80 | 35, 36 ms |
| With both | 0.73, 0.76 | 43, 42 ms |
