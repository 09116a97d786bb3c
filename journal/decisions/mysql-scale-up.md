# A MySQL scale-up on separate machines

## Problem

Scale-ups had p99 ratios of 0.83 to 2.28 and took 2.0 to 2.6 T, but controls without a resize ranged from 0.49 to
2.32, so the cost of a resize was unknown. [The record of measurements](earlier-measurements.md#mysql-on-separate-machines) has the method and the
final five runs. All runs here used the same six machines, and a sampler of CPU and steal time on each.

## Noise

| Suspect | Finding |
|---|---|
| The connection pool | Saturation was measured on 64 connections, and half that rate ran on 44, which is up to 73% of that pool's capacity. Both now use 64. |
| Four cores | InnoDB's log writer and flusher each keep a core busy, and the tunnel takes about one. Six cores leave a margin. |
| Short windows | A baseline is now 30 s after 14 s of load, and a control 50 s, as long as the resize. |
| Log rotation | Confirmed. All five rotations inside a measured interval on ext4 match a stall of 65 to 85 ms, and a 5 s p99 of 63 to 72 ms. A trace shows the wait for commits in flight and three fdatasync calls under the log's lock. |
| Steal time | Confirmed for the one ratio above 1.25 among the final runs. It began in the second in which a recipient started to apply, so those two machines may share a host. It did not recur in the next two runs. |
| The disk | tmpfs is not needed: p99 was 18 to 24 ms there, and 18 to 30 ms on ext4. |
| Spinning log threads | `innodb_log_spin_cpu_pct_hwm = 0` changed neither p99 nor CPU time. |

I changed the first three together. Eight controls on ext4 then gave 0.74 to 1.23, and their resizes 0.90 to 1.19
and one 1.75. That resolves 1.25 only narrowly, and a rotation alone still exceeds the bound of 2 for a 5 s window.

## What the resize costs

I found no cost that stands out from the controls. The median p50 ratio of those eight resizes is 0.99. I repeated
two suspects under load, four times each: `CREATE USER` on the primary left the p99 of its second at 13 to 20 ms,
and restarting an acker's receiver, with a scan of over 100 MiB of log, gave 13, 16, 21 and 37 ms. Other seconds
had 11 to 20 ms, apart from one with a rotation.

Every run before the final five, in order. Runs with a baseline under 20 s were for the timeline.

| Change | Storage | Writes/s | Baseline, s | p99 before, during (ms) | Worst 5 s | Control ratio | Time |
|---|---|---|---|---|---|---|---|
| None, 50 connections | tmpfs | 2,461 | 20 | 24, 28 | 2.15 | 0.92 | 2.01 T |
| Small recipient, 50 connections | tmpfs | 2,461 | 20 | 18, 18 | 1.16 | 0.76 | 2.47 T |
| Also the kill at completion | Recipients on ext4 | 2,461 | 10 | 16, 21 | 3.82 | | 1.92 T |
| The same | The same | 2,461 | 8 | 21, 20 | 1.44 | | 1.95 T |
| The same, under perf | The same | 2,461 | 5 | 19, 24 | 1.69 | | 1.92 T |
| The same, a new cluster | ext4 | 2,078 | 30 | 24, 24 | 1.35 | 0.91 | 1.65 T |
| The same | ext4 | 2,078 | 30 | 20, 23 | 1.40 | 0.82 | 1.58 T |
| The same | ext4 | 2,078 | 30 | 27, 26 | 1.20 | 1.23 | 2.18 T |
| Cap of 12 MiB/s, beside other experiments | ext4 | 2,078 | 20 | 44, 23 | 2.74 | | 1.30 T |

The last run had a stall of 139 ms, while I traced a rotation and ran other servers on the load machine. The final
five reused that cluster with `--preload 0`, and a script polled each recipient once a second during catch-up.

## Fixed time

| Phase | Before | Now | Cause |
|---|---|---|---|
| Initialize and start the empty server | 14 s | 3.5 s | It allocated the user's buffer pool and redo log twice. It now has 64 MiB and 32 MiB. |
| From the end of the copy to the next start | 2.6 s | 0.2 s | The server closes its sessions to shut down, so the agent saw the completion only after the exit. It now takes the statement's error 3707 as completion. |
| Recover the copy | 3 to 8 s | The same | Up to 80 MiB of redo since the donor's checkpoint. Clearing new pages leads the profile. |
| Start 64 applier workers | 2.8 s | The same | Page faults again: a second start takes 0.1 s. Fewer workers would lower the apply rate on real disks. |
| Catch up | 4 to 25 s | The same | The applier is CPU-bound. In the two longest, its machine lost 10 to 30% to steal. In two traces the receiver had the whole backlog within 2 s, so the pacer was not the limit. |

`mysqld --initialize` with small buffers took 5.6 s on a loop device and 3.3 s on tmpfs. Without the doublewrite
buffer and the sync at commit it took 4.1 and 2.9 s (chosen). Turning off the log writer threads and the
performance schema gained nothing. `nosync` with a crash-like shutdown gave 3.1 and 2.7 s, but leaves files that a
power loss can damage. A cached template would save about 3 s more on a host's second clone; I did not build it.

The [warm-up](buffer-pool-warm-up.md) follows these phases.

1.2 T needs a T of five times the overhead, at least 100 s here. The one run with T = 122 s missed it, because
one replica needed 25 s to catch up; the other served at 1.13 T.

## The stall of 104 ms

It appeared only in local fleets, and a bare `mysqld` with their options reproduced it. I guessed a tablespace
extension or a full redo log, but larger buffers did not remove it. A stack taken during a stall shows the group's
leader in a timed wait in `log_write_up_to`, with every log thread idle. That fits a lost wake-up with
`innodb_log_writer_threads = OFF`, which we had set to save CPU time.

| 24 connections for 30 s, on each of six machines | Stalls of 98 to 105 ms | Commits |
|---|---|---|
| `innodb_log_writer_threads = OFF` | 5, 8, 6, 12, 4, 4 | 128,000 to 157,000 |
| Writer threads on, without spinning (chosen) | 0, 0, 0, 1, 0, 2 | 105,000 to 145,000 |

The price is 8 to 28% of that closed loop's throughput. The three remaining stalls are unexplained, and did not
recur in three further runs of 50 s.
