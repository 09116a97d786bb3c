# What still raised p99 beside a resize

## Problem

With the [disk limiter](disk-limiter.md), a neighbor on a throttled disk had a ratio of 1.26 during the copy, but 6.4 overall and 59 in the worst 5 s.
Without any limit, the recipients' neighbor had 1.45 to 1.63.

## Method

Single runs of the reference workload on 8 cores of a machine whose other 24 were busy, with `data_size=1200 buffer_pool_size=1024 redo_capacity=512 row_rate=1050
connection_count=48 io_capacity=200 reduces_footprint=true warm_up_duration=6 baseline_duration=12 operation=replace`. A temporary hook logged every sample of the limiter.

All hosts shared those cores, so even the cluster on unlimited disks had ratios of 1.3 to 2.0. Its servers' CPU time stayed flat, while their wait for a core (`schedstat`) rose fivefold
with 3 of 8 cores idle. Baselines moved between 6.6 and 14 ms with the machine's other load. **So these runs show stalls, but cannot show a ratio of 1.25.** The probe's longest wait does not depend on that noise.

## Causes

| Cause | Change | Before, after |
|---|---|---|
| The limiter's first interval for a process began at time 0, so the host's uptime counted as suspended time. Every initialization, recovery and catch-up then ran in every other sample, whatever its budget. | One assignment | The neighbor's ratio 6.5, 1.7. Recovery's p99 72, 10 ms. |
| The agent looked for a new process every 0.25 s, by when an initialization had written 28 MB. | Every 0.05 s | The first second's p99 86, 9 ms |
| The kernel's throttle saves about one slice of tokens, so a second at 104% passed without a stall. The limit was then forgotten, and found again at 35%/s. | 5%/s until 1.3 times the last stall rate | Repeated stalls of 18 to 29 ms, 8 to 11 ms |
| A stall at pages of 16 KiB lowered only the requests' budget, and the next large reads exceeded the bytes. | It lowers both | A stall of 43 ms; afterwards tested only in the model |
| A catch-up and its cache load had no CPU budget but the receiver's rate. | Their server's affinity is narrowed to the budget's cores | On 4 cores of its own, the neighbor's ratio in that phase 1.95, 1.19. The phase took 4.8, 8.3 s. |

The first bug also hid the cost of the ramp. Without it, a start took 13 s instead of 10, because the budget of 16 MB/s included the neighbor's own 13.
The budget now starts at 48 MB/s, which gave 9 s, and reads start at the rate that writes have sustained.

| Case | Longest wait of the probe, ms | Neighbor's longest commit, ms | Share of the spare capacity |
|---|---|---|---|
| `throttle-recipient`, before | 91 | 99 | 76% |
| `throttle-recipient` | 22 | 27 | 82% |
| `iops-recipient` | 22 | 32 | 74% |
| `throttle-donor` | 34, once | 26 | 72%, with the ramp, in a copy of 14 s |
| `link-donor`, 10 MB/s | | 33 | 84% |
| `link-recipient`, 10 MB/s | | 36 | 79% |
| `capacity-halves`, from 120 MB/s | 59 at the change | 73 | 87%, then 86% |
| `queue-recipient` | 21, in the neighbor's own flushes | 121, and 99 in the baseline | **16%** |
| `load-doubles` | 30 | 44 | 86%, then 76% |

`cpu-recipient`, with both recipients' hosts and their other program on the same 2 cores, had a ratio of 1.59 and a worst window of **2.95**, from a baseline of 24 ms.
In `cpu-donor`, with both replicas' hosts on 4 cores and `busy_share=0.2`, the neighbor had 1.02 and 1.24.
Under `noise` the replacement took 33 s, and 31 s in `throttle-donor`. `capacity-doubles` and `concurrent` did not run.

## A donor on a queueing disk

MySQL reads 1 MiB at a time, which takes 6 ms at 175 MB/s. It read two or three without a pause, for two reasons: the relay took 2 MiB for each permit,
and the kernel wakes a blocked writer only when a third of its send buffer of 4 MiB is free. That buffer follows the segments in flight, so the relay can keep it small from its own end.

| Relay's connection | Single reads | Neighbor's p99 in the copy, ms, from 11 to 15 in a typical second | MB/s read |
|---|---|---|---|
| As before | 11% | 44, on a baseline with flushes | 57 |
| Receive buffer of 1 MiB | 16% | 31 | 53 |
| Segments of 8,000 bytes and a buffer of 48 KiB | 8% | 33 | 53 |
| Those, and blocks of 512 KiB (chosen) | 98%, 97% | 24.5, 25.6 | 44, 40 |

Between two Python threads, reads of 1 MiB without the small segments and buffer still left every second block back to back. The small buffer and blocks apply only while the limiter finds the disk slow.
The segment size is fixed at the handshake, and costs every MySQL clone about 0.25 core-seconds per GB on loopback. Against a baseline without flushes, the ratio is still near 2.

## Wrong guesses

- The buffered redo at the copy's end, and a limiter that blames the wrong counter. Both logs were those of the first bug.
- A longer scheduler slice for jobs (`sched_setattr`), so that a waking database preempts them. On one core, a waking thread already waited only 0.12 ms at p99 beside a job at nice 10 in its own autogroup,
  and 0.11 with the slice. Beside a process at nice 0 it waited 4 ms, and a server that will serve cannot be reniced.
- A duty cycle for a catch-up. Each `SIGSTOP` wakes all of the server's threads, which together waited 8 to 11 s for a core in each second.

## The harness

A neighbor stalled for 1 s about 46 s into its load, without any clone. That fits InnoDB's first adaptive flush, at a tenth of 512 MB of redo: the set-up leaves no dirty page, so all hot pages have the same age.
The neighbors' redo is now 128 MB, with which no run had such a stall. No run with 512 MB confirmed the cause. The case `contention` is the control for the machine: it loads only hosts that have no instance.
With two such processes on the 8 shared cores, its ratio was 1.02 over 12 s, which does not explain the ratios above. It has no run at the full size.

## The end of a copy

At the full size, `throttle-recipient` stalled the neighbor for 207 to 237 ms as each of three copies ended. `strace` of the recipient showed the cause:
`Clone_Snapshot::extend_and_flush_files` fills the last redo file with zeros, in buffered writes of 1 MiB, and then syncs it. A redo file has 1/32 of the donor's
`innodb_redo_log_capacity`: 64 MiB at the full size, 4 MiB at the small one, and up to 4 GiB. The copy's duration and the amount of redo only decide how much of that file is unused.
`--size small --set redo_capacity=2048` reproduces it, with 43 such writes. No permit covers them, the device's counters show them only on completion, and write-behind submitted them as fast as they came.

The limiter now reads the recipient's `wchar` every millisecond into a leaky bucket, and suspends the process when it is 1 MiB and 5 ms of the budget ahead of the highest rate of permits.
A burst thus depends on the sampling interval, not on the file's size. The minimum running share does not override that suspension, because 2% of the memory speed can exceed a slow disk.
Write-behind also starts on a new file as soon as it finds it, since a suspended process makes no further write.
Extending the file in advance would avoid the writes, but would change MySQL's files from outside, and would not cover the tablespaces that the same function extends.
A limiter that waits for a CPU still misses what the recipient writes in that time.

| Small size, `io_capacity=200 redo_capacity=2048 disk_bandwidth=100`, all hosts on 8 cores | Before, one run | After, two runs |
|---|---|---|
| Neighbor's longest commit, ms | 191 | 20, 26 |
| Its worst 5 s, as a ratio | 20.6 | 2.0, 2.1 |
| The recipients' most bytes written in 100 ms, MB | 37 | 19, 20 |
| `page_check` phase, s | 1.3 | 1.5, 1.3 |

The resized cluster, on unlimited disks, had 2.1 to 2.3 in the same runs. At `disk_bandwidth=40` and a load average above 100, the longest commit was 382 ms before and 128 ms after, with bursts of 17 to 18 MB in both.
No run had a redo file above 64 MiB.
