# A damaged relay log

## The problem

After a power loss in [the multi-zone run](multi-zone.md), an applier failed with "corrupted data in log event", and the replica was cloned again although
the primary held everything. On 8.4.2, with a backlog in two files, one run each:

| Damage | MySQL after the restart | Now |
|---|---|---|
| 4 KiB of zeros in the last file, or that file missing | Recovers by itself | |
| The last file empty or all zeros; zeros inside an older file | Error 13121 | Received again |
| An older file's header zeroed | Error 13117, "bad magic number" | Received again |
| A file truncated or zeroed before the applier's stored position, as a real power loss left it | Error 13117, "binlog truncated" or "crc check failed" | Received again. At first only "bad magic number" was recognized, which cost a clone. |
| An older file truncated | No error in this run: the applier runs, and 10 received transactions stay unapplied | Cloned |

When an older file ends at a transaction boundary, the applier continues with the next file. Receiving the skipped part again would apply old row
images over newer ones, so a replica with an applied transaction after an unapplied one is not repaired. The first version compared within each origin, and
a review made a replica diverge with a backlog from two primaries. The whole backlog must now come from the replica's last source.

## Options

| Option | Result |
|---|---|
| `relay_log_recovery = ON` | It drops readable, acknowledged transactions at every start. |
| Discard at the start of a new incarnation | The relay log may then hold the only copy of a write, or the evidence that rule 9 needs. |
| Discard only while the replica does not ack | The only replica of a cluster is told to ack in the configuration that attaches it, so it would never be repaired. |
| Discard once a source is configured | **Chosen.** The applier has by then applied everything before the damage. |

The agent stores the unapplied set as discarded before `RESET REPLICA ALL`, so a failover that comes before it is received again stops the process and
counts a failed copy, as after an administrator's reset. Hard links keep the files for an operator until the replica has caught up. A replica that has lost
its connection to the source is not repaired, since a failover may be about to read its set.

## The syncs that were relaxed 65 times a minute

Each restart of the failed applier also restarts the receiver, which makes the lag unknown. The planner took that for no lag and restored the syncs, and relaxed them
at the next report. It no longer relaxes a replica that has a problem. This cause was read from the code, and a planner test has that sequence.

## The last copy

21 of 300,000 model schedules lost every other copy, and `failover --accept-data-loss` then stayed at `candidate_cannot_apply`. The first answer was to
have the operator, and the model's, run `RESET REPLICA`. That hid a product fault from the liveness check, and the reset erased the set that names the loss.

| Option | Result |
|---|---|
| Order the fenced replica to discard, and elect again | Not built. The discard restarts the process, and meanwhile a worse copy could win. |
| Discard under any primary role, since only a forced promotion has a backlog | Built first, and wrong. A recovery can continue a promotion that never took effect, of a member that has received acknowledged writes since. The model also failed over again at once, for a stuck backlog. |
| Promote at the applied set, and name the backlog in the role (`abandoned_set`) | **Chosen.** The event names the loss, and the agent discards nothing beyond that set. The guard requires accepted data loss and a reported damage. |

A damaged copy now also competes with what it has applied, where any working copy used to win. An applier that has failed on a statement still blocks, because a repair
would save its backlog. On MySQL 8.4 the scenario lost 33 acknowledged writes, and the cluster became ready without a manual statement.

24,000 schedules then found a fault in that fix (seed 1400026859). The planner's sets omit no-ops, so a backlog with one exceeded `abandoned_set`, and the agent
never discarded it. The role's `no_op_set` now counts too. On MySQL a backlog with a gap or from two origins is not reported as damaged, and still needs the manual reset.
The next 24,000 had one false violation (4230597, with restores): the model still expected the writes that the replica had received behind the damage.
With that corrected, the same 24,000 (18,000 with relay log faults, 6,000 with purges) had no violation.
