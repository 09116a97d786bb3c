# Model checking the real planner

**Problem.** A model of the protocol rules says nothing about the planner that implements them, and fault
runs on real processes take seconds each, too slow for bugs that need three coincident faults.

## Design

- Transaction sets are bit masks, converted to GTID sets only in observations. The checks share no set
  logic with the planner, and a schedule costs 12 to 18 ms of CPU.
- An action is a function that returns false, without effect, when it is disabled. Both searches use the
  same functions, and there is no separate list of preconditions to keep in step.
- A stale record always fails its compare-and-swap, so a second controller is only a second set of
  observations and a clock. Replaying any earlier message covers further controllers.

## The first scheduler was too weak, and only the mutants showed it

It injected faults at random times and then healed them. 22,000 schedules gave no safety violation, but
six of the mutants survived about 1,100 schedules each too: a wrong record loses a write only if a failover
follows at once, with the wrong replicas cut off. Two changes went in together: injecting right after a
protocol step, and ending half of the schedules by cutting off the primary with about K replicas. Five of
those six then failed within 1,500 schedules. Rule 1 also needed a late configuration just before the cut.

Schedules that break a promise, of 3,000, with the guard and the invariant check off (commit d55152c), and
what stops the mutant first when both are on:

| Mutant | Schedules | With guard and invariant |
|---|---|---|
| 1: the agent accepts a lower version | 1 | invariant |
| 2: evidence ignores the version | 271 | promises or invariant; the guard shares the mutated view |
| 3: an incarnation ID is reused | 36 | promise 1 |
| 4: acks outside `ack_set` | 14 | guard |
| 5: a member is dropped without a barrier | 20 | guard |
| 6: `min_ack_count` rises without a barrier | 1 | guard |
| 7: `min_ack_count` is not lowered | 9 | guard |
| 7: the floor is ignored | 133 | guard |
| 8: every replica is admitted | 1 | invariant |
| 9: one member too few is fenced | 256 | guard |
| 9: any member is promoted | 80 | guard |
| 9: sets are read before the fence | 21 | guard |
| 10: removal without proof | 50 | guard |
| 11: no final barrier | 54 | guard |
| An exposure is ignored | 5 | invariant |
| K rises before catch-up | 165 | promise 4 |

## Exhaustive search

Every interleaving is feasible only without faults. A change of K has about 15,000 states, 850,000 with one
write, and a removal 440,000 without any. Adding one fault of one kind to the change of K did not finish in
400 s. Bounding the number of delays from a round-robin order keeps every fault in every state affordable.
The exhaustive search gave the shortest trace of the first bug below; all were first found at random.

## Bugs found

| Bug | Kind | Frequency |
|---|---|---|
| A restarted primary with an old disk resumed without a write that an acker, just marked errant, still held. The guard had the same gap. | Lost write | 2 in 120,000 |
| Adoption without a serving primary left fenced copies out of the checkpoint. A primary with an old disk resumed, and they became errant. | Lost write | 12 in 1,200,000 |
| A fenced replica counted as a witness of a lost primary, so a controller restart could fence a healthy cluster's ackers. | Outage without a fault | 2 in 20,000 |
| A replica that could not write its log was promoted. | Second failover | about 3 in 120,000 |
| One broken acker that was ahead of a whole quorum blocked the failover. | Outage | about 10 in 1,200,000 |
| Endless waits: a candidate that cannot apply, a finished clone that never answers, a spare host that never becomes free, a stalled acker that holds up the removal which would free its successor's host, too few zones during a drain, and instances that an adoption leaves deleted or without a donor. | Stuck resize | from under 1 to 75 in 1,000,000 each |

Each fix has a cost or a limit:

- The adoption fix blocks a cluster whose deposed primary holds unacknowledged commits, if the current
  primary is down during the adoption (19 in 850,000). That state cannot be told from a lost write.
- A primary that loses its disk between its promotion and its first barrier blocks the cluster, because the
  checkpoint includes unacknowledged commits that only it held. This is accepted.

## Checks that were wrong

The liveness check first counted failed instances, and now counts failed incarnations and deposed
primaries; it also accepts the two blocked states above, and an adoption that finds two separately
bootstrapped copies and blocks (3 in 1,000,000). The loss check demanded that a write made while
semi-sync was off survive the loss of the primary's disk, which no promise says. The copy count left out
instances on hosts that were silent during an adoption.

## A second exposure

Seed 90401979 broke the invariant at 686085f. Semi-sync is switched off twice. One controller hears of the second time
while the record is still exposed, and so records nothing. The other has only the earlier observation, and ends the
exposure with a barrier from before the second. An exposure at the primary's current version now always issues a new
version, which voids that barrier. Two million schedules of other seeds had not reached this state.

## Properties and faults

The checks read what the modelled databases hold, not what agents report.

| Property | Check |
|---|---|
| Promise 1 | A write that succeeds has reached the primary and K replicas, and the recorded primary has it. A promotion drops it only if an operator accepts data loss, or if faults destroyed more than K copies and none remains. |
| Promise 2 | K never falls below the floor. |
| Promise 3 | When an instance is stopped or deleted, K + 1 others have applied every acknowledged write that it held. |
| Promise 4 | K rises only when the replicas have caught up, in the record and on an engine that starts to commit. Without a fault, a writable primary never loses its quorum. Latency is not modelled. |
| Promise 5 | After the faults end, the databases match the spec and a write commits, or the run has one of the other endings below. |
| Promise 6 | No promotion is recorded while the old primary serves under a running agent. The clock assumption is taken as given. |
| Invariant | Every acknowledged write is in `checkpoint`, or reached `min_ack_count` members of `ack_set`. |
| Guard | It refuses no step of the planner. |

| Other ending | Accepted when |
|---|---|
| Ready after accepted data loss | The failover blocks, data was destroyed or has diverged, and more than K incarnations have failed. One failure suffices while the cluster is exposed, or between a promotion and its first barrier. `failover --accept-data-loss` must then finish the resize. |
| No usable copy | The same, but no intact instance remains. |
| Too few zones | `cross_zone_acks` cannot be met, and the status says so. |
| Recovery refused without a copy | The store was lost or restored, and no intact instance remains. |

| Target | Faults |
|---|---|
| Process | Killed, paused, unable to start, stalled applier, failed log, acks that cannot be enabled, semi-sync switched off, commits released, errant transaction |
| Disk and host | Power loss of one host or all, old disk, empty disk, lost agent state, destroyed host, purged log |
| Network | Partitions between databases and between controllers and agents; held, late and repeated configurations and observations; late acks |
| Control plane | Two controllers with their own observations and clocks, restarts, stopped agents, an empty store or any earlier backup, unregistered hosts, another cluster of the same name, no capacity or one spare host |
| Operator | Resize, replace, drain, switchover, failover, cancel, pause, `apply`, `adopt` and the choice of a history, at any point |

## What a million schedules with the features of 0.3.0 found

The slice in `make test` passed throughout. The first 260,000 schedules had 6 violations and the next 560,000 had 4, so
only the long campaigns find these. Each product fault has a directed test.

| Finding | Cause | Change |
|---|---|---|
| With `cross_zone_acks`, a shrink waited forever | The surplus choice ranked a drain above the need for that acker | The planner ranks the need first |
| With `cross_zone_acks`, a replacement waited forever and named only an unhealthy replica | It expected a switchover for which no eligible acker remained | It reports too few zones |
| A recorded primary never took its role | A recovery continued an undelivered promotion of a member that had replicated since, and whose applier had stalled | That starts a failover |
| A failover blocked with two intact ackers | They were marked as behind the purged log of the primary that had failed | A blocked failover clears that mark |
| An operator kept a history that only lacked writes | A controller of the lost store delivered a promotion after the recovery | `--keep-history` refuses such a history. Fencing agents when the recovery reads them would prevent the second history, but needs another round trip and a stored promise on each agent. |
| A clone never restarted after a recovery | The model's agent ignored a lower attempt number; the real one compares for equality | Model. My first fix, to the recovery, changed nothing and was dropped. |
| A fork went unnoticed | The recovery that made it had reached none of those agents | Model: only agents that it reached can notice |
| A write was dropped although the unreachable primary had it | K ackers had lost it, one by a rollback that its agent cannot see | The agent also compares with the last set that it observed. The model counts this as K + 1 failures. |

My first version of that last exemption did not require the primary to have failed. A review found that it hid a real
loss: an ordered failover of a healthy primary promoted a rolled-back acker. A second version counted the primary among
the damaged ackers, and a mutant test refused it. Requiring that the same agent process had observed the predecessor
was also tried, and dropped: it blocked every failover after a crash of an agent together with its server.

The third campaign, of 1,150,000 schedules, had 41 violations, 37 of them from one new change:

| Finding | Change |
|---|---|
| A reused copy behind a long statement stored a sample every 2 s, for an hour | The measurement is suspended once |
| A primary with an old disk resumed although an errant, newly cloned copy had a later write | Every running replica's set counts against a resumption |
| `--keep-history` accepted a history of which no copy remained | The refusal no longer needs that history's primary |
| The model did not count an isolation that ended with the primary's stop as a failure, and counted an orphan as a member | Model |

The fourth, of 1,120,000, had one: keeping an older history forgot another cluster that the newer one had abandoned.

The fifth, of 520,000, had one, in the model's operator, who did not give up a wiped host whose copy had been deleted.

The sixth, of a million with restores, had two:

| Finding | Change |
|---|---|
| A controller of the lost store delivered a switchover between the recovery's reading and its configurations, and that primary committed | An agent that has answered a recovery rejects a promotion in its old epoch. This ends after 30 s, because a duplicate `adopt` can close the new epoch. The model omits that end. |
| A primary with an old disk resumed without a clone that the recovery could not reach | Such a member counts as a possible holder until it reports |

A review then found that such a member blocked a resumption even after its host was given up, which is corrected.

Of 80,000 schedules with the durations of 2 TB, two failed the liveness check. Neither lost a write.

| Seed | Finding | Change |
|---|---|---|
| 1517001868 | A deposed primary whose tail was still being examined became a donor. It was then found errant, which ended the recipient's fifth attempt and so replaced a healthy recipient. | A donor holds nothing outside the primary's history. An attempt that ends with its donor's defect or removal is never the last. |
| 1517079864 | At K=1 a failover blocked after a partition of the primary, its stop by rule 15, and the permanent pause of an acker. | Model. It counted that stop as the primary's failure only if the partition still lasted, and here it had healed just before. The planner's inputs are the same either way. It now counts if the partition had closed the gate. |

Two changes of the product could avoid the second block, and were not built. Resuming a primary whose log is continuous, without
the paused acker, would turn an unnoticed rollback of that primary from a block into a lost write. Storing the union of a fenced
quorum in the record would help in this schedule, but not if the acker pauses before it confirms its fence.

The next 180,000 schedules, a third of each kind, had one violation, at seed 1801032225. A controller restarted just after a
switchover and heard first from the demoted primary, which was caught up but not yet connected. It took that as the loss of the new
primary and fenced the ackers of a healthy cluster. A replica is now a witness only if it holds a transaction of the current primary.
A primary that dies before its first transaction is replicated therefore fails over up to 3 s later.

## Searches at 32e0300 and 4bb1b36

| Search | At 32e0300 (first seed) | At 4bb1b36 (first seed) | Violations |
|---|---|---|---|
| Random | 30,000 (874100000) | 60,000 (884100000) | 0 |
| With `--restores` | 40,000 (873100000) | 60,000 (883100000) | 0 |
| With the durations of 2 TB | 20,000 (1874100000) | 60,000 (1884100000) | **1** |
| `exhaustive --faults 1 --writes 1 --delays 0` | 22,411,479 states, in 5,568 CPU seconds | | 0 |

Seed 1884158257 fails the liveness check at both commits, and [now passes](election.md). During a failover a replica logged a no-op, purged it and was promoted.
The other replicas, and a clone of one of them, lacked that GTID and never connected. Each was replaced as `lost` after `replace_after`, until no host
had a free slot. No write was lost.

## Purges, evictions and relay logs in the model

The first 5,000 schedules with the product's decisions about data had no violation, and neither had 2,000 with relay log faults. A campaign of 300,000
(120,000 random, 90,000 with the durations of 2 TB, 90,000 with restores) had 69, of four kinds. None lost a write.

| Finding | Count | Change |
|---|---|---|
| A purge took a no-op that a replica had received but not applied. A power loss of that replica would then have cost a clone. | 40 | A replica's applied position omits such no-ops. Only schedules with the durations of 2 TB write no-ops. |
| A deposed primary cut its tail, received it again from a second successor, and reported it as lost commits, which blocks the cluster | 5 | The storage engine's GTIDs are evidence only until the new incarnation is registered. |
| `--accept-data-loss` could not promote the last copy, whose relay log was damaged | 21 | At first the model's operator reset that replica. [The product now promotes it](damaged-relay-log.md#the-last-copy), and that step is gone. |
| The invariant failed after a discard | 3 | Model: it replaced what an incarnation had received, instead of adding to it. |

The next 300,000, with other seeds, had one violation, in the model's check. One decision ended a switchover and then reused a copy, and the check compared
that copy with the old primary's purged log (seed 305717478). On 8-core virtual machines a schedule took 33 ms of CPU, 39 ms with the durations of 2 TB, and 29 ms with restores.

## A review of the checks that had been relaxed

| Change | Finding | Now |
|---|---|---|
| The reuse check accepted a copy that either primary of a decision could serve | Weaker: a copy that only the old primary could serve passed after a switchover. | Each step is checked against the record to which it applies. |
| A raise of K did not await an older replica that the record called unhealthy | The check trusted the planner's own field. | The model must also have injected a fault into that instance. |
| The guard counts an outpaced replica that has received the barrier | The model has no rates, so it never takes this branch, and its check was not relaxed for it. | Only `test_lag.py` covers it. |
| Multiples of 5 and 7 became other schedules | No pinned regression seed is a multiple of 7, and 1801032225 is one of 5. Five mutants searched for 6 to 180 s. | Each regression seed runs with and without those faults. The mutants have new first seeds. |
| A mutant of the tail order could end in either of two violations | `decide_tail` refused the cut in both cases, so no cut was shown any more. | Each layer is disabled in turn, with its exact message. |
| The election that ignores logs broke no property | A handover to the longer log repairs its choice, so liveness holds. | A property: no replica with the same transactions has a longer log that serves a further replica. Seed 960 is the first to catch the mutant. |

One check was relaxed in that review. Seed 1500009545 purged the log of a replica whose applier had failed for `replace_after` and that no longer acked, which is intended. A second
fault had reset its `unhealthy_since`, so the check took it for a member. It now excuses a replica that is being replaced as lost, does not ack, and has a stalled applier in the model.

## Searches at b3d1d53

| Search | Size (first seed) | Violations | With the corrected model |
|---|---|---|---|
| Random | 200,000 (400000000) | 1 | 0 |
| With `--restores` | 150,000 (410000000) | 4 | 0 |
| With the durations of 2 TB | 150,000 (1400000000) | 0 | 0 |
| `exhaustive --faults 1 --writes 1 --delays 0` | 19,645,345 states | 0 | 0 |

- **Seeds 410000259, 410071579, 410102782 and 410128754** raised K without an older replica whose agent was unreachable, as documented. The check requires an injected fault
  for that, and a restore made agents unreachable without recording one. It now sets a field that only this check reads, because `has_had_fault` would also relax promise 1.
- **Seed 400146170** broke rule 7's claim. A prepared demotion clears the modelled gate but keeps its waiting clients. A rollback confirmed a writable role in that state, and
  a lower K then let a write succeed with a denied ack. By its code, the real agent either leaves the engine's gate open there, or closes it and ends the sessions. The model now ends them.

## Searches at a2f9cd8

| Search | Size (first seed) | Violations |
|---|---|---|
| Random | 200,000 (401000000) | 2 |
| With `--restores` | 150,000 (411000000) | 0 |
| With the durations of 2 TB | 150,000 (1401000000) | 2 |
| `exhaustive --faults 1 --writes 1 --delays 0` | 19,645,345 states | 0 |

- **Seed 401105510 is a product fault.** A clone completed just before the planner failed it and ordered a second attempt. The agent keeps a complete copy, but `clone_base_set` became the second donor's position,
  which released log that the copy needed. That can cost a clone, but no write.
- **Seed 1401080270** forced the promotion of a copy whose batches had discarded its relay log. The model still counted those transactions as held. It no longer does, which makes the check of a promotion stricter.
- **Seed 1401038465** raised K while the replicas had received, but not applied, a no-op of the new primary. Barriers omit no-ops, and this check now omits the primary's own.
- **Seed 401093537** blocked a failover after three failures at K=3. The store had been recovered and no barrier had passed, so `min_ack_count` was 1 by rule R3, and blocking is right. After a recovery, the liveness check now uses that count.

The corrected model still catches its mutants, and had no violation in 20,000 schedules from each of 401080000, 1401030000, 1401070000 and, with restores, 411000000.

## Searches at bf6f2e1

ebfedaf fixes the fault of seed 401105510, and adds a check of discards to the model.

| Search | Size (first seed) | Violations |
|---|---|---|
| With `--restores` | 150,000 (411000000) | 0 |
| With the durations of 2 TB | 150,000 (1401000000) | 0 |

The random search from 401000000 and the exhaustive search were stopped without a result when the machines' time ended.
The seeds that had failed in the former, 401105510 and 401093537, pass in a replay.
