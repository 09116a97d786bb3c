# Checking the fleet resize across machines

The figures are in docs/multi-zone.md.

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
  limits a write to 20 ms. Run 2 used 512 connections and half the rate, so the highest sustainable rate is unknown.
- Run 1's `resize` command did not exit, because it compared the state together with its reason code to `ready`.
- Run 1 reported `store_unavailable` in one sample after a controller was killed, while etcd was healthy and steps
  were being stored. The likely cause is the lagging watch that 43cdf78 fixed. Run 2 did not show it.
- Run 2 changed both the code and etcd's `--pre-vote`, so the effect of either alone is not measured.

## Why the job took 1.4 times its bound

The first guess was a queue that left budget unused. The event logs refute it: summing each clone's time from
`start_clone` to its finish, failure or discard gives 24 running clones in every 10 s window but the first and
the last two. The table is in clone-seconds; the bound allows 10 for each clone.

| | Run 1 | Run 2 |
|---|---|---|
| Bound | 5,750 | 6,160 |
| Excess of clones over 15 s that overlapped the partition | 1,117 (20 clones) | 857 (20) |
| The same for the power loss | 294 (18) | 273 (20) |
| Excess of all others (simulator median 10.8 and 10.7 s; MySQL 25 and 22 s) | 740 | 964 |
| Budget unused | 324 | 185 |

The benchmark scales a clone from 3 hours to 10 s, but not the partition or `clone_stall_timeout`, which both last
six clones. Two ways to free those claims earlier were considered, and neither was built:

- Fail a clone when its recipient or donor has been unreachable for 3 s. An agent restart would then discard hours
  of copying.
- Lend its claim to another clone. Both would run after the heal, above the budget.

Repairs were ordered by age alone. In run 1 one cluster's gate was closed for 21 s while the rebuild that it
needed had not started. Such clones now go first (planner.md).

## Open

- Placement prefers a reachable zone at once, and nothing restores the spread afterward. A planned replacement for
  each cluster whose zones differ by more than one member would.
- While a lost replica's replacement is queued, the status still says that it "is replaced after replace_after".
