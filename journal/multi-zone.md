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

## Open

- The hold on rebuilds should not depend on which controller owns a cluster. Storing it, or restarting the wait for
  `replace_after` when a controller takes over a cluster, would cover the isolated controller. Neither is built.
- Placement prefers a reachable zone at once, and nothing restores the spread afterward. A planned replacement for
  each cluster whose zones differ by more than one member would.
- While a lost replica's replacement is queued, the status still says that it "is replaced after replace_after".
