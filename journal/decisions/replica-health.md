# A replica's health and lag

## Problem

An applier without a commit for 5 s counted as failed, so a long `ALTER` or a backup got every replica rebuilt. The opposite held
for lag: an open connection read data 43 s old with `max_replica_lag = 2s`, in a cluster that was `ready`. A statement-based event
stopped all appliers, and `FLUSH SLOW LOGS` made a replica errant.

## Measuring lag

| Option | Result |
|---|---|
| `Seconds_Behind_Source` | Whole seconds. It omits the receiver's delay, and adds a statement's duration on the primary. |
| The controller compares reported GTID sets over time | Needs no clocks, but a late report looks like lag, and every report of 4,000 clusters would need work. Not built. |
| Each agent polls the primary's position | One request per replica and second, always. Not built. |
| Commit times from the log, corrected by the offset of the clocks (chosen) | The agent asks for the primary's clock only while the lag seems to be beyond 0.5 s in either direction, so a healthy fleet sends nothing. |

## Progress within one statement

Stage counters exist only for some `ALTER` algorithms, and are off by default. The CPU time of the oldest worker, plus that of
InnoDB's index builders, moves for every kind of statement and stands still on a hung disk. An insert of 400,000 rows (16 s) and a
table rebuild (32 s) were `busy` throughout. A wait for a lock is named instead, and has no timeout.

I assumed that `LOCK TABLES ... READ LOCAL`, which `mysqldump` uses, shows as `SHARED_READ_ONLY`. It shows as `SHARED_READ`, like
any `SELECT`. The driver therefore looks for a lock that has outlived its statement outside a transaction.

## Bounding lag for readers

A 503 does not affect open connections. `offline_mode` ends them, but also ends the backup that caused the lag. A prefix in
`init_connect` refuses new readers without touching sessions, and the agent then ends the readers one by one.

An agent cannot decide alone: during an `ALTER` all would drain at once. The controller drains only in favor of a replica with
half the lag and a larger applied set. Without the second condition, replicas that wait at the same statement would drain each other,
because their reports are up to 0.5 s apart.

## Statement-based events

`GTID_ONLY` requires `REQUIRE_ROW_FORMAT`, so both had to go. Each transaction now updates a metadata row, which with its purge took
14% of the applier's CPU time in one profile. The rates with and without it were within the noise of each other.

Changing either option deletes the relay log. The history checker showed what that means when my own benchmark did it: one
acknowledged write was on no replica. An old channel is therefore converted only after its backlog is applied. If it has already
refused a statement, an explicit relay log position keeps the log until then.

## No-ops

Hiding a replica's `FLUSH` from its reported sets fails later: once that replica is the primary and has purged the transaction, no
other replica can attach. An empty transaction on the primary avoids that, but a replica can report it before the primary does, and
would look errant. So the record lists the GTID first, and the evidence omits it. The empty commit also exposed that MySQL prints no
separator between two UUIDs in `gtid_owned`. An independent check found that the first version lost the list in a store recovery,
after which the guard refused every step, and that it missed a `FLUSH` just before a crash.

## Failover

Any quorum of fenced ackers holds every acknowledged write, so the least advanced quorum permits the most candidates. Promoting the
ready one at once would rebuild a replica in most failovers under load. Estimating the rest of a backlog from the apply rate fails
for one long statement, whose rate is 0. The estimate is therefore the time waited so far, unless the rate promises less.

On MySQL, a replica with a stalled applier was passed over 5.0 s after the failover began. One behind a read lock was itself promoted after 3.4 s,
because ending the lock costs less than its rebuild. `benchmarks.mysql_large_writes backlog` has the case of a real backlog.

The first version of that test paused the controller. On resuming, it read the dead primary's last report of a closed gate and lowered K, so only the
stalled replica was safe to promote. The failover blocked and lost nothing. A primary that dies just after such a report has the same effect.

## Constants

| Constant | Value | Why it holds at 2 TB |
|---|---|---|
| Stall timeout of `apply` | 5 s | It runs only without a commit, a CPU tick of 10 ms and a named lock. |
| `LONG_TRANSACTION_DURATION` | 1 s | It only starts the diagnosis. |
| `max_replica_lag` | 2 s | It bounds what readers see. No copy is discarded for exceeding it. |
| `HYSTERESIS_FACTOR` | 2 | A ratio. |
| `MIN_URGENT_LAG_CHANGE` | 0.5 s | At most one report for each poll, however long the lag lasts. |
| `MAX_UNVERIFIED_LAG`, and the clock request's interval and timeout | 0.5 s, 1 s, 0.25 s | They depend on the round trip. The offset is wrong by at most 0.125 s. |
| Drain without a source | 3 s | It follows the replication timeout, which heartbeats meet at any size. |
| `LOCK_PREEMPTION_DELAY` | 3 s | It runs only while the replica is fenced. A failover to a ready replica ends sooner. |
| `REBUILD_PENALTY` | 4.5 s | If writes would wait for the rebuild, the clone's duration is added: 10,000 s for 2 TB. |
| `_CONVERSION_TIMEOUT` | 0.2 s | With a longer backlog the conversion is put off, not forced. |
| Search for a no-op | 3 earlier UUIDs | A binary search over the log files, then one file from its end. |

## Limits that 0.3.0 removed

| Limit | Options | Choice |
|---|---|---|
| Only a controller readmits a drained replica | The agent readmits while no controller is connected; the role carries the limit | The limit, because a connected controller can have lost its store. |
