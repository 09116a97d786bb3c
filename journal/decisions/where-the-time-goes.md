# Where the time of a growth goes

## One cluster, before the host budgets and the page codec

`python -m benchmarks.reference grow --set io_capacity=200` at 1af7f5d9, once, on 32 cores of which other programs and the kernel used 4.4.
An encrypted cluster of 5.2 GB grows from 2 to 4 replicas and K from 1 to 2, at 2,100 row changes/s and a cap of 40 MB/s, so T is 131 s.
This is 1/400 of the user's size at 1/5 of the cap: the copy and the page check grow with the data, and the later phases with the writes during it.

**It took 234 s, or 1.79 T. The limit is about 31 s, or 0.24 T:** the 5,976 MB that were copied, at the reduction of 4.9 that a prototype reached on
decrypted pages, over the cap. With this version's link bytes, the cap alone needs 128 s.

| Phase | First, last recipient ended, s | Duration, s | Recipient's cores, of 4 | Its disk, MB/s read + written | Donor's link, of 40 MB/s | It waited for |
|---|---|---|---|---|---|---|
| Start | 6.2, 6.5 | 6.5 | 0.8 | 4 + 56 | 13 | Initialization of a server that the clone discards |
| Copy | 140.3, 140.3 | 133.9 | 0.4 | 0 + 49 | 38 | The cap. Ciphertext shrank by only 1.17. |
| Page check | 153.1, 153.3 | 13.0 | 1.0 | 380 + 12 | 0 | One core |
| Recovery | 177.5, 178.2 | 24.9 | 2.3 | 78 + 101 | 0 | MySQL's start and its redo |
| Catch-up | 199.9, 200.3 | 22.1 | 3.1 | 75 + 100 | 0 | Its CPUs, for about 53,000 transactions |
| Warm-up | 226.5, 233.6 | 33.3 | 2.5 | 67 + 55 | 0 | Not separated: batches still ran |
| Admission | 226.7, 233.8 | 0.2 | | | | |

With two recipients, the first is the median. The last one's 7 s are all in the warm-up; its host had no more other work than the first's.
The primary's host used 1.0 of 8 cores throughout, and the donor's 1.7 in the copy.

| Commits of | p50 before, during, ms | p99 before, during, ms | Ratio | Worst 5 s | Longest stall, ms | Failed |
|---|---|---|---|---|---|---|
| The cluster | 3.7, 3.8 | 5.7, 6.1 | 1.06 | 2.41 | 34 | 0 |
| A neighbor of the donor | 4.1, 4.1 | 9.3, 9.3 | 1.00 | 1.89 | 21 | 0 |
| A neighbor of the recipients | 4.0, 4.1 | 6.3, 9.6 | 1.54 | 6.20 | 49 | 0 |

Two things follow. The copy must send fewer bytes. And **the phases after it took 0.71 T**, more than twice the whole target, so a faster relay alone cannot reach 0.3 T.
They are also the only ones that fill the recipient's cores. `plan` estimated 139 s.

### On a throttled disk

In the case `throttle-recipient`, the recipients' disks take 100 MB/s and the cap is 200 MB/s. The limit is 67 s. After 240 s the page check was still running.

- The copy took 210 s and used 29% of the spare bandwidth, so the recipients mostly waited for the pacing.
- The neighbor's p99 was still 30 to 360 ms in most seconds, against about 6 ms in the first 24 s of the baseline. Its longest commit took 2.8 s.
- The reported ratio of 0.59 is false. The neighbor stalled for up to 1 s in the baseline's last 4 s, without any clone, which made that p99 652 ms.

## One cluster, with the host budgets and the page codec

The same command at b5f81713 alternated with 0.5.0 on 32 idle cores. No write failed.

| | Target | b5f81713 | 0.5.0 |
|---|---|---|---|
| Time to `ready`, T | 0.3 | **0.66, 0.67, 0.62** | **1.79**, and twice **over 1.84** |
| The copy alone, T | | 0.30, 0.31, 0.29 | 0.98, over 1.79, 1.31 |
| p99 before, ms | | 8.3, 8.5, 7.5 | 7.8, 7.5, 7.8 |
| Ratio | 1.25 | **1.46, 1.55, 1.43** | **1.28, 1.33**, 1.13 |
| Worst 5 s | 2 | **2.13, 2.49**, 1.73 | **2.41, 2.72**, 1.45 |
| Longest stall, ms | | 17, 25, 16 | 39, 31, 28 |
| Ratio of the donor's neighbor | 1.25 | **1.32, 1.53, 1.46** | 1.11, 1.22, 1.08 |
| Ratio of the recipients' neighbor | 1.25 | **1.45, 1.63, 1.59** | 1.21, 1.21, 1.15 |
| Worst 5 s of the latter | 2 | **2.07, 2.78, 2.09** | **6.22, 2.31, 5.04** |
| Link bytes, GB | | 1.10, 1.08, 1.10 | 5.1, unfinished, 5.2 |
| `plan`'s estimate, s | Within 30% | **46** for 81 to 88 | **143** for 234 |

The middle run took 86 s, against the limit of 31 s.

| Phase | First, last recipient ended, s | Duration, s | Recipient's host: cores, of 4 | Its disk, MB/s read + written | Donor's link, of 40 MB/s |
|---|---|---|---|---|---|
| Start | 8.1, 8.1 | 8.1 | | | |
| Copy | 46.8, 46.8 | 38.7 | 1.8 | 0 + 158 | 29 |
| Page check | 47.4, 47.4 | 0.6 | | | |
| Recovery | 68.0, 68.8 | 21.4 | 2.6 | 66 + 103 | 0 |
| Catch-up | 76.6, 78.8 | 9.9 | 3.6 | 249 + 21 | 0 |
| Warm-up, admission | 84.9, 85.7 | 6.9 | | | |

The copy is within 1.4 times its link bytes over the cap. Recovery is now the largest part outside it, and the start has grown by 2 s.
The ratios rose from 1.13 to 1.33 to between 1.43 and 1.55, and the medians by a fifth, also for the primary, whose host runs no job.
The emulated hosts share the machine's caches and loop workers, so that may be contention which real hosts lack. No run has separated it.

## One cluster, with a control

The manual has [the three runs](../../docs/performance.md#growth) at 2a17128c, which took 103, 75 and 77 s. The recipient's cores set the limit, at 45, 34 and 34 s.
The order was the control, 2a17128c, 0.5.0, and 2a17128c twice. Three complete runs of 0.5.0 did not fit into the time available. Its one run was still in recovery after 260 s.

| Phase | Duration in each run, s | Third run: recipient's cores, of 4 | Its disk, MB/s read + written | The cluster's p99, ms, from 7.6, 7.5, 7.7 | That of the recipients' neighbor, from 7.2, 6.7, 6.9 |
|---|---|---|---|---|---|
| Start | 8.7, 8.7, 9.8 | 1.0 | 3 + 38 | 8.0, 7.8, 8.5 | 9.1, 8.1, 8.5 |
| Copy | 41.6, 31.7, 30.4 | 2.1 | 0 + 193 | 14.8, 11.1, 11.1 | **27.0**, 12.8, 11.9 |
| End of the copy, page check | 1.8, 1.1, 1.5 | 0.8 | 2 + 10 | 10.7, 8.8, 8.0 | **85.7**, 8.3, 9.7 |
| Recovery | 24.6, 16.9, 17.0 | 1.6 | 80 + 123 | 10.6, 9.2, 8.8 | 10.1, 9.0, 8.8 |
| Catch-up | 12.4, 7.3, 8.7 | 2.8 | 251 + 19 | 10.1, 9.9, 9.8 | 14.2, 12.2, 12.2 |
| Warm-up | 13.4, 8.7, 8.9 | 2.5 | 202 + 14 | 10.9, 9.8, 9.3 | 10.7, 10.7, 10.7 |

In the two faster runs the copy is within 1.2 times its link bytes over the cap, and the other phases take 0.33 to 0.35 T, more than the whole target.
The first run was slower in every phase after the start, without steal. The kernel and other programs used 0.8 cores in it, against 0.5 and 0.4. I did not find the cause.
These runs precede [the fix of the burst at a copy's end](flat-latency.md#the-end-of-a-copy).

In the control, 3 busy cores on each recipient host raised the cluster's p99 by 1.25 and its median from 4.0 to 4.5 ms, although it has no instance there. The growths raised the median to 4.6 to 4.9 ms.
So one machine cannot show a ratio below about 1.25 beside that much work. The control is one run with another load than a growth's, so its ratio cannot be subtracted.
Its 1.56 for the recipients' neighbor includes real competition for that host's cores.

## The throttled disk, with the host budgets and the page codec

The same case at 026618d7, once, on 32 idle cores, with `warm_up_duration=8 baseline_duration=20 timeout=300`. The short baseline ends before the neighbor's own burst.
**It took 183 s, against a limit of 98 s:** what this version wrote to the recipient's disk, over its spare bandwidth. The link carried 1,088 MB for 5,702 MB.

| Phase | First, last recipient ended, s | Recipient's cores, of 4 | Its disk, MB/s read + written, of 100 each | Neighbor's p99, ms, from 5.9 | It waited for |
|---|---|---|---|---|---|
| Start | 7.3, 8.4 | 0.9 | 3 + 35 | **45** | Initialization |
| Copy | 84.6, 84.6 | 1.0 | 0 + 84 | 7.5 | The disk, at 84% of its spare bandwidth |
| End of the copy, page check | 85.6, 85.8 | 0.7 | 2 + 45 | **372** | |
| Recovery | 131.2, 132.2 | 1.8 | 30 + 54 | **63** | Not separated |
| Catch-up | 171.1, 172.4 | 2.8 | 92 + 17 | 11.7 | The disk's reads, which include the cache load |
| Warm-up | 181.5, 182.3 | 2.5 | 61 + 29 | 11.7 | Not separated |

The neighbor's ratio was **6.4**, its worst 5 s **59**, and its longest commit 376 ms. No write failed. The cluster's own ratio was 1.14, and its worst 5 s **3.15**.
The copy is near its target, and three things outside it break the bound:

- One burst as the copy ends. I suspect the 137 MB of redo, which is written buffered. Scanning for new files five times as often lowered the longest commit from 660 to 376 ms,
  but those two runs also differed in cores and load, so the cause is not established.
- The first second of the initialization, and single batches of the recovery.
- For seconds in the catch-up, the limiter's log shows 6,100 reads/s against a budget of 2,100. It had blamed the requests, while the throttle was on the bytes, whose budget grew to 143 MB/s.

## The throttled disk, with the limiter's first interval fixed

There were [three runs](earlier-measurements.md#growth-on-a-shared-disk-at-bfb3634a) at bfb3634a. **They took 189 to 191 s, against a limit of 101 to 103 s.** The link carried 1,082 to 1,101 MB for 5,740 to 5,766 MB.
The times and the usage are the first run's. The third run had 0.5 cores of steal, and the cluster on unlimited disks had a ratio of 1.94 in it.

| Phase | First, last recipient ended, s | Recipient's cores, of 4 | Its disk, MB/s read + written, of 100 each | Neighbor's p99 in each run, ms, from 8.4, 7.6, 9.0 |
|---|---|---|---|---|
| Start | 8.9, 9.9 | 1.0 | 3 + 41 | 9.5, 8.9, 10.6 |
| Copy | 85.6, 86.0 | 1.4 | 0 + 86 | 11.7, 10.0, 13.1 |
| End of the copy, page check | 87.6, 87.6 | 1.2 | 1 + 26 | **144, 208, 203** |
| Recovery | 135.0, 136.3 | 1.1 | 30 + 52 | 8.6, 8.3, **25.4** |
| Catch-up | 162.3, 164.1 | 2.1 | 92 + 16 | 9.7, 9.8, 13.1 |
| Warm-up | 187.6, 188.9 | 2.1 | 68 + 31 | 9.5, 9.6, 13.2 |

The start and the recovery no longer break the bound without steal, and the growth takes 6 to 8 s longer than at 026618d7. The copy's own ratio is 1.3 to 1.5.
The burst at its end remained, and [was fixed afterwards](flat-latency.md#the-end-of-a-copy). `plan` estimated 54 s. The status was within 6% after a quarter of the time, and at worst 33% too high.

0.5.0 had copied 2,632, 5,689 and 3,438 MB when its timeout of 120 s ended the runs. That timeout was chosen to fit six runs into the time available, so they give no time to `ready`.
[In another setup](earlier-measurements.md#growths-of-050), it had ratios of 45 to 206 on a saturated disk.

## The peak rate

`single-row-lag --set data_size=200 io_capacity=200` offered 20,000 inserts/s on 256 connections for 55 s, on an otherwise idle machine.
Each host had its own cores. The versions alternated, and the first pair had 3 to 5 cores of steal.

| Version | A replica applies after the load, /s | Lag at the end of the load, s | Writes that timed out |
|---|---|---|---|
| 0.5.0 | 8,303, 10,538, 10,967 | 25, 22, 21 | 250,958, 78,848, 4,790 |
| 55fa3329 | 8,318, 7,934, 8,064 | 25, 24, 24 | 156,248, 15,845, 3,339 |

The primary did not sustain the load, although it used only 6.3 cores. A replica used 4.7. Neither is short of CPU, so both wait.
The changes between the versions, which include the guard's check of each log sync, had cost a quarter of the apply rate.

## The fleet

`python -m benchmarks.fleet.resize --grow-all --omit-faults --hot-rate 2000 --other-rate 1000 --baseline-duration 10` grows 400 simulator clusters on 32 idle cores.
The clone budget allows that in 100 s. No run ended within 600 s, set-up included: three of 0.5.0 and two of f070d672, each with about 19 cores busy.
The timeout discarded their output, so they show no phase. With 6 clusters on a busy machine, clones of 10 s took 51 s, under pacing by a latency that had other causes.
[The night before a sale](sale-on-one-machine.md) has replaced that case, and has the phases.
