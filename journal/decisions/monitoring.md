# Latency history, percentiles and resize reports

## The status was wrong during outages

With two of three replicas suspended at K=2, the dashboard showed "3, 1 spare". The figure was the primary's count of
connections, and a suspended process keeps its socket. The planner's `working_acker_count` was no fix either: it allows
3 s of grace, and it counts a replica whose agent is unreachable. The status now counts only replicas that are seen to
respond, plus what an open gate proves. Unknown values were reported as 0. They are now omitted or null. `commit_rate`
is omitted instead of null, because the CLI of 0.2 cannot decode a null there, and operators upgrade last.

A suspended clone recipient showed a frozen rate, because its agent waits 10 s for the engine and sends nothing
meanwhile. The controller therefore times the last change of `copied_bytes` itself.

## Where the history lives

| Option | Result |
|---|---|
| The browser | Empty when it is needed, after an incident. |
| The store | 4,000 clusters at one point in 30 s are 133 writes/s, for ever, beside failovers. Not built. |
| The primary's agent | It survives controllers, but is lost with the host whose failure it should show. Not built. |
| The controller's memory | Chosen. A former owner keeps its points, and a query merges all controllers. A restart leaves a visible gap. |

A slot is three bytes: the state and two logarithmic bucket indexes. 1,890 slots are 5.7 kB for a cluster, or 23 MB for
4,000. Samples are taken in the reconciler's passes, which run on every significant change and at least every 10 s, so
there is no further timer and a short outage is not missed.

## A percentile from MySQL

The semi-sync plugin offers only sums. The global statement histogram mixes in every read. The histograms of the `COMMIT`
digests have the right statements, and the server keeps them by default, so the commit path gains no work. Autocommit
writes have no such statement, and their digests cannot be told from writes inside a transaction. In that case p99 is
unknown instead of being the p99 of heartbeats: the sample count must be within a factor of 2 of the GTID count.
Both must cover one period. At first they did not, and a report on a busy host had no p99 because the digests were found late.

On a loaded development machine, reading one digest's buckets took a median of 1.2 ms. Finding the digests took 1.2 ms in
a nearly empty table and 98 ms with 10,000 digests. Both queries therefore pace themselves to 0.5% of the time, on a
session of their own, so that they delay no switchover. In that overloaded run the report gave a p99 of 140 ms, and the
open-loop client 1,214 ms for whole transactions with its queue. The report does not replace a client's measurement.

## A report that survives the controller

Percentiles cannot be averaged, so the history cannot give the p99 of a resize. The agent sends cumulative counts, and the
cluster's stored value holds the counts at the start. Any controller subtracts them at the end. This adds no periodic
store write. A new primary has new counters; the stored offset then absorbs what the old one had measured.

The estimate comes from `CloneDurations`, which the dry run uses too. A whole dry run for each resize would copy the
fleet's claims and plan every step twice.

## Controller memory

A soak of 883 resizes took controllers from 64 to 94 and 128 MiB, with the event log still below its limit of 32 MiB.
With `max_event_bytes=20000`, in-memory agents and SQLite, one controller had 68.1 MiB after 80 resizes, 69.1 after 640 and
69.3 after 1,120. With the simulator, etcd and 120 switchovers, the traced heap was 917, 945 and 907 KiB after 80, 160 and
240 resizes. One guess was cyclic garbage, since the young generation's threshold is 50,000. It was wrong: no collection
ran during the first of these runs, and a forced one then found 164 objects.

With the default limits, memory grew by 4.3 KiB for each resize on SQLite and 4.2 on etcd, over 1,600 and 1,440 resizes. A
resize added 2.3 kB of events in 4.9 batches, so `max_event_batches` should end that growth near 10,000 resizes and
45 MiB; no run went that far. A client that also read up to 10,000 events every 80 resizes raised the growth to 21 KiB,
presumably as the peak of ever larger responses. No leak was found, so nothing was changed. The original soak, which also
kills processes, was not repeated.

`tests/monitoring/test_controller_memory.py` allows 480 new blocks in 160 resizes. It measured -77, and 1,746 when the
controller kept each resize's measurement. It does not notice a deleted instance's observation that is never dropped,
probably because the cluster then unsubscribes from that host.

## p99 for autocommit clients

Only `COMMIT` digests were read, so autocommit clients had no p99. A digest does not say whether its statements committed. The statement
and transaction histories do, but they end with a connection, which excludes clients that connect for each write. Adding every digest that changes rows
would dilute the percentile with the fast statements inside transactions. The rank therefore counts from the slowest sample, as 1% of the
transactions: further samples can only raise the result.

## Faults in the [trial](lab-campaigns.md#operating-030-from-its-manual) of 0.3.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 5 | A replica that refused readers for its settings was `serving`. | The state `withheld`. | Only in a test. |
| 6 | A drain was `degraded` while a successor started. One slow second was reported as "cannot catch up". | A replacement counts as a resize. The message says "is falling behind". | The first only in a test. |
| 10 | After a restore, the writes were `unavailable` and the primary `fenced`, at 200 commits a second. | They are `unknown` and `unverified`. | Only in a test. |
| 11 | A deleted cluster had `unavailable` writes, and a released one 0 commits a second. | They are `inactive` and unknown. | Only in tests. |

| Misleading message | Now |
|---|---|
| A host was `unreachable` in the first second after its declaration. | It is `connecting`. |
| The adoption listed `gtid_mode` as corrected when it had ackctl's value. | Only other values are listed. |
| A dry run of `restart` showed 0 blocked clusters during `settings_differ`. | The dry run keeps the observed settings. After a restart it keeps those of a replica that has not served since its start. |
| A drained replica "lags by 1.9s, with max_replica_lag=2s". | The message adds the lag at which it accepts readers again. |
