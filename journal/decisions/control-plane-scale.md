# The control plane at 400 and 4,000 clusters

The first large run used 12,000 simulator processes on 16 machines, with 5 more for etcd and the controllers, and
had no check. It gave 105, 141 to 209, 216 to 234 and 313 to 374 resizes/s with 1, 2, 4 and 8 controllers. The
benchmark now uses in-memory instances on one machine. [Its figures](earlier-measurements.md#the-control-plane-at-4000-clusters) are recorded.

## Failures that appeared only at scale

**etcd's JSON gateway refuses responses above 4 MiB.** A controller could not start once the store held about
400 clusters. Reads are now paged at one revision, and watches are fragmented.

**A metastable livelock.** With 8 and 4 controllers, 4,000 changes of K finished in 12 to 20 s. With 2 they had
not finished after 10 minutes, at a steady 450 transactions/s and with no warning in any log. My first guess
was flapping leases, which was wrong. Diffing stored records showed 1,515 clusters requesting a new barrier
every 5 s. The planner bounds lag by the time from a barrier's request to its evidence, and that time includes
the controller's own queue. Once the queue exceeded `max_replica_lag`, every cluster missed, requested again
and so kept the queue long. Three changes, measured only together:

- Passes are ordered by urgency, then by most recent transaction, with one first-come turn in 16.
- The etcd watch handled one response per three iterations of the event loop, so a busy controller fell behind
  for good (3 MB in the socket). It now handles all that have arrived.
- A `wait` rebuilt 4,000 statuses in a loop. It now polls a sample of 32.

Afterward one controller, started on the livelocked store, had every cluster ready in 24 s, and two do 141 to
209 resizes/s. Four did 209 to 281 before and 216 to 234 after. Raising `max_replica_lag` would only have moved
the threshold. `tests/controller/test_overload.py` reproduces the livelock with the real scheduler and planner on
a simulated clock: of 40 changes of K, none finishes in first-come order, and all do with the new order alone.

## What did not help

- Spreading controllers over the etcd members: 342 and 343 resizes/s before, 313 to 374 after, with 8
  controllers. It stays, because it moves watch traffic off one member that reached 5.9 of 8 cores.
- Profiling one controller: the profile is flat, with the planner at 8% and the etcd request at 7%.

## One machine

On one disk, 2,400 instances' fsyncs left the hot cluster with a p50 of 4.2 s before any resize (179,521 failed
writes, none lost), so the benchmark uses tmpfs. Two earlier tmpfs runs had p99 ratios of 3.42 and 1.71. I
guessed that the cluster's new size (6 replicas, K=2) explained the rise. It does not: p99 returns to 5 ms.

## In-memory instances

The tests had no fake engine, and the model checker's database does not implement the agent's interface. The new
engine enters through the `engine_factory` that `open_host` already had. A primary and its replicas are in
different agent processes, so each instance's state has a slot in one mapped file, which the check reads too.
The 48 agents use 7 cores when idle, for 16,000 polls/s.

A round first raised K everywhere and lowered it again, which I estimated at 7.5 minutes for the command. It now
raises K in one half and lowers it in the other: the same mix in half the time.

**Other work shared the 32-core machine during nearly all measurements below, at load averages of up to 100.**
Only the first run of the old code and the run with one controller had the machine mostly to themselves. Few
comparisons have three alternating runs. Transaction counts and CPU times are more reliable than rates.

## Group commit

Batching only the request would have left each reconciler's commit a transaction of its own. Merging below
both, in the cache, serves both with one mechanism. It merges what one iteration of the event loop submits and
has no timer and no limit on transactions in flight, so a failover's commit never waits behind a hung member.

| Measure | Before | After |
|---|---|---|
| Request for 4,000 clusters, 8 controllers | 9.9 s, quiet | 3.4, 4.3, 5.0, 6.0, 6.8, 7.3, 7.8, 11.2 and 18.6 s, all saturated |
| Request for 4,000 clusters, 1 controller | not measured | 3.4 s |
| `apply` of 400 of the 4,000, 3 controllers, both saturated | 1.13, 1.12, 1.16 s | 0.65, 0.59, 0.70 s, with 126 edits in flight |
| Transactions for those 400 resizes | 1,206 to 1,632 | 184 to 262 |
| Resizes/s, 8 controllers | 413, quiet | 191 to 368, saturated |
| Cores of etcd and of the controllers, at 413 and at 368 resizes/s | 7.7 and 5.6 | 3.9 and 3.9 |

These runs do not show a higher rate, only a lower cost per resize. The cause of the 18.6 s is not established.
etcd logged transactions above 100 ms then, so I suspected too many in flight and lowered the limit from 512
edits to 126. That was worse: 10.6 and 11.5 s, with 3.4 s for 512 between them. The limit stays at 512.

Events are ordered by revision, and several batches now share one. `first_index`, 0 in older batches, keeps their
sequence numbers distinct. A controller of the previous version ignores it, so during an upgrade its event
cursor can skip events of a shared revision.

## Startup

etcd 3.4 appears to visit every remaining key of a range for each page: time grew faster than the store, at 512
keys a page. The times run from the spawn of a controller until it serves, in a store of 4,000 clusters.

| Version | After 1 round | After about 6 rounds |
|---|---|---|
| Whole store, 512 keys a page | 8.9 and 8.1 s | 21.3 s (3 controllers at once) |
| Only larger pages, of about 2 MiB | not measured | 6.3 s |
| Also without claims, events and idempotency keys | 1.7 and 1.9 s | 1.7 and 1.8 s; up to 6.7 s beside other starts |

The cache held idempotency keys so that validation saw them together with the records. A request now reads its
keys after it has validated, and drops the errors of the edits that they show as stored. Reading them first would
let a concurrent attempt commit in between, and a retry would fail its `expected_generation`.

## Passes for routine reports

In the profile of one idle controller, passes took 53% and the agents' reports 19%. Each heartbeat caused a pass.
A ready cluster's planner reads positions only to find errant transactions, so a report in which only the
primary's own GTIDs have advanced now causes none. I expected to halve the idle cost. With 400 clusters it fell
from 0.11, 0.10 and 0.10 cores to 0.09, 0.09 and 0.08 in alternating runs, because the periodic pass every 5 to
10 s took the heartbeat's place. With 4,000 the controller was starved, and the runs differ too little to tell
(0.43 to 0.52 cores against 0.43 to 0.44). Clusters with clients report every second and should gain more; that
is not measured.

The busy profile is flat: planner 27%, receiving reports 20%, commits 7%, status for `wait` 7%.

## Not tried

- A longer periodic pass, which is 60% of the remaining idle cost. It is the fallback for a missed wake-up.
- Keeping events and idempotency keys out of the watch, and watching only owned records. Both need new keys.
- Forwarding each part of a large request to the clusters' owners.

## With leases

`python -m benchmarks.fleet.control_plane --rounds 1 --idle-seconds 3` ran once at 935a402, on an idle 32-core AMD EPYC virtual machine. Its check passed.

| Controllers | Resizes/s | With release 0.2.0 | Request | Cores of all controllers, busy; idle | Cores of the 48 agents, busy; idle |
|---|---|---|---|---|---|
| 1 | 88 | 113 to 128 | 3.4 s | 1.0; 0.6 | 16.7; 15.4 |
| 2 | 164 | 197 to 233 | 3.0 s | 1.8; 0.7 | 17.9; 16.1 |
| 4 | 304 | 388 to 396 | 2.9 s | 3.4; 0.9 | 18.2; 16.9 |
| 8 | 295 | 566 to 582 | 5.1 s | 4.7; 1.1 | 18.8; 16.4 |

Eight controllers created the 4,000 clusters in 59 s. A status request took at most 1.2 s, and a controller needed 205 to 354 MiB. A restarted one served
after 1.7 s and had every cluster ready after 6.2 s.

Throughput is lower than before, and no longer rises from four controllers to eight. The idle agents take half of the machine, which was 86% busy with eight.
[The agent's idle CPU time](idle-cpu.md) has the causes and the later figures.
