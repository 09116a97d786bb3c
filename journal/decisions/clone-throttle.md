# The clone's control laws

These are the laws of release 0.3.0. [One law](one-pacing-law.md) has replaced them. Commit ce01863 has the benchmark options that are named here.

## Problem

A donor's acks share a FIFO link with its clone. Below the link's capacity the clone adds almost no delay. Above it the queue fills
within a second, and clients time out. The capacity is unknown and changes.

Release 0.2 watched the primary's mean ack wait and set `clone_max_data_bandwidth`. MySQL exceeds that limit in bursts, the mean shows a
queue only after hundreds of milliseconds, and the law raised its threshold until its own queue was the baseline.

## Design

| Part | Release 0.2 | Now |
|---|---|---|
| Actuator | The engine's limiter | The source relay sends in steps of 1 ms, or 0.25 ms on a full link |
| Signal for the link | The mean ack wait over 100 ms | The lowest round-trip time of the relay's own data in each 10 ms |
| Law for the link | Cubic probing below the last congested rate | Measure the capacity during one short queue, cruise at 90%, and probe at most every 6.4 s once confirmed |
| Disks and CPUs | The same signal and law | The ack wait, with a baseline that is taken only while all transfers pause |

## What each part gains

```
python -m benchmarks.relay control high-cap full-link --set write_rate=1000 \
    --laws product fixed ack-wait-only round-trip-only aimd proportional
```

The simulator grows from 2 to 4 replicas at K=2, over links of 40 MiB/s, with T = 20 s. One 8-core virtual machine on shared hardware ran
everything, three times in turn. It is short of CPU: the baseline p99 was 2.5 to 8.1 ms, and the control's ratio 0.84 to 1.08. So the table ranks
the laws, and [Results](#results) has the product's figures. Every variant uses the relay as its actuator. The checker passed in all runs.

| Signal | Law | Cap = link: p99 ratio | Share of the link, % | Cap = 5 links: p99 ratio | Share of the link, % |
|---|---|---|---|---|---|
| None | `fixed` | 1,341, 2,416, 2,366 | 100 | 6,300 writes fail | 99 |
| Ack wait | `ack-wait-only` | 1.46, 3.39, 1.60 | 68, 82, 81 | 42, 106, 85 | 65, 80, 67 |
| Round trip | `aimd` (Reno) | 1.42, 2.12, 1.66 | 81, 82, 79 | 1.79, 1.79, 1.41 | 76, 77, 75 |
| Round trip | `proportional` (LEDBAT) | 2.29, 1.62, 2.00 | 93, 95, 97 | 2.13, 2.67, 2.12 | 84, 87, 84 |
| Round trip | `round-trip-only` (chosen) | 1.16, 1.40, 1.28 | 87, 90, 90 | 1.03, 1.41, 0.99 | 87, 88, 88 |
| Both | `product` | 2.53, 1.14, 1.35 | 71, 90, 90 | 1.23, 1.57, 1.39 | 74, 86, 81 |

- **The actuator alone** keeps the cap, to at most 1.03 times it over any second, but protects nothing once the cap reaches the link.
- **The signal** is the largest gain. With a high cap, the ack wait reports a queue only when it is full. Any law on the round trip cuts the ratio from over 40 to under 3.
- **The law** gains 0.3 to 0.5 of the median ratio and 10 points of the link against AIMD, which halves its rate and then overshoots again.
  The proportional law is the fastest with the cap at the link, but it holds a queue by design.
- **The ack-wait law costs up to 16 points of the link** on this machine, and gains no latency in these scenarios. It stays because the round trip cannot see
  a disk or the hosts of other clusters. No run here shows that gain alone.

`benchmarks/relay/laws.py` has the alternatives. This file at commit f8b3790 compares the laws on the old signal and actuator.

A review suspected that a migration's bursts would hold a long clone at its minimum share. It fed the ack-wait history and the controller 3 modeled
hours in which the clone had no effect, with fivefold waits for 0.2 to 1 s in every 1 to 30 s. The mean share was 0.93 to 0.99 in six patterns. After an hour at 3% of the
cap, the law needed 451 steps, or 45 s, to return to it.

## What failed on real machines

The link law of commit c74ebb5 used 90% of the link on one machine and in the fluid model of `tests/agent/test_link_control.py`. Between
4-core virtual machines it used 29% of a 40 MB/s link and 66% of a 30 MB/s link, and on hosts with busy CPUs it stayed at its minimum
rate. Traces of each window showed these causes. Each gain is from one run, on machines whose noise changes by the minute.

1. **A delay spike looks like a queue at a lower capacity,** and the law believed it two or three times a second. Now a queue at a rate
   that was harmless only slows the sender briefly and raises the noise estimate. A second one within 0.3 s lowers the capacity.
2. **The probe caused its own alarm.** Past 115% of the capacity the step went from 0.25 to 1 ms. At a fixed 24 MB/s the median round trip
   is 2.7 ms with the short step and 4.1 ms with the long one, because each hop stores and forwards a chunk. The step now stays short
   for 30 s after a queue. The model has no such delay, so it could not show this. Changes 1 and 2 together gave 72% of the 40 MB/s link.
3. **The link law learned its own queue as noise.** With the cap at the link, a queue grew too slowly for its threshold. The ack-wait law
   emptied it, and that decrease raised the noise estimate. Decreases after any slowdown are now ignored, and a lower threshold over
   eight windows finds a slow queue. Without the ack-wait law, the shares were then 81% and 78%.
4. **The ack-wait law was stricter than the promise.** At 85% of the link the round trip rises from 2 to 3 ms without a queue, while the
   commits' p99 is 15 to 25 ms. The law backed off at +30%, and in one run it stayed at 1/64 of the cap for a minute. Commit 11bbe7a made it retry a rate before it
   counts as a limit, and the threshold is now +50%. With both laws the shares were then 82% and 86%.

Wrong guesses:

- Raising the noise estimate after every queue that no probe built ran away. A higher threshold allows deeper queues, which take longer to
  empty and so count again. The threshold reached its limit of 23 ms within 20 s, and the median round trip was 7 ms instead of 3.
- Resuming at 90% after a slow queue did not empty it, so the next windows took it for noise. The restart rate now falls with the queue's length.
- Counting a probe's queue as the first of two made a limit cycle with periodic spikes, at 66% of the link in the model.
- Cruising at 92% gains two points of the link, but fails the model's bound on the queue after a drop in capacity.
- A noise limit of 20 or 30 ms instead of 10 gained two points under heavy noise in the model, and raised the p99 of the queue from 16 ms to 33 or
  50 ms. So on hosts with saturated CPUs a clone ran at only 15 to 25% of its cap, until the changes of the next section.
- A replay of the traces in the model gave the old law 85 to 90% where the machines gave 29%. Noise that does not depend on the sender
  misses causes 2 and 3, so the model is good only for regressions.

## Clones far below their cap

Copies of 15 GB between 8-core machines reached 38 to 53 MB/s of a cap of 200 MB/s. A copy of 3 GB between 6-core machines reproduced that, at 44 MB/s.
`ACKCTL_BENCHMARK_TRACE_DIRECTORY` makes `benchmarks.relay` log each window of both laws. The link law was the limit nearly throughout.

| Roofline | MB/s |
|---|---|
| Plain TCP between those machines, through their user-space tunnel. It queues for 12 to 19 ms at the higher rates. | 54 to 90, changing within seconds |
| The source's sender with TLS, on one core | 380 to 440 |
| A whole MySQL clone on one 8-core machine, at 600 writes/s and a cap of 200. Four servers share the cores, and the p99 ratio was 2.5. | 192 |

So I was wrong to assume that the cap was reachable there: the clone used 50 to 80% of its path. The traces showed three faults all the same.

1. **A relay's wait for a CPU looked like a queue.** The sender now asks the kernel how much is unacknowledged (`TIOCOUTQ`), and a delay counts only
   up to twice the age of that backlog. A delay that lasts 0.2 s counts in full, because a proxy can hide the link.
2. **A delayed sender could not make up for the delay.** Its rate was at most 1.25 times the cap. That factor is now 4, and the cap's own bucket still bounds each second.
3. **On a link whose capacity varies, the law learned its own queue as noise.** The threshold reached 14.5 ms within 10 s, and the p90 of the
   round trip was 12 to 14 ms against a base of 2. The noise limit is now 3 ms instead of 10, which change 1 makes affordable.

The step on a full link also grows with the base round trip, because the tunnel's cost is partly for each packet. Below a few MB/s chunks have 4 KiB instead of 1 KiB,
unless the link is full.

```
unshare -rn python -m benchmarks.relay.pacer --busy-processes 16
... --ignore-backlog --set MAX_RATE_FACTOR=1.25 MAX_NOISE=0.01 STEP_BASE_TIME_FACTOR=0    # the earlier law
```

Each cell has one value for each run of 10 to 20 s on an 8-core virtual machine. The cap is 200 MB/s, and the link 1,250 MB/s unless stated.

| Case | Earlier law | Change 1 alone | Change 2 alone | All, on any link | All (chosen) |
|---|---|---|---|---|---|
| 16 busy processes, MB/s | 84, 118, 95, 117 | 131 | 114 | 168, 180 | 139, 163, 127 |
| 32 busy processes, MB/s | 1.6, 1.7 | | | 69 | 28 |
| Link of 40 MB/s, BBR: share, p99 of the queue | 88%, 1.8 ms; 90%, 1.2 ms | | | 89%, 1.3 ms | 89%, 1.0 ms |
| Link of 40 MB/s, 16 busy processes | 59%, 2.8 ms; 59%, 3.7 ms | | | 64%, 4.3 ms | 67%, 2.8 ms |

Changes 1 and 2 on any link are the fastest, but on a full link the rate then rose to three times the capacity: the queue emptied whenever the sender waited, so no
window showed it. MySQL's p99 in the first 5 s of a copy was 13 to 17 ms instead of 6 to 9. Both changes therefore end for 30 s whenever a queue in the network confirms
the capacity. That costs speed on busy hosts, where a false confirmation is possible.

In the fluid model with a capacity that changes every 50 ms, change 3 alone lowers the p99 of the queue from 27 to 10 ms, and the share from 84 to 78%.
MySQL between the 6-core machines, with one run in each row:

| Law | K | MB/s | p90 of the round trip, ms | p99 ratio |
|---|---|---|---|---|
| Earlier, just after the preload | 1 | 44 | 8 to 14 | 2.42 |
| Changes 1 and 2 on any link | 1 | 63 | 5 to 14 | 0.81 |
| Earlier | 2 | 51 | 12 to 14 | 1.19 |
| Also change 3 and the longer step | 2 | 46 | 4 to 6 | 1.13 |

The path's own variation exceeds these differences in rate. In the run with 2.42 the ack wait rose only from 1.6 to about 2 ms, so the delay was elsewhere in the primary, where
neither law looks. No run showed a rise after the copy, so the earlier ratio of 2.19 remains unexplained.

What failed:

- The kernel's smoothed round trip (`TCP_INFO`) keeps each delayed ACK for many windows, and so showed standing queues that did not exist.
- The backlog's size over the rate shrinks as the rate grows, so in the model the rate and the queue ran away together. Its age does not depend on the rate.
- I could not attribute the ratio of 1.3 in MySQL's `high-cap`. With four servers on one 8-core machine both laws gave 1.0 to 2.8, and p99 was as high at half
  of the link without a queue, which points to shared CPUs. Side by side on 16 cores each and without steal, the earlier law gave 1.92 and 1.59, and the chosen one
  1.84 and 1.59, at 72 to 80% of the link. Both are worse than the figures below. In all four runs p99 had risen by a quarter or more in the third second, while the recipients initialized.

## Results

The commit is fbfade2, and the load is the production workload. **Bold** values miss a target: a p99 ratio of 1.25 and 80% of the link
with the cap at or above it, and a worst 5 s window under twice the baseline. No write failed under ackctl, and no stall exceeded 88 ms.

### One machine, against the runbook and release 0.2

```
python -m benchmarks.relay full-link high-cap --laws product runbook
python -m benchmarks.relay full-link high-cap --release RELEASE/src
unshare -rn python -m benchmarks.relay full-link --laws product runbook --set engine=mysql write_rate=500
unshare -rn python -m benchmarks.relay high-cap --laws product runbook --congestion-control bbr --set engine=mysql write_rate=500
```

The cluster grows from 2 to 4 replicas at K=2, with links of 40 MiB/s and 800 MiB of data on tmpfs. T is 20 s, the time of one copy at the link's rate. The simulator
takes 2,000 writes/s and MySQL 8.4 takes 500. Each run had 8 (simulator) or 10 (MySQL) reserved cores of a 32-core AMD EPYC virtual machine for all its processes,
the load included, beside other runs. The release ran at the same time as ackctl, and the runbook 10 minutes later. The runbook clones one replica at a time from a replica at
the cap, and lets it ack after its catch-up. On MySQL the links are kernel queues of 100 ms.

| Case | System | p99 before, ms | p99 ratio | Worst 5 s ratio | Share of the link, % | Time / T | Failed writes |
|---|---|---|---|---|---|---|---|
| Simulator, cap = link | ackctl | 7.5, 3.2, 3.4 | 1.23, 1.08, 1.10 | 1.41, 1.23, 1.13 | 90, 90, 89 | 1.20, 1.17, 1.19 | 0 |
| | Release 0.2 | 6.8, 3.2, 3.2 | 1.24, 2.29, 1.68 | 1.61, 2.58, 1.90 | 78, 84, 76 | 1.39, 1.35, 1.35 | 0 |
| | Runbook | 56\*, 3.4, 3.2 | 2.48\*, 4.56, 5.10 | 2.96\*, 4.90, 5.45 | 78\*, 100, 100 | 2.44\*, 2.06, 2.06 | 0 |
| MySQL, cap = link, CUBIC | ackctl | 4.7, 5.5, 5.5 | 1.25, 1.12, 1.19 | 1.71, 1.46, 1.52 | 89, 90, 89 | 1.63, 1.57, 1.61 | 0 |
| | Runbook | 6.7\*, 4.7, 5.0 | infinite | infinite | 75\*, 80, 77 | 3.51\*, 3.08, 3.12 | 2,560, 2,793, 2,650 |
| Simulator, cap = 5 links | ackctl | 5.9, 3.2, 3.4 | **1.50**, 1.14, 1.14 | 1.74, 1.21, 1.24 | 86, 91, 89 | 1.25, 1.16, 1.19 | 0 |
| | Release 0.2 | 6.6, 3.2, 3.2 | 1.49, 1.67, 1.46 | 2.03, 2.74, 1.67 | 68, 62, 79 | 1.49, 1.60, 1.28 | 0 |
| | Runbook | 55\*, 3.7, 3.2 | infinite | infinite | 98\*, 100, 100 | 2.09\*, 2.06, 2.06 | 12,060, 12,065, 12,016 |
| MySQL, cap = 5 links, BBR | ackctl | 5.1, 5.5, 5.4 | **1.37**, **1.31**, **1.30** | 1.71, 1.50, 1.67 | 81, 81, 90 | 1.77, 1.67, 1.66 | 0 |
| | Runbook | 7.3\*, 4.8, 4.8 | 2.37\*, 1.98, 2.14 | 4.64\*, 4.24, 3.34 | 77\*, 78, 77 | 3.35\*, 3.09, 3.09 | 0 |

\* The hypervisor withheld 120 to 610 CPU-seconds during these runs, and at most 18 during the others. The runbook's share is the
data over the duration of its first `CLONE` statement, so on MySQL it includes the stages without a transfer. MySQL needs about 9 s to initialize, recover and start,
which is 0.45 T at this size. Control runs on the same machine type, without a resize, gave ratios of 1.07, 1.24 and 2.76, with 13 to 145 CPU-seconds withheld.

| Disturbance, simulator | p99 ratio | Worst 5 s ratio | Share of the link, % |
|---|---|---|---|
| `link-drops` to a third (T = 12 s) | 0.96\*, 1.24, 1.22 | 1.86\*, 1.44, 1.43 | |
| `burst` from 500 to 2,000 writes/s, against that burst alone | 0.06\*, 1.07, 1.04 | 0.12\*, 1.18, 1.10 | 87\*, 89, 90 |
| `six-catch-ups` | 2.95\*, 2.25, 1.63 | **4.01**\*, **8.14**, **2.20** | 69\*, 87, 84 |

`six-catch-ups` ran on 12 cores. Before the changes above it gave 2.98, 1.38 and 1.90, with the peak in the last second in two of those runs, when six processes start and fetch their backlog at once. Only MySQL's
catch-up is paced, so that is the next thing to try.

These cases ran on one 8-core virtual machine on shared hardware, where even a control's worst window reached 3.3. No link size or rate in the first three rows was used for tuning.

| Case | p99 before, ms | p99 ratio | Worst 5 s ratio | Share of the link, % |
|---|---|---|---|---|
| Simulator, cap = link of 7 MB/s, 500 writes/s, 2 to 3 | 3.5, 3.2, 14 | 1.05, 1.14, 1.22 | 1.15, 1.20, 1.37 | 90, 90, 80 |
| Simulator, cap = 5 links of 110 MB/s, 700 writes/s, 2 to 5 | 3.7, 4.5, 14 | **1.46**, **1.46**, 1.18 | **2.13**, 1.80, 1.34 | 82, 81, **57** |
| Simulator, cap = link of 6 MiB/s, 1,000 writes/s, 3 to 6 at K=3 (release 0.2: 2.8 to 3.2) | 4.5, 3.8, 3.4 | **1.6**, **1.9**, **1.9** | | |
| MySQL, 300 writes/s, `link-drops` (T = 10 s) | 4.3, 3.8, 4.0 | 1.60, 1.77, 1.63 | **2.26**, **2.67**, **2.12** | |
| MySQL, `burst` to 300 writes/s (two runs) | 11, 7.7 | 1.70, 2.39 | **2.42**, **4.12** | 74, 82 |
| MySQL, 300 writes/s, `six-catch-ups` (T = 15 s), nine servers on the 8 cores | 9.5, 8.4, 8.5 | 30, 11, 17 | **34**, **13**, **20** | 74, 74, 77 |

### MySQL on separate machines

```
python -m benchmarks.start_host agent DIR --host db-01 --controller-host ctl-01    # On each machine; one is the controller
python -m benchmarks.mysql_hosts db-0{1..4}:7400 --config DIR/client.toml --workload production --rate 500 --connections 100 \
    --replicas 2 3 --ack-counts 2 2 --preload 3800 --clone-rate 38 --max-log-size 1024 --server-option innodb_buffer_pool_size 2G \
    --rounds 1 --warm-up-duration 5 --baseline-duration 20 --control-duration 30 --timeout 420
```

Each instance of MySQL 8.4.2 had a 4-core virtual machine on shared hardware (8 cores in the disk case), behind a tunnel with a round trip of 2 ms. Other tenants moved the
baseline p99 between 13 and 64 ms within minutes, which a control of 30 s understates. The release alternated with ackctl on the same machines, and was measured for at most 180 or 200 s
of its copy. Every acknowledged row was read back from every instance.

| Case | System | Control ratio | p99 before, ms | p99 ratio | Worst 5 s ratio | Share of the limit, % | Longest stall, ms |
|---|---|---|---|---|---|---|---|
| Cap = link of 40 MB/s, CUBIC, T = 162 to 169 s | ackctl | 0.78, 1.00, 0.93 | 31, 17, 30 | **1.36**, **2.19**, 1.22 | **3.31**, **3.58**, 1.79 | **50**, 85, 82 | 88, 38, 69 |
| | Release 0.2 (two runs) | 0.82, 1.33 | 40, 64 | 3.12, 2.52 | 8.94, 7.53 | 45, 66 | 130, 137 |
| Cap = 5 links of 30 MB/s, BBR, T = 146 to 154 s | ackctl | 1.01, 0.99, 1.12 | 23, 19, 36 | 0.93, **1.27**, 1.03 | 1.33, **4.67**, 1.30 | 83, **78**, 84 | 55, 79, 42 |
| | Release 0.2 | 1.32, 1.14, 1.25 | 23, 14, 56 | 3.06, 4.61, 20.3 | 5.90, 10.4, 41.7 | 48, 49, 73 | 87, 86, 882 |
| Replicas' disks limited to 50 MiB/s, cap 190 MiB/s | ackctl | 0.93, 1.27, 0.95 | 16, 21, 13 | 0.99, 1.02, 1.04 | 1.05, **2.42**, **5.71** | 103, 102, 75 | 21, 57, 87 |

The second run at 40 MB/s stayed at 14 to 22 ms for 180 s, and then rose to 57 ms, mostly after the copy had ended. I did not find the cause. The windows of 4.67, 2.42 and 5.71 are each one stall of 57 to 87 ms. The last two came
after the copy, and a baseline without a resize had one of 89 ms. The release could not load its data under the disk limit, so that case has no comparison.

## The high cap on MySQL did not regress

Ratios of 1.59 and 1.84 for `high-cap` with BBR were above the 1.30 to 1.37 measured earlier on 10 reserved cores. Three alternating runs of each
commit on 32 cores show that the commits between them are not the cause. The first pair had 60 to 80 s of steal. No write failed.

| Commit | p99 before, ms | Ratio | Worst 5 s ratio | Link used, % | Longest stall, ms |
|---|---|---|---|---|---|
| 4d631d4 | 5.6, 5.1, 4.9 | 2.18, 1.57, 1.59 | 4.21, 1.81, 1.95 | 80, 81, 79 | 12, 13, 12 |
| 32e0300 | 8.0, 4.8, 5.5 | 2.68, 1.58, 1.53 | 5.99, 1.73, 1.98 | 60, 80, 79 | 20, 14, 16 |
