# Failovers that waited for an operator or a clone

**Problem.** Release 0.3.0 lost no write in these cases, but stopped writes although a safe promotion existed. At 2 TB a
needless clone is an outage of 3 hours. The options below were compared by reasoning. The last section has what ran.

## A candidate whose log cannot serve the others

With three replicas at K = floor = 2, one lagged and another had purged its log past it. The election looked only at
what each candidate held, promoted the purged one, and discarded the lagging one. "Can this replica follow that source"
was written three times, and the election had none of them.

| Option | Result |
|---|---|
| Never purge what a member needs | A full disk must still end a hold, and a clone or a batched catch-up leaves no log either. |
| Exclude candidates that some replica cannot follow | The purged candidate can be the only one that holds every acknowledged write. |
| Rank the safe candidates by seconds without writes | Chosen. Each replica that cannot follow costs 4.5 s, and a missed floor costs the time of a clone. |

If only the purged candidate is safe, it is promoted. Once another replica has caught up with it and has the log that the
lagging one needs, a second failover hands over to that replica. The quorum that bounds the acknowledged writes is the
least advanced one, because that permits the most candidates.

Model seed 1884158257 was the same fault with a no-op. The planner removed accepted no-ops from `purged_set`, although a
source refuses a replica that lacks any GTID of that set. They now stay in it.

A switchover had the same fault, which a later review found. It did not read the logs at all, and a new copy has no log of its
clone or its batches. Its promotion thus discarded a replica that was still catching up, or the running clone of a lagging donor.
A target must now serve every replica that stays. A switchover is voluntary, so it waits where a failover pays. The election still
ignores running clones: at peak the batched copy has the least backlog, and the discarded clone is a basis for the next one.

## The primary fails while K falls

With two replicas at K=2, one died, the record lowered `min_ack_count` to 1, and the primary died before it received
that. Rule 9 then needed both replicas, although the survivor held every write.

| Option | Result |
|---|---|
| Lower `min_ack_count` only after the primary has confirmed the lower K | Unsafe: it commits with one ack while the record claims two. |
| Drop the failed acker from `ack_set` first | That needs a barrier, and none passes at the old K. |
| Deny the failed acker at the primary first, and record that | Chosen. It costs one more round trip to the primary's agent during the outage. |

The denial alone is not enough. The engine keeps an ack that arrived before it, and counts that ack once K is lower. The
primary must therefore confirm the denial behind a closed gate, which has ended the client of that commit. A mutant without that condition
loses a write. So does one that leaves all denied members out of the quorum: with three replicas at K=2, two denied
ones may be the only holders of an older write.

K also no longer falls while fewer than `ack_floor` ackers work. That restored no write, and only made a failover need more members.

## The successor is lost before its first barrier

A promotion made the successor's whole set the checkpoint, including transactions that only it had received. Its loss
then blocked the cluster. The record now keeps that part as `unacknowledged_set`. A mutant that calls the whole backlog
unacknowledged loses a write.

In campaign seed 7310009 the only other copy was the deposed primary, errant by its unacknowledged tail. That tail is as
valid as the one with which a restarted primary resumes, as long as the successor has committed nothing. A quorum of the new term proves that.

## Only the controller reaches the primary

The rule that a failover needs the controller to lose the primary left writes refused until an operator acted. Now a
primary with a closed gate is replaced after 5 s if the floor cannot be met with it, but could be with another instance. A lower K is tried
first. The controller cannot see whether the replicas reach each other, so it assumes that. If the fault is in the replicas,
failovers would repeat for ever and restart the timer of `replace_after`. Each attempt therefore waits four times as long. In the model
with no connection at all, the replacements begin in the fifth term.

The prediction of the quorum was a second copy of the election's, and did not subtract errant transactions. With one errant
member in `ack_set` at K=1, the failover never started, although rule 9 permitted it. Both now call `get_valid_set`.

## What ran

| Case | Model | Simulator | MySQL 8.4 |
|---|---|---|---|
| Purged candidate | Both orders, and a mutant that ignores logs | Yes | Yes |
| Purged no-op | The seed, and a directed schedule | No | Yes |
| Primary fails while K falls | At every step, and three mutants | Yes | Yes |
| Successor loses its disk | At every step, and two mutants | The seed, and a scenario | Yes |
| Only the controller reaches the primary | Five topologies | Yes | Yes |

My first scenario for the purged candidate healed the lagging replica's partition before the promotion. The proxy then
delivered what it had held, no replica lagged, and the test failed because the election was right to promote the purged one.

## Tests that had avoided a fault

A model read the first lines of each hunk that removes test code or adds a wait, in the 166 commits that changed tests between
0.2.0 and 0.3.0, except for six that moved or renamed code.

| Change | Finding | Now |
|---|---|---|
| Controllers killed instead of paused, in the failover past a blocked replica | A paused one lowered K from the lost primary's last reports. | Both variants run. |
| The primary killed instead of paused, and a wait, before a relay log is discarded | The checker missed receipts between its last sample and the discard. | Both variants run. The checker treats that one interval as unobserved. |
| No wiped disk during a switchover or a replacement, in the random faults; the model's exemption until the first barrier | They hid the lost successor. | Both are removed. |
| An XA transaction's preparing session is closed before a switchover | It counts as a long write, as documented. | A second test keeps it open. The switchover names it, and continues after the commit. |
| Writes that go directly to a restarting replica may have an unknown outcome | A replica's shutdown has to close their connections. It commits none of them. | Unchanged |
| A primary without its agent is failed over; scenario 12 recovers the primary first; a deposed primary may refuse a login | They follow new behavior that has its own tests. | Unchanged |

## Faults with other features, from the review of 0.3.0

| Features | Fault | Change |
|---|---|---|
| Continuous logs, ordered failover | One acker lost its last writes unnoticed, and `failover` promoted it although the fenced primary held them. That loses a write after K failures. | A working primary is part of a quorum of restarted ackers. |

A second model compared the restored scenarios with their originals, and found the same faults, workloads and limits. With paused controllers, 0.3.0 promotes nothing
past a stalled applier on either engine. Without `needs_restart`, the variant with a paused primary promotes the wrong replica. The checker's interval now [needs an acker](history-checker.md#a-discarded-relay-log).
