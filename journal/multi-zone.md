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

## Open

- Placement prefers a reachable zone at once, and nothing restores the spread afterward. A planned replacement for
  each cluster whose zones differ by more than one member would.
- Repairs are ordered by age. One that would reopen a closed write gate should go first: in run 1, one cluster's gate
  was closed for 21 s, until the failed zone returned, while the rebuild that it needed had not started.
- While a lost replica's replacement is queued, the status still says that it "is replaced after replace_after".
