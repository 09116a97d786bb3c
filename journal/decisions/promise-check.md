# The promises of 0.6.0, and their verdicts

A model that wrote none of the product listed the promises of the brief and the manual, and checked them with `tests/independent`. The list and the verdicts are model-labelled.
[`PROMISES.md`](../../tests/independent/PROMISES.md) maps each promise to its check.

## What was added

The campaign had no backups, zones, guard faults or silent hosts. It now has eleven more scenarios, and its cluster archives its log during the earlier ones too.

- **The bucket** is SeaweedFS behind an HTTP proxy. The proxy closes connections, answers 503, holds requests and forwards them late, drops the response to a PUT, or confirms a PUT without storing it. Signals to the server cannot cause the last two.
- **A restore is part of the history.** It must hold each write that had succeeded before its target, and none that was sent after it or that the final primary lacks. Its transfers must explain its balances.
  For a GTID, the two samples of the primary around it give those times.
- **A zone is lost with its disks.** After a mere power loss, the old primary returns with every write. The zone's links are slowed first, so that a standby that acked would be the only other holder.

## Runs

They shared 6 cores, and the machine's load average exceeded 200 until the runs at 7cdaa2a8. Every MySQL run used 8.4.2 with encryption. Each complete run ended with a restore and `ackctl verify`.

| Engine, seed | Scenarios | Acknowledged writes | Result |
|---|---|---|---|
| MySQL, 1201 | `chain backup sigterm lease` | 74,085 | Passed |
| MySQL, 1204 | `slow_disk host_class store` | 49,857 | Passed |
| MySQL, 1207 | `seed silent_host lost_object` | 64,055 | Passed |
| MySQL, 1210 | `guard` | 77,590 | Passed |
| MySQL, 1216 | `zone archive` | 69,468 | Passed |
| Simulator, 2 | `verify silent_host zone host_class slow_disk lost_object` | 105,837 | Passed |
| Simulator, 1225 | `seed silent_host lost_object verify regrowth catch_up agentless deletion falling_count` | 123,805 | Passed |
| Simulator, 1230 | `store zone` | 34,224 | Passed |
| Simulator, 1 | `backup archive lost_object seed` | | Found the [bug](../bugs/recovery/resumed-backup-refers-to-a-lost-chunk.md). It then ended at a fault kind that the test could not yet inject. |
| Simulator, 1224 | `chain zone archive backup rejoin lease store sigterm successor` | 236,628 | The last restore waited for `adopt --create`, as documented after a loss of the store. The test now sends it. |
| Simulator, 1227 | `basis host_class slow_disk archive switchover replica_lease restart no_replicas rotation` | | The test's process exceeded the memory limit after its last scenario. |
| MySQL, 2, with log volumes | `archive flow_control verify zone guard` | 243,947 | The last restore waited for three reachable hosts. The checks that need no final rows passed. |

The checkout of the last run was updated while it ran. Exactly the three agents that had restarted since then were awaited, and their spec had a key that the running controllers lacked.
That explanation is inferred from the logs, and was not reproduced. Later runs used a copy of the checkout.

The last four runs passed the assertions within their scenarios, most of which audit whole copies, but their histories were not checked to the end. The lab's campaigns passed: simulator seeds 1240 to 1245, and MySQL seeds 1260 and 1261.

## Verdicts

*Kept* means that a complete run exercised the promise without a violation. *Partly* means that only an incomplete run did. Most cases occurred once or twice.

| Source | Promise | Simulator | MySQL |
|---|---|---|---|
| Brief 1 | An acknowledged write survives the loss of K copies. | Kept | Kept |
| Brief 2 | K stays at or above the floor. Without a quorum no write succeeds, and the error is clear. | Kept | Kept |
| Brief 3 | A removal follows a proof that the others hold every acknowledged write. | Kept | Kept |
| Brief 4 | K rises only for replicas that have caught up. | Kept, by the lab's checker | The same |
| Brief 4 | p99 stays under twice its baseline. | Not measured here. The manual reports misses. | The same |
| Brief 5 | A resize survives a killed or suspended controller. | Kept, by the lab's campaign | Not run: no seed drew that fault during a resize |
| safety.md | A deposed primary serves no read after its successor's first commit. | Kept | Kept |
| safety.md | A power loss of the primary or the donor during a clone, also a silent one, loses no write. | Kept | Kept for the primary |
| safety.md | The cluster resumes after a power loss of every host. | Partly | Not run |
| safety.md | A failover while K falls, or with one holder left, loses no write. | Kept | Not run |
| mysql.md | SIGTERM releases no waiting commit. | Partly | Kept |
| recovery.md | A lost or restored store loses no write. | Kept | Kept |
| clones.md, encryption.md | The encrypted page codec gives equal copies, also after a killed relay, and no file has a row in clear text. | | Kept |
| retained-copies.md | A damaged copy is not reused, and a reused copy or a delta is complete. | Kept for a wiped copy; partly for a delta | Not run |
| replicas.md | A copy without fsyncs neither acks nor serves. | Kept | Not run |
| lifecycle.md | A cancelled deletion keeps every write. | Kept | Not run |
| lifecycle.md, rotation.md, clients.md | Restarts, rotations and switchovers lose no write. | Partly | Not run as scenarios |
| backups.md | A backup resumes after a power loss of its replica, or a fault of the bucket. | Partly | Kept for a power loss |
| backups.md | A complete backup can be restored. | **Broken** after a lost chunk. Kept since the fix. | Kept, but no chunk was lost |
| backups.md | A restore continues after a fault of the bucket, its agent or its host. | Kept | Kept; partly for its host |
| backups.md | A backup with a missing object yields no cluster that takes clients. | Partly | Not run |
| backups.md | A seeded clone is complete, also if the bucket fails. | Kept without a fault | Kept |
| log-archive.md | A restore has every write up to its time or GTID, and no later or discarded one. | Kept for the newest point; partly for a time | Kept for the newest point and a GTID |
| log-archive.md | No commit or failover waits for a bucket that is down or hung, and a failover then leaves no gap. | Partly | Kept |
| log-archive.md | A restore of the newest point is refused if a segment is missing. | Not run | Kept |
| zones.md | With standbys, the loss of a zone that is not critical loses no write and needs no operator. | Kept, with the zone's disks | Kept for a power loss; partly with its disks |
| zones.md | `rebalance` completes, and loses no write. | Kept | Kept |
| operations.md | `drain --label` moves every member to the new host class and its options. | Kept | Kept |
| slow-disks.md | A primary on a slow disk switches over. | Kept, after 18 s | **Missed:** it failed over after 28 s, and lost no write. |
| peak-load.md | Flow control fails no write, and a failover applies the backlog. | | Partly |
| guard.md | A server dies with its guard, and an agent kills one whose guard is suspended. No write succeeds without acks. | | Kept, under XA and root's writes |
| verification.md | Equal copies never differ. A changed row is found, and its copy is rebuilt. | Kept | Kept for equal copies; partly for a changed row |

The run with the slow disk had fsyncs of 500 ms. It passed, so its logs were deleted, and the cause of the failover is unknown.

**Not checked.** MySQL's batches, log volumes and the scenarios `definer` and `privileged` did not run to the end. No scenario covers the retention of backups, the rotation of their key, a restore from a URL, `primary_zones`,
`cross_zone_acks`, `throttle`, rollouts, adoption, upgrades or monitoring. The suite has the authors' tests of those. The lab's power loss drops only unsynced logs, so the fsyncs of a `file://` bucket are untested too.

## The repetition after the last fixes

At 61c1d14f, 14 runs with new seeds from 71507401 shared 32 otherwise idle cores, and divided all scenarios among them. No checked history lost a write.

| Campaign | Runs | Acknowledged writes | Faults | Result |
|---|---|---|---|---|
| Independent, encrypted MySQL | 8 | 387,131 | 73 | Passed |
| Independent, simulator | 2 | 154,874 | 57 | Passed |
| The same, seed 71507425 | 1 | 184,782 | 4 | Timed out in its fourth scenario, before the check of its history |
| Its five remaining scenarios, in a later run | 1 | 42,997 | 7 | Passed |
| Lab, simulator and MySQL | 12 and 2 | | 101 and 18 | Passed |

So each scenario that the verdicts above call "not run" or "partly" has now passed once, except `seed`, `silent_host`, `lost_object` and `verify` on the simulator, which had passed before.
That includes MySQL's batches, log volumes, `definer` and `privileged`. A run draws only some of a scenario's faults, so the verdicts for single faults stand. The slow disk ended in a switchover on both engines.

**The timeout.** A failover had promoted an unverified clone, and all other replicas descended from its donor. Two verifications found all copies equal. The donor's row was then changed.
The cluster stayed `blocked` (`copies_differ`) and took writes, although the manual promised the donor's removal. A comparison verifies only replicas, so `_may_share_faults` distrusted every witness.
Verifying a primary by a verified replica would be circular if that replica was itself verified against this primary, and a wrong rule deletes the only right copy.
So the rule stays, the manual now states it, and `tests/model/test_rows.py` has an expected failure.

## The model

70,000 random schedules from seed 7000000, and 30,000 with `--restores` from 7100000, broke no safety property. Five never became ready. None is fixed, and three are expected failures in `tests/model/test_schedules.py`.

| Seed | Schedule | Final state |
|---|---|---|
| 7011393, 7026383, 7063368 | A replacement during a growth that raises K to the replica count (4, 4 and 7), without a free host | `no_capacity`. In the first, one replica stands by, and the removal probably waits for its acks. |
| 7104527 `--restores` | A store is lost while two members are wiped and a third cannot ack | The gate is closed, and the lost members keep their hosts. |
| 7125568 `--restores` | Three restores of the store, an old disk and a failed log | The gate requires 3 acks and has 2, although the declared K is 2. |
