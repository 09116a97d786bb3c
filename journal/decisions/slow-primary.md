# A primary on a slow disk

## Problem

A volume that took 200 to 500 ms for each write passed every check: the log made progress, and the lease was renewed. Commits took seconds until an operator noticed.
A wrong switchover is an outage too, and one that load has caused only moves the load.

## Options

| Evidence | Verdict |
|---|---|
| Commit latency | It includes locks, acks and waits for a CPU. MySQL's histogram is also up to 5 s late. Only a slow commit's existence is used, to start the probes. |
| The wall time of a probe | Starved of CPU, probes on a healthy device took a median of 144 ms, most of it probably for the GIL. |
| The device's own `await` | Equal for a saturated and a slow device, and absent without block counters. |
| Throughput against the highest ever seen | A cache absorbs bursts, so sustained saturation would look like a loss of speed. Not built. |
| **Time seen inside the system call, and less work than in the last 30 s (chosen)** | `/proc/self/task/TID/syscall` shows whether the thread sleeps on the probe's descriptor. |

The monitor ran alone for 40 s on ext4 over the FIFO device of `benchmarks/reference/queue_disk.py`, with probes forced on. One run each:

| Case | Median probe | Probes seen blocked for 100 ms | Verdict |
|---|---|---|---|
| Saturated at 20 MB/s by 8 writers | 418 ms | 22 of 22 | None |
| Saturated at 3 MB/s by 16 writers | 351 ms | 23 of 23 | None |
| Saturated at 120 IOPS by 32 writers | 275 ms | 27 of 27 | None |
| At nice 10 on one core with 4 spinning processes, and a spinning thread | 144 ms | 0 of 29 | None |
| 200 ms for each write, no load | 201 ms | 9 of 9 | Slow after 10.9 s |

## The switchover itself

At 500 ms on MySQL, detection took 12 s, and the switchover then needed 12 to 33 s more. Clients queued for hot rows, so some write was always older than
the 1 s that blocks a demotion. A first fix allowed 3 s, and gave those figures. With a limit of 30 s, and the end of the remaining sessions instead of a postponement,
it needed 6 and 8 s. A barrier on such a disk also takes longer than `max_replica_lag`, so the target's reported lag replaces that bound.

A failover would not wait for the slow disk, but it ends every session and can stop the readers of the log.
