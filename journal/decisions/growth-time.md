# Where the time of a MySQL growth goes

**Problem.** Release 0.3.0 needed about 2.4 T to grow on separate machines. The relay now sends a third of the bytes, but the first
run with it still took 0.87 T, against a target of 0.5. All runs here used `benchmarks.mysql_hosts` on virtual machines behind a
user-space tunnel, with a link equal to the cap. [Performance](earlier-measurements.md#mysql-growth-on-separate-machines) has the final figures.

## Exploratory runs

| Run | Cap, MiB/s | Pool | T, s | First byte, s | Copy, s | Link used | To `ready`, s | Time / T |
|---|---|---|---|---|---|---|---|---|
| Growth, 2 cores, the pacing of 0.3.0 | 6 | 2 GiB | 208 | 12 | 144 | 46% | 25 | 0.87 |
| Growth, 4 cores, one control law | 10 | 2 GiB | 209 | 10 | 103 | 67% | 32 | 0.69 |
| Regrowth, the same | 10 | 2 GiB | 232 | 8 | 54 | 58% | 32 | 0.41 |
| Growth, with the link controller below | 7 | 256 MiB | 333 | 7 | 143 | 77% | 6 | 0.47 |
| Regrowth, the same | 7 | 256 MiB | 370 | 8 | 73 | 70% | 6 | 0.24 |
| Growth, the donor's disk at 14 MiB/s | 7 | 256 MiB | 372 | 7 | 191 | 64% | 4 | 0.54 |
| Growth of random rows, which still shrink to 0.81 | 7 | 256 MiB | 252 | 8 | 310 | 69% | 7 | 1.29 |

The fourth row changed three things at once. The smaller pool saved about 0.11 T, the longer T 0.05, and the link controller 0.06, judging by the phases.
The last row met its target only through the free space in its pages, so the final runs use encrypted tables, which miss it.

I had expected the phases beside the copy to be the largest cost. The unused link was larger.

## The link controller took jitter for a queue

An idle clone used 38% of its link, and its rate followed the steal time of its machine: 95% of the link below 0.15 cores of steal,
and 25 to 35% at 0.8. I ran the sender alone between three pairs of machines at 84 Mbit/s, for 5 or 6 s a run, beside a UDP probe.
The probe's p99 was 6 to 10 ms on an idle link.

| Variant | Runs | Link used, % | Probe's p99, ms |
|---|---|---|---|
| Unchanged | 13 | 13 to 84 | 7 to 65 |
| A fixed 85% of the link | 6 | 85 | 12 to 87 |
| A window of 50 ms instead of 10 | 6 | 4 to 82 | 7 to 63 |
| 10 ms more data in flight | 6 | 19 to 85 | 7 to 25 |
| A fixed margin of 5 ms, which would allow that queue on a quiet network too | 6 | 77 to 87 | 10 to 17 |
| A limit of 5 or 10 ms for the noise margin, instead of 2 | 12 | 14 to 86 | 7 to 13 |
| Noise measured on the whole round trip | 12 | 28 to 87 | 7 to 15 |
| **Both of the last two (chosen)** | 12 | 75 to 87 | 7 to 16 |

My first guess was the limit of the margin alone, but the rate then had two stable states. At a low rate the time in the network was
mostly clamped to the base, so the measured noise was zero and any jitter caused a back-off. That held the rate near 2 MB/s.

In a regrowth, the unchanged files were bound by the donor's read limit of 8 times the cap, which alone is 0.125 T. It is now 16.

## The phases beside the copy

| Phase | Seconds | Decision |
|---|---|---|
| Initialize and start the empty server and the relays | 8 to 12 | Kept. A template directory would save about 4 s, which is 0.0004 T at 2 TB, and needs invalidation by version and options. |
| Recovery | 2 to 5 | Kept. It is InnoDB's. |
| Catch-up | 2 to 5 | Kept. The warm-up runs beside it. |
| Warm-up of 2 GiB | 20 to 26 more | [InnoDB reads one page at a time](buffer-pool-warm-up.md). That pool held nearly all the data, so the later runs have 256 MiB, about a tenth of it. |
| Barriers | Under 0.3 | |

## The start of the catch-up

The last 5 s of a growth were often its worst, in release 0.3.0 too. The catch-up's window began to grow when its proxy was created, and was at
its maximum after 1.2 s. MySQL needs longer to start its receiver, so six replicas each put 192 KiB on the primary's link at once. It now grows only after 32 KiB have passed.

| Growth from 2 to 8 | Time / T | p99 before, ms | Ratio | Worst 5 s, ms | Control's worst 5 s, ms |
|---|---|---|---|---|---|
| Before | 0.46, 0.45, 0.49 | 99 (steal), 22, 26 | 0.89, 1.50, 1.38 | 193, 108, 120 | 254, 59, 28 |

[Performance](earlier-measurements.md#mysql-growth-on-separate-machines) has the runs after the change.

## What remains

A growth uses 55 to 84% of its link, and p99 still rises by a fifth to a third on quiet machines. A larger margin for jitter would trade one for the other.
Encrypted data needs 82% of the link to meet 1.3 T at this size, and the orders schema 86% for 0.5 T.

## Faults in the benchmark

It holds a clone at 16 KiB/s until the power is cut. A chain's timeouts are multiples of the copy time at the current cap, so a dead
relay was not bypassed for minutes. The hold now ends as soon as an instance fails.

A recipient that returns from a power loss reports the data that it has kept, without link bytes. One run counted that as sent, 1,134 MiB in 204 s
on a link of 5 MiB/s. It is omitted from the figures; its checksums were equal and no write failed.

A series that alternated 0.3.0 with plain and encrypted growths on three sets of machines lost its logs, because I had not copied them when the machines' time ended.
Only the first two results had been read, and the manual has both. So no alternating run shows whether an incompressible growth of MySQL is slower on separate machines than in 0.3.0.
