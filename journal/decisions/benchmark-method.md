# What the benchmarks compare, and on what

**Problem.** A p99 ratio is easy to flatter: with a closed-loop client, a slow baseline, a weak runbook, or by
dropping bad runs. On one machine it is also easy to spoil, since all instances share a disk and a hypervisor.

## The runbook

| Variant | Result in `resize` |
|---|---|
| K first, unthrottled clones from the primary | Over half of the writes fail during the scale-up. |
| K last | The same. I expected it to be the fair baseline, but the clones alone do the damage: they put 100 ms of queue on the primary's link, and 400 connections then commit 4,000 of 20,000 writes/s. |
| K last, clones at a fixed rate of half the link | Added because the first two are too easy to beat. No write fails, and one donor makes it take over 3 T. |

With 2 replicas, raising K to 2 first blocks nothing, so the reproduction of blocked writes uses K=3. It also
shows the fallback to async, because the clone outlasts the default ack timeout.

## Disk or tmpfs

| 4 replicas, K=2, before the simulator's log was padded (87a19cb) | p99 at 20,000/s | Saturation |
|---|---|---|
| One shared virtual disk | 21.4 ms | 29,300/s |
| tmpfs | 3.0 ms | 59,600/s |

A shared disk makes every fsync wait for other instances and for clones, which separate hosts would not.
tmpfs has no fsync cost, but its lower baseline is the stricter denominator. The default is the disk, and the
main case is published on both. tmpfs exposed the first throttle's reaction to jitter: adding a replica took
1.28 T on disk, and growing to 8 took 5.8 T on tmpfs (both with T = 10 s).

## Concurrent runs and steal time

Three concurrent runs on tmpfs first gave baselines of 8 to 11 ms against 3 ms alone, and I blamed the
concurrency. Wrong: the hypervisor had withheld 114 CPU-seconds in that run. Without steal time, two concurrent
runs have baselines of 3.6 to 4.0 ms and three have 3.7 to 4.8 ms. Ratios are therefore measured with at most two,
one on the disk and one on tmpfs, and each run prints its steal time. In the run of `resize` with 189 s of it,
two independent clusters slowed down in the same seconds. Five of the six rounds for the table of targets had 64 to
648 s. They are published as they came out, and need repeating on a dedicated machine.

On 8-core virtual machines of a busy host, baselines ranged from 5.6 to 14.8 ms, and the scale-up ratio of
adding one replica was 1.00 on disk and 2.19 on tmpfs. Growing to 8 took 2.49 T and 2.20 T, with ratios of 1.32
and 1.39. Those machines serve only for the long cases.

## The spikes at the end of each wave

The worst 5 s window of `grow-to-8` was up to 3.80 times the baseline without steal time. I first blamed the
kernel's scheduler, but pinning each process changed nothing (2.13 pinned, 2.24 not, at T = 12 s). Quarter-second
percentiles showed half a second of high median latency whenever replicas attached: the primary read their
segment from its start, up to 8 MiB, only to skip those records. An index of the log's positions alone gave 1.19,
and cut the p99 ratio from 1.60 to 1.10 (one run). Windows of 3.56 and 3.98 still occurred in runs with 7 and 8 s of
steal time, and one of 6.94 on the disk without any. They are not explained.

Two other sets of runs are not in the docs because the code changed afterward. At ea1740d, the main job's ratio was
1.13, 1.01 and 1.06 on tmpfs, and 1.41, 1.16 and 1.29 on the disk, so the disk's margin is within the noise. On the
second machine, saturation was 35,800 (25 s of steal), 39,700 and 43,600 writes/s.
The first of those had a p99 of 57 ms at 20,000 writes/s. `burst` had worst windows of 1.36, 0.61 and 2.73 before
the throttle's threshold was limited. An unrelated copy of 550 MB overlapped the control plane's last rounds and the
start of the first fleet run at b4788ee.

## The hot cluster among 2,400 processes

`/proc/PID/schedstat` showed its five instances waiting 0.5 to 0.9 s per second in run queues, with 13 cores idle.

| Placement (one run each) | p99 before, during, ms | Ratio |
|---|---|---|
| None | 11.7, 66.0 | 5.62 |
| A pool of 8 cores, with about 2 cores of steal | 12.7, 20.6 | 1.63, flattered: the wait in run queues stayed |
| One core for each process | 4.9, 11.1 | 2.27: single processes paused for up to 50 ms |
| The same at real-time priority (three runs at ea1740d) | 5.9, 9.4; 4.2, 3.8; 3.6, 4.3 | 1.61, 0.91, 1.19 |

A kernel thread and unrelated processes were running on the reserved cores. The last placement has the lowest
baseline, so it is the strictest denominator. It removes CPU contention with the rest of the fleet from the
measurement; `--share-cores` keeps it. In the first of those three runs, one `status` took 0.53 s.

## The reference workload

Earlier benchmarks each varied one hard condition, with simulated or unencrypted data, or with one disk for the whole fleet. `benchmarks.reference` combines them.
The numbers below are single runs on 3 to 5 cores of a machine with a load average of 50 to 280. They chose the design, and say nothing about the product.

| Question | Tried | Chosen |
|---|---|---|
| Initial rows | Inserting 400 MB in every run took 66 and 85 s, and creating the clusters 30 s. | A cache of the hosts' disks and the store. A run with one neighbor is set up in 26 to 31 s, and without one in 10 s. |
| What to cache | Transportable tablespaces and unlogged inserts were considered. Both bypass the log, so they depend on what each release detects. | Whole disks, which the product sees as a power loss. Each product has its own. |
| `innodb_io_capacity = 200` | Declared in the fleet file, it needed a rolling restart of the restored servers, which took 20 s. | Declared for new servers, and set directly on the running ones |
| Clean-up | | A PID namespace ends all processes and mounts. A locked directory names the loop devices and cgroups that outlive a SIGKILL. |
| Generator | | The lab's, with further statements in each transfer, so the checker is unchanged |

With MySQL 8.4's default flushing, 150 payment transactions/s wrote 40 MB/s on each member. The default rates and disk capacities follow from that, so that a baseline
uses about a third of a recipient's disk and two thirds of a donor's. A fixed timeout for the flush after loading cost 30 s in three runs whose count of dirty pages
stayed above its threshold, for a cause that was not found. The flush now ends when that count stops falling.

## Mistakes

- Writes in flight at a kill were counted in the phase before it. A phase now owns the last 100 ms before it.
- `large` filled a 16 GiB tmpfs. It needs about 19 GiB.
- Creating the cluster at the clone cap added over 20 s to each run. The cap and the link now apply afterward.

## Steal time decides single runs

At c770966 the second machine missed several targets that b4788ee had met. To tell a regression from noise, the two commits
then alternated on the quieter machine. Saturation was 62,500 to 72,600/s for b4788ee and 57,900 to 68,700/s for
c770966. Each commit had one run that missed the p99 ratio, and only those two runs had over 3 s of steal time:
`grow-to-8` at 2.86 for b4788ee, and `single-steps` at 2.42 for c770966. The docs list both machines' runs.

The 400-cluster resize had no such comparison. Its hot p99 ratio was 1.00, 1.04 and 1.53 at b4788ee, and 8.95, 0.52 and
0.86 at c770966, in the order of the steal time during the resize minus that before it.

Four other figures were worse at c770966 than before, each on a machine with steal time. I did not alternate the commits
for them, so a regression is not excluded.

| Figure | Before | At c770966 |
|---|---|---|
| Worst 5 s ratio when the link drops below the cap | 4.8 to 6.9 | 8.4 to 12.8 |
| Longest stall of a MySQL switchover on separate machines | 215 to 258 ms | 337 to 465 ms |
| Simulator p99 at 40,000 writes/s on one disk | 8.5 to 19.9 ms | 6.0 to 371 ms |
| CPU of 2,400 idle simulator instances | 0.38 cores | 0.92 cores |
