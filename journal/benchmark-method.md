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

## Open

The worst 5 s window was 3.80 times the baseline in `grow-to-8` and 3.09 in one `resize`, both with next to no
steal time. Single seconds with a p99 of 16 to 39 ms caused the latter. Their cause is not known.

## Mistakes

- Writes in flight at a kill were counted in the phase before it. A phase now owns the last 100 ms before it.
- `large` filled a 16 GiB tmpfs. It needs about 19 GiB.
- Creating the cluster at the clone cap added over 20 s to each run. The cap and the link now apply afterward.
