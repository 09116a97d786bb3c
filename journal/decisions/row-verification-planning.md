# When rows are verified, and what a difference causes

## Problem

With a balance changed on one replica under `sql_log_bin = 0`, `ackctl replace` of that replica cloned it and reported `ready`. The same replica served,
donated and was the default switchover target. Every proof compared GTID sets, which were equal.

A comparison of 2 TB takes 83 minutes at the 400 MB/s that plans assume, so the question is which operations pay for one.

## Which operations wait

| Option | Cost | Result |
|---|---|---|
| Verify every clone before it counts | One comparison in each growth and repair | Rejected: a repair would leave a cluster without its spare acker for longer. |
| Verify only before fewer than K verified replicas would remain | None for a growth and a shrink | Chosen for removals. |
| For a primary's replacement, compare only the new copies, with any verified replica | One comparison | Rejected: a wrong original replica counts as verified, equals its own clone and is promoted, and the right primary goes. |
| For a primary's replacement, compare every replica that stays | The existing replicas are compared during the clone, so one comparison follows it | Chosen. |

A removal's reference is the replica that leaves, and never the clone's donor: equality with the donor shows nothing about the donor.

A cluster's first copies and an upgraded fleet's members count as verified. Otherwise the first shrink of each of 400 clusters would wait, and nothing
better exists to compare them with than each other.

## Which copy is right

A difference from the primary does not show which side is wrong. A majority of replicas does not either, because clones share their donor's faults. A diverged
copy is therefore given up only if a replica that is no clone of the primary equals it in the same tables, or by an operator. It is rebuilt at once in either
case, since a cluster whose replicas have all diverged cannot fail over.

The first test of descent looked only at the direct donor, and trusted a verified one. Two schedules then removed the only right copy: in one the witness was a
clone of a removed clone of the primary, and in the other a loss of the store had erased its donor. Each copy now has its ancestors in the record and in the manifest.

## When a periodic verification starts

Counting `verify_interval` from the last verification starts every cluster of a fleet at once, when the key is set and after each `verify '*'`. A limit for each host
would need a queue across clusters. A fixed offset from the cluster's name needs none. Its cost is that the first verification comes up to one interval later.

## Whether a diverged replica acks

The first design let it ack until its replacement did. At K=1 a write can then reach only that replica, and rule 9 has no candidate that holds it. That would last
for the 3 hours of a clone. It now stays attached, and acks only while fewer than K others do. `tests/model/test_rows.py` has both directions.

## What the model checker found

- **An endless rebuild.** With a wrong primary, each diverged replica was replaced by a clone of a replica that had not been compared yet. That clone diverged in
  turn, after it had donated the next one. 3 of the first 40 schedules never ended. A replica with a pending suspicion no longer donates.
- **A removal that could not finish.** The only remaining acker diverged after another replica was detached. It counts in no proof, and the leaving replica kept the
  only free host. Such a removal is now cancelled.
- **A host that was never freed.** During another replacement, a diverged copy counted as the successor that would free a host. 6 of about 100 schedules stopped.
- **A wait for nothing.** A replica whose provisioning had failed, and that caught up after all, waited as a planned removal, but no comparison was ordered for it.

A scenario with a locked replica showed that such a replica must not be a reference, since its applier can wait for hours.

The model runs a comparison in one step, so it does not cover changes of the reference in the middle of one.

## A primary's report can follow the comparison

Each server examines its own log. In one run of the suite, a replica reported a numbering, was compared and diverged within 0.14 s, and the primary reported the same statement 23 ms later.
Only checks that preceded the comparison could show that the primary is right, so the cluster stayed `blocked` (`copies_differ`) until an operator decided.

Letting any later suspect of the primary decide was rejected: an unrelated `ALTER TABLE` would then discard a copy that `verify` had found to differ, and that may be the right one.
A difference now awaits the primary's next report only if the replica had suspected those tables itself.

## The end of a waiver

`verify --skip` lasted until its change ended, and so discarded the comparison for a later crash too: an unproved primary took writes. Recording a suspect now ends the waiver.
Keeping it for the change's own comparisons would need a version in each rule that reads it, and a repeated command costs less.
