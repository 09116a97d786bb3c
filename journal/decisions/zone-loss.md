# Surviving the loss of a zone, and rebalancing afterward

After a zone's outage, 18 simulator clusters had 0 of 54 instances in that zone, and all were `ready`. The next zone loss stopped writes in 9 of them.
Separately, a replica in the primary's zone acked after each creation, promotion or fall of K. At K=1, rule 9 then blocks the failover after that zone's loss.

## The prediction

`survives_zone_loss` asks `Durability.is_quorum` and `meets_floor`, as the election does. A seeded test removes each zone from random layouts, runs the real planner,
and compares. My first version left out replicas that were leaving, and so reported a false risk in 20 of 40 random sequences of changes: the election fences and counts them.

## Which replicas ack

| Option | Verdict |
|---|---|
| `cross_zone_acks` by default | A fleet with one zone takes no writes, and at K=2 a local replica is wasted although one may ack. |
| Hold back only replicas that a resize adds (0.5.0) | It misses creations, promotions, the successor of a primary and a lower K. |
| **At most K - 1 local ackers while there is another spare (chosen)** | With an even spread over three zones that spare always exists. At K=1, every commit waits for a round trip between zones. |
| The same without the condition of a spare | The failure of one host would stall writes, to prepare for a rarer failure. |

The set of standbys is a function of the record and the reports, so it has no state to recover. `StopAcking` fences a replica, which would have ended the
standby's readers each time another acker returned, so `StandBy` keeps it serving.

K moves in steps. From K=3 to K=1 with one local acker, no order of "lower K" and "stop the acker" is safe, but 3, 2, stop, 1 is.

Three faults of my first version were found by tests:

| Fault | Found by |
|---|---|
| A standby began to ack while the acker that it replaced was still in `ack_set`. | The property test, in 2 of 40 seeds |
| A replica stood by before the primary had confirmed the lower K, which closed the gate. | The model, in 2 of 600 schedules |
| An intermediate raise did not count an acker that was being replaced, and waited for ever. | The model, in 5 of 2,000 schedules |

## Rebalance

| Option | Verdict |
|---|---|
| A list of `replace --to-host`, computed at the command | A rollout runs for hours. If the zone fails again, the remaining clusters block or clone to the wrong zone. |
| **A request in the record, which the planner resolves when the cluster starts (chosen)** | The dry run, the budgets, reuse and `cancel` apply without further code. Only the target of each primary needs the whole fleet, and is fixed at the command. |
| Move until zones differ by at most one member | Placement itself leaves 1, 3 and 3 members at K=1, so a fleet that never failed would be cloned. |
| **Move only to an empty zone, or out of an overfull one (chosen)** | A cluster of 3, 3 and 0 members needs one clone instead of two. |

A copy that was removed while it was lost has no fingerprint, so rule 10a does not start it again. It serves only as a basis.
The first version started a move while the returned copy was still catching up, and so cloned to the zone that had it.

## Measurements

`benchmarks.fleet.zone_faults` ran on 12 cores that other programs saturated, so these are upper bounds. Stalls are those of over 1 s.

| Case | Clusters | Stalled | Median, s | Longest, s |
|---|---|---|---|---|
| `host` | 36 | 8 | 1.4 | 2.6 |
| `zone` | 36 | 18 | 2.2 | 3.2 |
| `link` | 36 | 8 | 1.2 | 2.7 |
| `slow-store`, two runs | 24 | 7, 7 | 7.3, 7.3 | 35.1, 35.3 |
| `link-slow-store`, three runs | 36, 24, 24 | 4, 5, 4 | 22.1, 7.2, 12.1 | 25.6, 45.9, 17.5 |

After the zone's unsteady return, no copy was replaced, and none of 11 promoted clusters changed its primary again. The checker passed in two of these three runs.
The other reached its timeout of 300 s before the check, for a cause that I did not find.

With a slow store, four of the five longest stalls lasted 25 s or more, and three ended only with the fault. In the only cluster that I traced, a clone finished during the failover.
Its admission probably delayed the attachment of the other replica by a commit, and 12 s after the promotion a second failover started because neither replicated.
The grace periods do not allow for the store's latency, and no replica met `max_replica_lag` meanwhile. [The slow store's entry](slow-store.md#timeouts-that-a-commit-outlasts) has the causes and the fix.

One run listed a deleted instance as an orphan. The scan read a returned host's inventory, waited for the store, and compared it with a record that
could have dropped a deleted member in between. It now starts again in that case. A test forces this order; the original run was not reproduced.
