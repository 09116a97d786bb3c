# One limiter for each disk

## Problem

A resize raised the commit p99 of a database on the same disk 37 to 206 times. The old laws watched a distant primary in windows of seconds,
and nothing added up a disk's load. A prototype in the recipient's relay (split blocks, one budget from the device's counters, limits from the
clone's own stalls) gave ratios of about 1 to 2. It left open: false limits, several jobs, crash recovery, and the donor.

## Decision

One process for each device, `ackctl.engines.disk`, which the agent starts while an instance on that device serves commits.

| Choice | Alternative, and why not |
|---|---|
| A process of its own | In a relay or an agent, a wait for the GIL (5 ms) looks like a stall. One limiter in each job would learn each limit several times. |
| It sends its own direct request of 4 KiB every 6 ms, and counts only the time in state `D` | A job's own stalls exist only for the copy, only while it runs, and include waits for a CPU. |
| Four token buckets (bytes and requests, each way), charged from `/sys/dev/block` | In the prototype, a cap on the job alone gave 3 to 8 beside a database that flushes in bursts. |
| A stall of an idle device counts at once as the kernel's throttle, if the budget was probing. Others count when three recur in 0.35 s. A limit is stored when a second stall matches it. | One rule for both either ignores a throttle for three slices, or follows noise. |
| Relays ask for permits over a socket | A shared file would need polling, and would not show the limiter's death. |
| Recovery, catch-up and cache load are suspended with `SIGSTOP`, decided every millisecond | MySQL has no limit for them, and cgroups need root. |
| `sync_file_range` without waiting | A waiting call consumes the write error that a later `fsync` of the server must report. |
| Chunks are whole pages, by the flags in the stream's file descriptors | The recipient of a sparse file silently drops a partial page, so 32 KiB would lose pages of 64 KiB. |

## Measurements

**Models** (`tests/disk`, virtual time, 200 commits/s, 40 s, growth of 50%/s at the time). Without the limiter, each ratio exceeds 5.

| Disk | Job | Ratio | Worst 5 s | MB/s once settled |
|---|---|---|---|---|
| Throttle, 100 MB/s | Copy; recovery; both | 1.01; 1.02; 1.01 | 1.1; 1.2; 1.1 | 80; 76; 79 |
| The same, with bursts of 4.9 MB each second | Copy | 1.04 | 1.9 | 55 |
| The same, halved | Copy | 1.03 | 1.3 | 32 |
| 8,000 IOPS | Copy; recovery | 1.01; 1.01 | 1.1; 1.1 | 98; 97 |
| Queue, 100 MB/s | Copy; recovery | 1.02; 1.05 | 1.1; 1.1 | 33; 28 |
| 4 GB/s | Copy | 1.13 | 1.2 | 2,250 |

**Loop devices**, with a synthetic committer and a direct writer, once each for 30 s on a machine with a load average of 60 to 110:

| Disk | p99 before, during, ms | Worst 5 s, ms | MB/s once settled |
|---|---|---|---|
| Throttle, 100 MB/s | 2.4, 2.4 | 2.7 | 80 |
| 8,000 IOPS of 16 KiB | 2.5, 2.7 | **6.5** | 96 |
| Throttle, halved to 50 MB/s, in a noisier minute | 10.8, 17.7 | 26.7 | 36, after one stall of 48 ms |
| Queue, 100 MB/s, in that minute | 14.1, **46.1** | **68.1** | 12 to 20 |
| Unlimited | Not comparable: the cores were saturated | | 1,400 |

The 6.5 ms were the first stall, of 26 ms, at a growth of 50%/s. The growth is now 35%/s. The limiter used 0.14 cores.

The small reference workload could not show a ratio on that machine: a cluster on unlimited disks had 2.2, from the shortage of CPU.
Its stall log found the last four items below.

## What failed

- Blaming a stall on both counters held a copy at 45 of 100 MB/s for 20 s in the model. The database made most of the requests, so 13% fewer left the job almost none. One counter now takes the blame.
- A rate that grew whenever it delayed a job reached 142 MB/s while a starved writer used 89, and then permitted bursts. It now stays within 1.2 times the usage.
- Starved loop workers looked like a device's limit at 11 MB/s. Such stalls are now ignored below twice the start rates.
- A write of 1 MiB is a quarter of a slice at 40 MB/s. Chunks are now at most 8 ms of the rate on any disk.
- The first second of a start, and the cache load of a replica that was still fenced, escaped the limiter, with stalls of 50 to 70 ms.
- A probe also waits on an idle device when the journal's thread lacks a CPU, probably for the update of its file's time. That cut a queueing disk's budget from 37 to 8 MB/s. Further ones then confirmed that limit, and the small copy took 105 s. A single such wait now counts only when the rate probes for a higher limit, or after a burst.

## Faults on a throttled device

Two encrypted clusters shared a loop device that their own writes saturated, at 40 or 60 MB/s. A replica returned after 12 s, and was paced.

- Each unknown lag restarted its pacing at the share of 2%, at which a status query timed out and the applier's mode changed every 3 s. The replica applied
  1 transaction/s with a lag of 143 s. The share now outlasts those interruptions. The return took 78 s instead of about 140 s, and 118 s if a lag under 2 s still reset the share. That is one run each, under different overloads of the machine.
- A paused limiter later read the jobs of connections that the agent had abandoned, and would suspend a server that had been released. It now ignores them.
- A failover that needed the replica, with its limiter paused and its server suspended, took 4.4 s. The server then had all cores.

## Open

[A later entry](flat-latency.md) has measurements with MySQL, and the changes that followed.

- The queueing disk has no clean measurement. Its FUSE server and the loop workers lacked CPU. Even the model gives 33% of it, against a target of 40%; `MAX_QUEUE_SHARE` sets that.
- A donor's read is always 1 MiB, so on a queueing disk a commit can wait for one. The limiter only spaces them.
- A suspension cannot recall the requests that a process has submitted.
- No real cloud volume was measured. Its throttle is in the device, so it needs three stalls.
