# Catch-up: from the primary or from the donor

## Problem

A new replica lacks what was logged during its clone, which at full size is hours of log. It fetched that from the
primary, unpaced. journal/decisions/clone-throttle.md saw no harm, but only on the simulator, with headroom and a backlog of seconds.

**Catch-up stays on the primary, and is now paced.** That removes most of the harm. It does not bring p99 under twice
the baseline on MySQL behind a congested switch, or on either engine when the link is nearly saturated.

## Method

`python -m benchmarks.catch_up` drives the engines directly. A third replica is detached while large rows build a
backlog. After a 5 s baseline it catches up without acking, until its lag is under 0.5 s.

- The simulator takes 20,000 writes/s (0.6 to 0.8 MiB/s of log) and uses its own link.
- MySQL 8.4 takes 1,000 writes/s (0.3 MiB/s). Each server's link is a kernel FIFO of 100 ms that stands for a switch,
  and the catch-up uses CUBIC.
- Wide is 20 MiB/s with a backlog of 100 MiB. Narrow is 3 MiB/s with 4 MiB on the simulator, where three replicas use 60
  to 80% of it, and 1.75 MiB/s with 6 MiB on MySQL.

Each cell has one run on each of three 8-core VMs, on tmpfs, with the sources in the same order. K is 2 with two ackers,
so every commit needs the donor. The checker passed in every run, and no write failed.

## Results

| Engine, link | Source | Seconds | Baseline p99, ms | p99, ms |
|---|---|---|---|---|
| Simulator, wide | Primary, before | 6.9 6.5 6.8 | 11.1 3.1 6.2 | 13.6 4.7 8.3 |
| | Donor | 6.4 6.2 6.1 | 13.1 3.7 6.0 | 10.6 5.4 6.9 |
| | Primary, now | 6.8 6.7 6.7 | 6.1 4.0 3.9 | 9.5 6.3 7.7 |
| Simulator, narrow | Primary, before | 10.9 10.8 11.3 | 8.0 4.0 5.4 | 39 130 57 |
| | Donor | 4.9 5.0 4.6 | 6.9 4.8 5.7 | 18 19 18 |
| | Primary, now | 12.5 12.8 12.0 | 11.3 2.7 4.1 | 14 14 11 |
| MySQL, wide | Primary, before | 8.1 10.2 8.8 | 3.5 5.5 4.5 | 4,614 3,227 3,147 |
| | Donor | 8.3 12.1 9.6 | 3.9 7.9 5.1 | 668 786 3,793 |
| | Primary, now | 8.7 12.8 9.6 | 3.3 5.6 5.5 | 93 34 29 |
| MySQL, narrow | Primary, before | 6.0 6.0 5.8 | 4 81 4 | 4,636 4,817 4,683 |
| | Donor | 6.6 6.8 6.5 | 462 568 223 | 4,463 4,495 4,604 |
| | Primary, now | 11.6 19.0 15.7 | 8 60 328 | 3,578 679 1,944 |

The worst 5 s window was within 12% of p99, except 81 ms for the paced MySQL run with 34 ms. The longest stall was 18 ms on
the simulator and 191 ms on MySQL. Two of the three paced runs on the wide link had a stall of about 100 ms. MySQL shows
the same stall in runs without a catch-up, and in an interval of 10 s it sets p99.

MySQL's narrow link was too narrow: I sized it by the log rate, but with packet headers and client replies three
replicas seem to fill it. Most of its baselines still include the previous trial's queue. Those rows show only that
no design helps a saturated link. In one earlier run each, with BBR, p99 was 864 ms unpaced and 205 ms paced at 2.5 MiB/s,
44 ms paced at 3 MiB/s, and 73 ms unpaced against 103 and 55 ms paced on the wide link. So the sender's congestion control
matters as much as pacing. The links `wide-bbr` and `wide-host-queue` exist for that question but have no figures.

## Options

**From the donor.** It is more than twice as fast on the simulator's narrow link, because the donor's link is otherwise
idle. With a spare acker (K = 1) it also had the best MySQL figures, in two runs: 12 and 13 ms on the wide link, and 31 and
71 ms on the narrow one. But when commits need the donor, its acks queue behind the log, and p99 is still 0.7 to 3.8 s.
It would need pacing too, and an allow list on replicas, which the safety argument now requires to be empty.

**A rate limit.** It needs a cap above the unknown log rate, or the replica never converges. I did not build it.

**A limit on the bytes in flight (chosen).** They bound the queue on any link, and the flow still takes all spare capacity.

- MySQL has no such setting, so the recipient's agent passes the connection through a loopback proxy and clamps its
  TCP receive window to between 3 and 192 KiB. The clone throttle's law chooses the window from the primary's ack waits.
  TLS stays end to end. Only a replica that neither acks nor serves reads uses the proxy, so an agent's exit only
  pauses the catch-up. The benchmark uses the product's proxy and law, without the agents.
- The simulator queues a frame on its link before any socket can push back, so it limits itself. A frame was 32 KiB, which is
  10 ms of the narrow link; it is now what was logged meanwhile plus 1 ms of the link.

## One pacer for both engines

`six-catch-ups` had a worst 5 s ratio of 8.1 on the simulator, whose catch-up used no proxy. Its own limit holds for each session, so six sessions queue six frames.

**That case has almost no catch-up.** A clone is consistent at its end, so the backlog is only the 0.3 s of the new process's start. The peak lasts about 200 ms, while six processes start.
The benchmarks' `recovery_duration` now lengthens the start, which gives a real backlog.

Three changes were measured together, not each alone:

- The simulator uses the proxy. Its link precedes its socket, so its source now sends a backlog only within the peer's TCP window, as a kernel would.
- The proxy reads at most one window in 2 ms, which is 1.5 to 98 MB/s. On a short path even the smallest window limits the link's queue, but no CPU or disk.
- The throttle raised its share regardless of latency during its first second, because a receive rate that was not yet measured counted as too low.

`python -m benchmarks.relay six-catch-ups --set baseline_duration=6 ...` ran alternately before and after, on 10 or 11 reserved cores of a 32-core AMD EPYC virtual machine without steal.
In the last two rows the new hosts had five of those cores to themselves.

| Settings | Worst 5 s ratio before | After | p99 before the growth, ms | From the start to `ready`, s |
|---|---|---|---|---|
| `clone_duration=12` | **3.14**, 1.50, 1.25 | 1.34, 1.24, 1.32 | 3.2 to 3.6 | 0.2, then 0.3 |
| The same | **2.19**, 1.37, 1.33 | 1.58, 1.58, 1.29 | 3.1 to 3.3 | 0.2, then 0.3 |
| `clone_duration=3 recovery_duration=8` | 0.99\*, **2.71**, **3.11** | 1.72, 1.88, 1.73 | 3.1 to 3.5 | 1.5 to 1.7, then 2.2 to 3.0 |

\* Its baseline was 9.5 ms. During the catch-up, p99 was about 10 ms in all three runs before, and 4 to 8 ms after.

Only the last row shows a gain. The two misses in the first rows are from the same minute as that baseline, so they and the earlier 8.1 are probably the machine.

At commit 0bee62e, on 12 cores, the case with its defaults had worst 5 s ratios of 1.41 and 1.52. With settings that I had not tuned on (`clone_duration=5 recovery_duration=12 link_bandwidth=25000000 write_rate=1200`)
they were **3.13** and **2.46**. Each miss is one stall of 30 ms, at the end of the copy and at the start of the catch-up, whose cause I did not find. The other seconds of the catch-up had a p99 of 4 to 8 ms
against 3.3. A third pair of runs exceeded my time limit, which was 2 s above the others' duration, and printed nothing.

**Catch-ups of one source share a signal, not a counter**, on both engines. Each has its own window, but all follow the primary's one verdict, and both the back-off and the growth are
multiplicative, so their sum behaves as one transfer. Only the start (3 MB/s) and the minimum (1.5 MB/s) count for each replica. Dividing those by the number of replicas would gain little, because each must
exceed 1.25 times the log's rate to finish. MySQL has not been measured with these changes.

## What remains

- The first window of a connection is the kernel's default, and the law starts at 24 KiB. In the one trace that I took
  at 3 MiB/s, the first quarter second had a p99 of 49 ms and most others 10 to 15 ms, against a baseline of 3 ms.
- The largest window limits catch-up to 192 KiB for each round trip: 47 MiB/s at 4 ms, but under 4 MiB/s at 50 ms.
  `paces_clones = false` removes the limit.
- A replica that returns after an outage still serves reads, so its catch-up on MySQL is not paced.
- Using a donor that commits do not need, and the paced primary otherwise, would combine the best rows.

My first simulator runs showed 950 ms on a link of 2.5 MiB/s, about 90% full. I blamed the backlog's commits of 64 KiB,
which the simulator cannot split. That was wrong: small commits gave 1,081 ms, and 58 ms after the change, in one run each.
