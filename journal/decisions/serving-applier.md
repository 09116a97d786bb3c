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

With the real-time policy the two fixes thus cost 4%. Without the privilege the regression remains: no setting removed it, and the turns could not split it between its two causes.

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
