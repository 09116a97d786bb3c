# Rejoining a deposed primary

**Problem.** A deposed primary holds the commits that were waiting for acks. Its crash recovery, or the release that
its demotion needs, committed them, so it was errant and was rebuilt. On the simulator at 1,000 writes/s, 4 of 12
failures ended without a clone, and no isolation or pause did. One heartbeat was enough on an idle cluster.

## What MySQL does

- `Binlog_recovery::recover` collects the XIDs of the last binary log, if its in-use flag is set. `ha_recover` commits
  those prepared transactions and rolls back the others. A log that is cut at a GTID event is therefore the state after
  a crash between the prepare and the write to the log.
- XA and atomic DDL have their own recovery states, and a non-transactional change is never prepared. The driver accepts
  a list of event types and refuses the rest. It decompresses a compressed transaction and applies the same list; 0.3.0 refused those, which cost a clone.
- `Clone_persist_gtid` recovers the GTIDs of committed transactions from the undo log. A conformance test cuts a committed
  transaction, and `gtid_executed` still has it. A release of commits that the agent misses thus costs a clone, not data.

## Options

| Question | Option | Outcome |
|---|---|---|
| When to order the cut | After the successor's first barrier | Rejected without building. At K = floor = replica count that barrier needs the old primary as an acker. Waiting protects nothing: from the stored promotion on the tail is errant, and the cut keeps all of the checkpoint. |
| | In the promotion itself | Chosen. The guard checks both in one step, and an isolated primary gets the fence and the order in one version. |
| Whether a crashed primary restarts | At once, as before | The recovery commits the tail before the failover ends. |
| | Only on an order | Rejected without building. Without a controller, a long recovery would not even begin. |
| | On an order, or after 10 s without a controller | Chosen. The planner orders the recovery as soon as the election waits for anything but a fence or an applier. |
| A primary that the controller reaches and its replicas do not | Leave it unfenced | Rejected without building. The promotion would wait for the lease and for the remote fence, up to 2 s each. |
| | Fence it with SIGKILL | Chosen, if the replicas alone can restore writes. |
| Markers that a replica on the minority side has applied | Cut them | Impossible, because an applier commits without acks. |
| | Make them no-ops | Chosen. A marker now deletes its row in the same transaction. Before, its auto-increment ID would have collided with the successor's next marker. |

## Measurements

`python -m benchmarks.rejoin --engine ENGINE --clusters 2` fails the primary 100 times at 300 writes/s, on an 8-core virtual
machine that ran nothing else. A time runs from the promotion and the end of the fault until `ready`. On both engines all 100
primaries rejoined without a clone within 10 s plus crash recovery, and the checksums of all copies agreed each time.

| Failure, 25 of each | MySQL 8.4: median, s | Maximum, s | Maximum without recovery, s | Cuts | Simulator: median, s | Maximum, s | Cuts |
|---|---|---|---|---|---|---|---|
| Process crash | 5.1 | 7.6 | 5.4 | 15 | 1.2 | 1.7 | 11 |
| Isolation | 5.8 | 8.7 | 6.5 | 25 | 1.5 | 1.9 | 25 |
| Power loss | 7.1 | 10.0 | 7.8 | 14 | 2.5 | 3.0 | 1 |
| Host pause | 6.0 | 8.8 | 6.7 | 25 | 1.4 | 2.1 | 25 |

A second run on MySQL also had 100 of 100, with medians of 4.0 to 6.0 s and at most 6.7 s without recovery.

## Wrong guesses

- The campaigns enabled a crash point in half of the rounds that depose a primary, which was taken for coverage. Only 8 of 41 such
  points were reached, and `stopped` never was. A quarter of the runs now end with an isolated primary under load, and
  the log names each crash. All 30 such runs on the simulator and all 24 on MySQL had a crash and passed,
  with each of the five steps on each engine.
- The first design ignored that the agent releases commits after 32 unacknowledged markers, about a minute into an
  isolation. Deferring that while no replica's agent reports was not enough: after an isolation of 100 s, on both engines,
  the healed network delivered an old report, and the agent released the commits just before the order arrived. Reports must now
  arrive for 3 s. The benchmark's isolations last a few seconds, so it showed neither fault.
- The model reported a cut of a committed transaction in 1 of 3,000 schedules: a local write on a replica between its
  promotion in the record and in the engine. The agent excludes all that it held when semi-sync began. The model did not.

## A tail with committed transactions

At K = 1, the primary was lost and its only acker was rolled back in place. In 0.3.0 the acker was promoted, and the returning primary cut 604 to 741
acknowledged writes from their last log. The cut trusted rule 9, which holds only up to K failures. Three kinds of evidence now overrule it:

| Evidence | Survives | Misses |
|---|---|---|
| The commits that the agent has observed | A restart of the agent or the server | A reboot, and the last poll interval |
| Two transactions of one session in the log | Everything | Each session's last transaction, so clients with one connection for each write |
| GTIDs that the storage engine still has after the cut | Everything | Nothing, but it comes after the cut. The rows and the export remain. |

With any of them the copy stays until an operator replaces it. The original reproduction no longer gets that far, because the agent
[notices the rollback](log-continuity.md). In one run on MySQL 8.4 the failover blocked, the primary resumed, and all 1,454 successful writes were on all three copies.

## What still costs a clone

Beside the cases in [safety.md](../../docs/safety.md#rejoining-after-a-failover): a replica that has applied a client's
unacknowledged write, and markers that a replica has received but not applied when it is examined, that number more
than 256, or that an agent of 0.2.0 wrote. [performance.md](../../docs/performance.md#rejoining) has the measurements.

## Faults with other features, from the review of 0.3.0

| Features | Fault | Change |
|---|---|---|
| Tail cut, stale reads | Only an order to cut the log made the agent kill a suspended primary. An ordered or forced failover can omit that order. | The agent reads the successor from the manifest. |

My first change for the suspended primary failed its test: the primary was fenced before the promotion, so its
configuration had no new version and no manifest reached it. A promotion now always gives it one.
