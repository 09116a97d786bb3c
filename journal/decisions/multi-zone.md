# Checking the fleet resize across machines

The figures of run 3 are in [the record of measurements](earlier-measurements.md#three-zones). In runs 1 and 2 every machine had 2 cores, and the hot cluster shared
its hosts. All three had the same fault schedule, and no violation, orphan or traceback.

| With zone faults | Run 1 (4bca27e) | Run 2 (8871c38) | Run 3 (bc801e6) |
|---|---|---|---|
| Hot cluster's writes/s; connections | 4,000 offered; 80 | 2,000; 512 | 20,000; 2,048 |
| Acknowledged writes checked | 2,809,887 | 1,815,071 | 8,843,032 |
| `apply` request | 2.4 s | 1.7 s | 0.6 s |
| Last resize complete; clones started | 343 s; 575 | 352 s; 616 | 312 s; 537 |
| Promotions | 329 | 374 | 301 |
| Blocked with `failover_unsafe`: partition; power loss | 27; 25 | 31; 25 | 22; 31 |
| Returning replicas scheduled for replacement at the heal | 77 | 83 | 51 |
| Clusters with an uneven spread at the end | 15 | 13 | 7 |
| Hot cluster's p99 before the resize; until the partition | overloaded | 43; 55 ms | 28; 29 ms |
| Its longest stall in the power loss | overloaded | 26.8 s | 10 ms |
| Clusters stalled for over 15 s in the power loss | | 101 | 87 |

The code, the machines and the load all changed before run 3, so no difference can be assigned to one fix.

## Which checker

| Option | Decision |
|---|---|
| The whole checker, with evidence files copied from the hosts | Rejected. It orders a replica's receipt and the client's reply, a few milliseconds apart, and the machines' clocks agree only within tens of milliseconds. A destroyed host also takes its evidence with it. |
| Read back the keys | Too weak. The simulator's load overwrites keys, so it would verify only each key's last write. |
| The checker's functions that need no shared clock, on GTID sets and values read from the client ports | Chosen. It covers every acknowledged write on every final member. A test adds a write that no instance holds, and omits a replica; both are detected. |

Clients stay outside the partition. Otherwise no write would reach an isolated primary, and a split brain would
go unnoticed.

## Failures

- Run 1's hot cluster was overloaded by the driver. The default pool has one connection per 50 writes/s, which
  limits a write to 20 ms. Run 2 used 512 connections and half the rate.
- Run 1's `resize` command did not exit, because it compared the state together with its reason code to `ready`.
- Run 1 reported `store_unavailable` in one sample after a controller was killed, while etcd was healthy and steps
  were being stored. The likely cause is the lagging watch that 43cdf78 fixed. Run 2 did not show it.
- Run 1 had no `--pre-vote`: the returning etcd member forced an election of 3 s, and status reported
  `store_unavailable` in two samples 8 s apart. Run 2 changed both the code and that option, so the effect of either
  alone is not measured. In run 3 the term never changed.
- The first baseline of run 3 is unusable. Its p99 was 100 ms, against 28 ms five minutes later at the same size. The
  load generator's CPU steal was 33% and 8%. The p99 stayed high for 31 s of the resize and then fell to about 30 ms
  as the steal fell. That suggests the machine and not the resize, but the two are not separated.

## 20,000 writes/s on the hot cluster

I expected the tunnelled network to limit the rate, since each write is a packet in each direction. It did not. With
hosts of 4 cores and 2,048 connections, a probe of 10 s gave a p99 of 28 ms at 10,000 writes/s and 34 ms at 20,000,
and the primary's host was 45% busy. Higher rates were not tried.

| Placement option | Decision |
|---|---|
| One slot on each hot host, and nothing else | Rejected: an empty host is the least full one, so any cluster takes it. |
| Cordon the hot hosts once the cluster is placed | Rejected: its rebuilds after the partition would go to shared hosts. |
| Cordon all other hosts while the hot cluster is placed, and afterward only the unused hot hosts | Chosen. The hot cluster needs a request of its own before the `apply`. Its three rebuilds returned to its own hosts. |

## The rebuild hold misses a controller that was isolated

3d4947f extends the hold past the heal, and I expected no replacement there. Run 3 had 51, within 6 s of the heal.
Every one was of an instance in zone C, and every one was scheduled by controller C. The other controllers had stored
`unhealthy_since` 60 s earlier, which exceeds `replace_after` (45 s). The hold is in each controller's memory and covers
only hosts that it found unreachable: for controller C, those of zones A and B.

The 118 replacements during the power loss are intended: a cluster that cannot take writes bypasses the hold after
10 s. 114 of them were cancelled when zone B returned.

## Why the job took 1.4 times its bound

The first guess was a queue that left budget unused. The event logs of runs 1 and 2 refute it: summing each
clone's time from `start_clone` to its finish, failure or discard gives 24 running clones in every 10 s window but the
first and the last two. The table is in clone-seconds; the bound allows 10 for each clone.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Bound | 5,750 | 6,160 | 5,370 |
| Excess of clones over 15 s that overlapped the partition | 1,117 (20 clones) | 857 (20) | 1,007 (18) |
| The same for the power loss | 294 (18) | 273 (20) | 152 (12) |
| The same for the destroyed host | in the next row | in the next row | 59 (2) |
| Excess of all others (simulator median 10.7 to 10.8 s) | 740 | 964 | 710 |
| Budget unused | 324 | 185 | 190 |

Without zone faults, the fleet of run 3 took 1.18 times its bound. In that run's rows, a MySQL clone counts as
stalled only above 30 s.

The benchmark scales a clone from 3 hours to 10 s, but not the partition or `clone_stall_timeout`, which both last
six clones. Two ways to free those claims earlier were considered, and neither was built:

- Fail a clone when its recipient or donor has been unreachable for 3 s. An agent restart would then discard hours
  of copying.
- Lend its claim to another clone. Both would run after the heal, above the budget.

Repairs were ordered by age alone. In run 1 one cluster's gate was closed for 21 s while the rebuild that it
needed had not started. Such clones now go first (planner.md).

## Runs with the relay, leases and the production workload

These runs had 3 machines of 4 cores for a controller and an etcd member each, 4 of 4 cores for the load, 7 of 2 cores for the hot cluster,
and 39 of 2 cores and 8 GiB for the other 2,441 instances; 38 from run 5 on. All are virtual, on AMD EPYC, and their network is tunnelled
through their own cores. Round trips between the zones were 4, 6 and 8 ms, and each machine could send 100 Mbit/s to each other zone.
The hot cluster took 2,000 transfers/s. A power loss drops unsynced writes but does not reboot, so each agent got a new boot ID through a bind mount.

| Seconds after the first request | Fault |
|---|---|
| 11 to 19 | Controller A is killed. |
| 30 to 90 | Zone C is partitioned from A and B. Clients reach both sides. |
| 115 to 136 | Zone B loses power. |
| 158 to 165 | It loses power again. From run 5 on, each of its MySQL replicas that has begun to catch up without fsyncs is suspended 0.7 s later, so that it is still in that state. |
| 195 to 203 | Controller C is killed. |
| 211 | A host in zone A is lost for good. |

Run 4 (95549f0) had 2,000 transfers/s on the other simulator clusters and 150 on each MySQL cluster, which left most hosts without idle CPU.
It lost no write, but did not finish. It showed the faults below. Run 5 (6749905) had 1,000 and 50.

| | Run 4 | Run 5 |
|---|---|---|
| Clones finished in the first 160 s | 40 | 132 |
| Failovers in the partition; instances that were errant after it | 123; 128 | 50; 22 |
| Deposed primaries that could not cut their tail | 82 | 0 |
| Returning replicas scheduled for replacement at the heal | 33 | 0 |
| MySQL replicas that lost power in catch-up, and were rebuilt | | 10 |
| Acknowledged writes checked; violations | not comparable | 2,173,130; 0 |
| All 408 clusters ready | never | 496 s |

### Latency noise drove clones to their minimum rate

Most clones ran at 1/64 of their cap, although a simulator clone of 210 kB/s cannot slow a disk. Traces of both ends showed four causes:

- Every episode of back-offs lowered the remembered limit by 15% and cut the growth rate, also if a neighbor had caused it.
- Each end took the rate that the other had just lowered, or paused, for the congested one. One back-off could thus divide the share by 11.
- Back-offs at the minimum share kept the growth rate at its minimum.
- After pauses that confirmed the baseline, the next one was up to 60 s away.

The table is from a fluid model with both ends and five clusters, whose ack waits have correlated noise and bursts. It gives the mean share
of four seeds over 120 s, and the 99th percentile of the queue where the disk has a limit.

| Law | Noise | Heavy noise | Limit of 0.4 | Limit drops to 0.33 | Limit of 0.4 and noise |
|---|---|---|---|---|---|
| Before | 0.45 | 0.28 | 0.36; 2.3 ms | 0.41; 2.6 ms | 0.16; 16 ms |
| The last three causes removed | 0.62 | 0.59 | 0.36; 2.3 ms | 0.41; 2.6 ms | 0.23; 24 ms |
| And a minimum growth of 5% instead of 1% | 0.64 | 0.60 | 0.36; 3.6 ms | 0.41; 3.8 ms | 0.24; 25 ms |
| Instead, a limit needs a second episode after a jump back to its share | 0.82 | 0.79 | 0.36; 3.1 ms | 0.41; 17.8 ms | 0.29; 31 ms |
| The same with a ramp instead of the jump (chosen) | 0.71 | 0.68 | 0.36; 3.5 ms | 0.41; 4.7 ms | 0.25; 31 ms |

The price is a longer queue when a real limit and noise coincide. An absolute minimum of 1 MB/s would have cured this benchmark and nothing else,
since 1/64 of the default cap is already 3 MB/s. It was not built.

### Each restart of the applier cost memory

Two hosts ran out of memory. A replica with a buffer pool of 64 MiB had 3.2 GB resident after 30 starts of its applier, of which
`performance_schema` knew 250 MB. The agent restarts the applier to change its mode, and this replica alternated between relaxed and durable.
I expected a leak in the server. But a stop does free the workers' memory: glibc keeps it, in the arena of whichever thread started them.

| Environment | Resident MiB after 1 and 14 starts with up to 32 workers |
|---|---|
| Default | 777; 1,067 |
| A fixed mmap threshold of 1 MiB | 504; 509 |
| 4 MiB, with a trim threshold of 8 MiB (chosen, since it leaves sort and join buffers on the heap) | 506; 512 |

One of the two hosts stood still for 33 s and then resumed. Its deposed MySQL primary answered 6 stale reads before the agent had closed its gate.
No lease covers that: it is the fencing gap of a suspended agent.

### A busy host starved its agent

In run 5, MySQL primaries that committed in 5 ms closed their gates because "the lease expired". Their hosts had no idle CPU, and the agent was one
of about 65 equal scheduling groups. On one such host it ran for 1.8 s and waited for 6.9 s, and `/healthz` took 1.2 to 2.2 s. `renice` changed
nothing, because nice values have no effect between autogroups. With its autogroup at -10 it ran for 1.5 s and waited for 1.0 s, and `/healthz` took
0.1 to 0.2 s. The systemd unit now asks for the same through `Nice=` and `CPUWeight=`. The later runs set the autogroup; the unit itself has not run under load.

### Smaller faults

- A deposed primary released its commits after 32 markers as soon as any replica's agent reached it, and one in its own zone always did. It now waits for K ackers.
- The rebuild hold now covers every host on a controller that was isolated, and a controller that starts waits `replace_after`, at most 2 minutes.
- A source relay outlived an abandoned clone by 30 minutes. The donor's agent now stops it.
- uvloop raises `RuntimeError` for a write to a closed transport, which caused two kinds of traceback.
- A closure by the lease watchdog had no event if the monitor resumed while the gate was closing.
- A restart of 13 saturated hosts' agents at once took them over 9 s in run 4, and 28 clusters failed over. That was before the higher priority, and was not repeated.

### Final runs

Two runs of 400 clusters without zone faults (240f018) were abandoned after about 200 s. In both, MySQL replicas on hosts with 3 to 5 servers beside
about 60 simulators fell 30 s behind, at 50 and at 30 transfers/s. In the second a machine also disappeared, while the others' memory was stable.
The final runs therefore have **240** simulator clusters and 8 MySQL 8.4 clusters, 1,488 instances, at commit 2ad376a. The load is 2,000 transfers/s on the hot
cluster, 1,000 on the other simulator clusters and 30 on each MySQL cluster. Each ran once, on a new fleet, and controller A is killed in both.

```sh
$benchmark --clusters 10 create && $benchmark --clusters 240 create   # The first spreads MySQL over empty hosts.
$benchmark --clusters 240 load --other-rate 1000 --mysql-rate 30 ...
$benchmark --clusters 240 resize --fault-duration 215
```

| | Without zone faults | With zone faults |
|---|---|---|
| Machines; database hosts | 50; 43 | 51; 44 |
| Clusters ready | 248 | 248 |
| Acknowledged writes checked; violations | 640,732; 0 | 1,360,653; 0 |
| Orphan processes, relays or data directories; tracebacks | 0; 0 | 0; 0, without the destroyed host |
| `apply` request | 0.55 s | 0.99 s |
| Clones; their median duration, against 10 s at the cap | 150; 14.5 s | 277; 15.3 s |
| Last resize complete; the bound of `clones_per_fleet = 24` | 131 s; 63 s | 353 s; 115 s |
| Time over the bound (target 1.3) | **2.1** | **3.1**, with the last fault at 213 s |
| Failed writes | 0 | 1,453, none on the hot cluster |
| Hot cluster's p99 before; during the resize | 23.7; 26.1 ms | 57.5; 57.5 ms until the partition |
| Its worst 5 s p99; longest stall | 29.6 ms; 24 ms | 82.9 ms; 62 ms |
| Promotions | 0 | 196 |
| Blocked with `failover_unsafe`: partition; each power loss | | 7; 7 and 6 |
| After the partition: deposed primaries that rejoined by a cut; errant replicas | | 83 of 83; 55 |
| Returning replicas scheduled for replacement at the heal | | 0 |
| MySQL replicas that lost power in catch-up, and were rebuilt | | 13 |

The hot cluster's primary was in no failed zone. A failed write of the other 247 clusters got an error, or no reply within 10 s:

| Phase | Clusters stalled for over 1 s | Longest stall | Failed writes |
|---|---|---|---|
| Resize until the partition | 0 | | 0 of 37,324 |
| Partition | 79 | 6.1 s | 258 of 75,193 |
| Healed | 2 | 10.4 s | 34 of 31,545 |
| Power loss | 113 | 30.3 s | 514 of 54,299 |
| Second power loss | 10 | 11.4 s | 17 of 46,781 |
| Controller C killed | 0 | | 0 of 20,385 |
| Host destroyed | 18 | 6.0 s | 630 of 177,407 |

The resize is slower than with release 0.2.0, which took 1.18 times its bound on similar machines with single-row writes and uncapped links. Without
zone faults, 80% of the budget was in use and the mean clone took 16.8 s. Pacing and the start of two relay processes on busy hosts are the likely causes; they were not separated.

### The run with zone faults at 32e0300

The load and the fault schedule were those of the final runs, on a new fleet of 53 machines with 46 database hosts. It ran once.

| Measure | Result |
|---|---|
| Clusters ready | 245 after 330 s, and all 248 after 566 s |
| Acknowledged writes checked; violations | 2,048,422; 0 |
| Orphan processes, relays or data directories; tracebacks | 0; 0, without the destroyed host |
| `apply` request | 0.98 s |
| Clones; their median duration | 264; 14.5 s |
| Last resize complete; the bound; their ratio (target 1.3) | 564 s; 110 s; **5.1** |
| Failed writes | 2,984, of which 899 on the hot cluster |
| Hot cluster's p99 before; during the resize until the partition | 20.5; 27.2 ms |
| Its longest stall in the first power loss, which hit its primary; otherwise | 7.2 s; 40 ms |
| Promotions; resumptions | 215; 23 |
| Blocked with `failover_unsafe`: partition; each power loss | 8; 13 and 10 |
| After the partition: deposed primaries that rejoined by a cut; errant replicas | 78 of 78; 41 |
| Returning replicas scheduled for replacement at the heal | 0 |
| MySQL replicas that lost power in catch-up, and were rebuilt | 14 |

| Phase, for the other 247 clusters | Clusters stalled for over 1 s | Longest stall | Failed writes |
|---|---|---|---|
| Resize until the partition | 0 | | 0 of 36,640 |
| Partition | 77 | 8.0 s | 234 of 75,808 |
| Healed | 4 | 2.0 s | 15 of 30,463 |
| Power loss | 130 | 29.6 s | 1,693 of 53,860 |
| Second power loss | 13 | 11.4 s | 37 of 46,222 |
| Controller C killed | 0 | | 0 of 19,781 |
| Host destroyed | 14 | 4.2 s | 106 of 441,024 |

Three MySQL rebuilds of 86 MB took 368 to 382 s each, and account for the last 236 s. In one sample their rate limit was about 0.5 MB/s and their rate 0.28 MB/s,
against a cap of 10 MiB/s. All three donors were on one host, which was 96% busy in an earlier sample. Back-offs from that host's latency are the likely cause, but no trace was taken.

## 400 clusters at e863cba

[Performance](earlier-measurements.md#fleets) has the figures. Three things differ from the abandoned runs, so none is shown to be the cause alone:
database hosts have 3 cores instead of 2, the MySQL clusters are placed first so that no host gets more than two of their servers, and
[resizes use less CPU time](cpu-pressure.md). The 40 hosts used 1.27 cores each before the resize and 1.42 during it, of which the agent had 0.22 and 0.28.
Each controller used 0.3 to 0.46 cores.

A rehearsal with 92 clusters on 9 hosts and a budget of 6 took 1.48 times its bound without faults, before the fork server, and 236 s (2.53 times) with them.

| Seconds | Fault |
|---|---|
| 20 to 80 | Zone C is partitioned from A and B. Clients reach both sides. |
| 100 to 120 | Zone B loses power. |
| 140 to 146 | It loses power again. |

Unlike in earlier runs, no controller was killed apart from its zone and no host was destroyed. The second run reused the fleet of the first.

| | Without faults | With faults |
|---|---|---|
| Clones; their median, mean and longest duration, s | 246; 12.0, 12.5, 26 | 342; 12.5, 15.1, 99 |
| Budget in use | 95% | 95% |
| Promotions; resumptions; tails cut | 0 | 302; 54; 103 |
| Errant instances; other replacements; failed clones | 0 | 53; 12; 32 |
| `blocked` events | 0 | 69 |
| Blocked with `failover_unsafe` in the partition; in the first power loss | | 15; 27 |
| Status request: median and longest, s | 0.34, 0.85 | 0.41, 3.15 |

The budget was full in both, so the excess is in the clones. Without faults each takes 2 s longer than its 10 s at the cap. With faults there were 96 more:
mostly rebuilds of errant instances, and retries. In the rehearsal those came from the partition, where a replica can receive its primary's unacknowledged tail. Only a primary's tail is cut.

At the end the 2,448 listed instances had 2,448 processes, and no log had a traceback. One relay still ran 80 s after the last clone. Its role was not
examined; a source whose recipients have vanished waits for 30 minutes.

## Open

- A replica that holds an unacknowledged tail costs a clone. Cutting it, as a primary's, would remove over half of the clones that the faults added.
- **A corrupted relay log cost a clone** ([since repaired in place](damaged-relay-log.md)). After the two power losses, one MySQL replica's applier failed with "corrupted data in log event". Its syncs were
  relaxed and restored about 65 times in a minute, and `mysqld` exited twice. The agent refused to discard the relay log, although the primary held all of it,
  and the replica was rebuilt after `replace_after`. Its error log was deleted with it, so the cause of the corruption is not confirmed.
- Placement prefers a reachable zone at once, and nothing restores the spread afterward. A planned replacement for
  each cluster whose zones differ by more than one member would.
- While a lost replica's replacement is queued, the status still says that it "is replaced after replace_after".
- Placement counts slots, so several MySQL primaries can share a host while others have only idle simulator instances.
- An agent's cost grows with the number of other hosts that it shares a cluster with: it exchanges leases with each four times a second.

## The night before a sale on separate machines

### What one machine could not answer

At ef49c158, 24 encrypted MySQL clusters on 12 agents filled one machine with 32 cores: 115 GiB and 24 cores. The median p99 ratio was 3.1, clones took 36 s instead
of 14 s, and 3 clusters were unfinished after 300 s. On that machine a control without any resize already raises p99 [1.25 times](../../docs/performance.md#growth), because the hosts share it.

1. **Are that ratio and that time the product's, or the shared machine's?** The smallest answer is the same fleet with each agent on its own machine:
   12 hosts with 4 cores, 3 controllers with 2 and 2 load machines with 2, which is 58 cores. A second growth without a cap on the clones shows how near it comes to the disks and links.
2. **Do the control plane and the time hold for 400 MySQL clusters?** They have 2,000 servers at the peak. An idle small server with 4 applier workers has 304 MB of private memory
   (554 MB with 32), and its guard 14 MB, so they need over 600 GB. Measured on a busy machine, that server uses 0.037 cores, and its agent another 0.035 on one event loop.
   An agent at 70% of a core therefore serves 20 servers, which gives 100 hosts. Each needs 1.5 cores at idle, one that the pacing leaves free, and one for the load and the clones: 4 cores.
   This runs only after the first has worked, whose measurements can correct the size.

The first run corrected that size. An agent used 0.04 cores for each server, and 12 hosts with 10 servers each were half busy, so 400 clusters get 120 hosts with 4 cores:
17 servers and two thirds of a core for each agent. With 3 controllers of 4 cores and 9 load machines of 2, that is 132 machines and 510 cores.

### Method

Each row of the results is from one run of `benchmarks.fleet.multi_zone`. The machines are virtual, on AMD EPYC, and their network is tunnelled through their own cores.
Every database host has 4 cores, a disk capped at 125 MiB/s and a link at 1 Gbit/s, which ackctl is not told. The zones have no added delay.
A cluster has about 220 MB, half of it the payments schema, and its clone a cap of 2 MiB/s. The load is the checker's transfers, which do not touch that schema.
Servers have a buffer pool of 64 MiB and `innodb_io_capacity = 200`. Only in run C did the hot cluster have 1 GiB. With this little data, fixed costs dominate a clone.

| | A (92302d22) | B (the same fleet afterward) | C (1f2ac704) |
|---|---|---|---|
| Clusters; hosts | 24; 12 | 24; 11 | 400; 120 |
| Transfers/s of the hot cluster; of all | 500; 1,164 | 100; 764 | 250; 4,404 |
| Difference | | No fault, and a cap of 200 MiB/s | |
| Seconds from the request to the kill of a controller; the suspension of another; the loss of a host | 23; 55; 87 | | 114; 169; 224 |
| Baseline, s | 60 | 45 | 90 |

Each controller fault lasted 10 s. The lost host had the most primaries among those without a member of the hot cluster, and never returned.

### Results

Three values are the median, the 90th percentile and the maximum over the clusters. Latencies omit the lost host's clusters.

| | Target | A | B | C |
|---|---|---|---|---|
| Acknowledged writes checked; violations | None | 746,208; 0 | 307,719; 0 | 6,065,481; 0 |
| Failed writes in the lost host's clusters; longest stall | | 24; 3.0 s | | 40; 4.0 s |
| Failed writes elsewhere | None | 0 | 0 | **9,695**, in 3 clusters |
| p99 before, ms | | 25, 46, 78 | 21, 106, 152 | 25, 103, 305 |
| p99 ratio of the growth | Median 1.25, all under 2 | **1.58, 2.57, 28** | **1.55, 2.69, 65** | **2.27, 6.92, infinite** |
| Clusters over 2 | None | **3 of 16** | **4 of 24** | **222 of 385** |
| Worst 5 s p99, ms | | 106, 293, 3,575 | 78, 164, 1,560 | 219, 609, infinite |
| Longest stall, ms | | 89, 181, 243 | 77, 120, 244 | 196, 440, 1,627 |
| Ratio of the interval before the baseline, without a resize | | 0.78, 1.11, 1.27 | 0.96, 1.32, 1.39 | 1.15, 2.28, 7.32 |
| Ratio at the new size, after the growth | | 1.48, 2.88, 13 | 0.94, 1.75, 2.37 | 1.76, 10.3, infinite |
| Ratio of the shrink | | 1.05, 7.33, 51 | 0.78, 1.39, 2.67 | 1.59, 8.43, infinite |
| Growth from the rollout's start, s | | 400 | 225 | 860 |
| `plan`; the deadline, s | Within 30% | **174; 289** | 319; 504 | **294; 411** |
| Computing the plan; the command, s | | 2.2; 1.5 | 3.7; 1.9 | 30; 23 |
| Shrink; its plan, s | | 24; 9 | 11; 8 | 130; 25 |
| `status`: median, p99, longest, s | Under 1 | 0.05, 0.13, **3.0** | 0.06, 0.14, 0.14 | 0.37, **1.02, 11.3** |
| Requests over 1 s | None | **1 of 204** | 0 of 114 | **5 of 402** |
| Resumes of a halted rollout | None | **1** | 0 | **13** |

C's rollout started 91 s after the request for its plan. The driver's timeout of 900 s expired with one cluster left, so the same functions were called by hand to follow the rest and
to shrink. No `status` was timed in between, and the sale lasted 79 s.

### Where the time went

The disks' limit is the size of all new copies over the write bandwidth that the baseline leaves on all hosts, and likewise for the links with the compressed size.
The third limit lets every host send or receive `clones_per_host` streams at the cap all the time.

| | A | B | C |
|---|---|---|---|
| Limit of the disks; of the links; of the caps, s | 9.0; 1.2; 63 | 9.4; 1.3; none | 13; 1.7; 98 |
| Time over the disks' limit (target 1.25); over that of the caps | **44**; 6.4 | **24** | **66**; 8.8 |
| Last clone has started: 50%, 90% and all clusters, s | 145, 267, 318 | 123, 170, 180 | 222, 360, 697 |
| Has its data | 184, 318, 396 | 161, 216, 221 | 266, 433, 847 |
| Has caught up | 189, 321, 400 | 163, 217, 225 | 269, 439, 858 |
| Ready | 181, 321, 400 | 164, 217, 225 | 269, 439, 860 |
| Clones; their mean and longest duration, s | 57; 42, 79 | 48; 32, 49 | 814; 47, 268 |
| Share of the clone budget in use | 50% | 57% | 37% |
| Unfinished clusters' time: awaiting the rollout; queued for `clones_per_host`; for a CPU | 18%; 35%; 1% | 32%; 34%; under 1% | 32%; 32%; 4% |
| Cloning without a named limit; limited by a CPU; the cap; a disk | 16%; 11%; 7%; under 1% | 14%; 13%; under 1%; 1% | 12%; 9%; 4%; 2% |
| A host's busy cores before; until 90% were ready | 1.47; 2.39 | 1.32; 2.14 | 1.45; 2.32 |
| Of those: `mysqld`; agent; relays; disk limiter; the tunnel and others | 1.41; 0.38; 0.17; 0.13; 0.33 | 1.21; 0.38; 0.17; 0.13; 0.29 | 1.28; 0.50; 0.17; 0.13; 0.29 |
| Cores in I/O wait; stolen | 0.12; 0.16 | 0.12; 0.19 | 0.09; 0.26 |
| The median host's disk: busy; MiB/s written before and during | 32%; 21, 30 | 27%; 11, 27 | 26%; 16, 25 |
| Its link, MiB/s sent | 0.8 | 1.0 | 0.7 |
| Cores of a controller process | 0.10 | 0.10 | 0.64 |

A's first three phases also count repairs after a cluster's resize, so their medians are too late.

**Clusters mostly waited, and neither disks nor links were near their limits.** A clone of 31 MB on the link needs 15 s at its cap, but held its slots for a median of 39 s in C.
In B, without the cap, the mean was still 32 s. Only 30 of C's 814 clones and 6 of A's 57 followed another in a chain: a recipient starts as soon as one slot is free, so most clusters use a donor twice.
The canary took C's first 47 s, and `max_concurrent = 256` admitted the last cluster after 247 s.

**The last were last because of their hosts.** C's last 10% took 421 s, half of the run. None of those 40 clusters was on the lost host, and their data was only 5% larger. Eleven hosts had the last clone of 27 of them.
The five with three each had 3.3 busy cores, or 0.6 to 1.1 cores of steal, against medians of 2.2 and 0.17. They admitted few clones at a time, of which the longest took 152 to 268 s. The last cluster had one
new replica after 150 s, and its second waited 9.5 minutes for a host with 0.2 idle cores. All recipients are placed when a cluster's resize begins, and a queued one never moves, although
by then most hosts had no clone. In A the last cluster had a recipient on the host of the hot cluster's primary.

### The answers

1. **On separate machines the median ratio is 1.58 instead of 3.1, and still misses the target.** The time did not fall. The runs also differ in their disks, `innodb_io_capacity`, applier workers and lowest write rate.
   A's hot cluster was still slow after the growth. It probably outgrew its buffer pool of 64 MiB, which was my mistake in the set-up.
2. **The control plane holds, but the time and the latency do not.** No controller's machine averaged more than 1.5 of its 4 cores, no log had a traceback, and only the lost host's 5 primaries failed over.

C's latencies do not isolate the clones. Without any resize, 43 clusters had a ratio over 2, and a host lost up to 2.4 cores to steal. Each host also went from 10 to 17 servers, and
the median ratio was 1.76 when no clone ran. Until 90% were ready it was 1.92.

The failed writes were in three of the four busiest clusters. The first two fell behind their load, until their median latency exceeded 6 s and writes met the timeout of 10 s.
The third failed its writes within one second, for an unknown reason. The errors' texts were not kept. No gate's closure is in the event log.

| Cluster | Failed writes | When | Its primary's host |
|---|---|---|---|
| Hot, 250/s | 7,084 | From 43 s before its own resize until its second clone, and again around the end of the fleet's growth | 2.9 busy cores and 0.8 to 0.9 stolen. With 0.1 stolen, in between, its p99 was 0.2 to 1 s. |
| The second, 90/s | 2,604 | After the growth, and into the shrink | 2.7 busy and 1.1 stolen |
| The fourth, 30/s | 7 | At the end of the growth | 1.5 busy and 2.4 stolen |

Those hosts were saturated, but placement had given them new replicas like any other. Whether the clusters would have failed writes without the growth was not measured.

### Open

Nothing here was changed after run C. In the order of their likely gain:

- Move a queued recipient to a host that can start it, and count a host's idle cores in placement. The tail is at most 421 s of 860.
- Free a clone's slots when its stream ends, and prefer a whole chain to a single recipient.
- All 13 halts were `latency_exceeded`, seven of them at under 30 ms against a bound of 20 to 23 ms. They came after every cluster had started, so they stopped nothing and only needed an operator.
  A's halt, for the lost host's failover, was fixed by e957f757, and C had none of that kind.
- Once, 36 s after the suspended controller had returned, the rollout reported that a cluster "would block" because its record was older than its agents' state, and advised `ackctl adopt`. No store had been
  restored, and that cluster completed by itself. The estimate probably combined an older record with newer observations, which was not confirmed.
- The `status` of 11 s coincides with the suspension of a controller, and two of 1.8 and 3.1 s with the start of 255 resizes.
