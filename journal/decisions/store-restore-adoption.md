# Adoption after a restore of the store

This is the design of release 0.2.0. [identity-and-recovery.md](identity-and-recovery.md) has its replacement.

A restored record has an outdated `ack_set`, primary, instance list and spec.

- **Observations are not enough.** They carry neither roles nor the cluster's secret, so adoption reads each
  agent's stored configurations (`POST /v1/inventory`). The same path then works with no backup at all.
- **Which primary?** Requiring every host to answer would let one dead host block 400 clusters. Rule 9 fences
  all but fewer than K ackers, so a writable primary with K ackers still configured on it has not been failed
  over. Only a cluster without that proof needs a complete inventory.
- **No new planner mode.** The adopted record uses states that the planner has already: exposed,
  `min_ack_count` 1, and every admitted but unverified replica as a retiring member of `ack_set`.
- **The spec is outdated too.** Keeping the backup's spec would shrink a cluster that has grown since, and
  lower K below a floor declared since. Adoption raises the spec to what runs. Pausing the cluster instead
  was rejected, because the K policy continues during a pause and would use the old floor.
- **`passed_barrier` keeps its old epoch.** A new-epoch value would exceed `released_at` and open the write
  gate without a barrier.
- **Names.** An unreachable host can hold instances that nobody knows. Reusing such a name would admit that
  instance at the primary, so the counter skips 1,000 names when a host does not answer.
- **An empty store plus `apply`** would create a second, empty cluster under the old name. `apply` therefore
  reads the inventory before it creates a cluster.

## A lost write after an adoption without a serving primary

At ea1740d, 3 of 1,000,000 random model schedules broke promise 1: seeds 70002813, 70103365 and 70913307. They
also fail at e533923. The 354 campaign runs and `tests/independent` passed at ea1740d.

**Cause.** Without a serving primary, adoption builds `checkpoint` from what the copies report. The planner took
that checkpoint for the primary's whole history. A copy that later reported more was marked errant, although it
was the only holder of an acknowledged write, and an outdated copy resumed without `--accept-data-loss`.

| Why the checkpoint lacked the write | Fix in bc801e6 | Test in `tests/model/test_regressions.py` |
|---|---|---|
| The holder was down during the adoption. | No copy is newly marked errant while the adopted primary is unverified in `ack_set` and does not run in its recorded incarnation. The failover blocks instead. | `test_copy_that_returns_after_an_adoption_is_not_errant` |
| The holder was a finished clone whose configuration still ordered the clone, so it did not count as a copy. | The checkpoint includes every instance that is not removed. | `test_adoption_keeps_the_writes_that_only_a_finished_clone_holds` |

Both tests fail at ea1740d. The record format is unchanged. The cost is availability: after such an adoption,
unacknowledged transactions cannot be told from acknowledged ones, so they can block a failover until an operator
accepts data loss.

**Why earlier searches missed it.** The exhaustive search omits store restores, and the loss needs a restore, an old
disk and a further fault. A temporary variant of the random search used 1 to 3 replicas and replaced 30% of the
node, condition, cluster and recovery events by a restore, 15% by an old disk and 10% by a permanent fault. It lost
a write in 11 of 60,000 schedules at ea1740d, about 60 times the default rate.

At b4788ee, which has the fix, the same million seeds and 1,010,000 new ones give no violation.

One schedule of the variant (seed 120368) ends blocked with `adoption_required`, and loses nothing. Three restores
within 10 ms push the epoch ahead of the clock, and a late configuration of an earlier adoption then outranks the
last one. A further `adopt` makes the cluster ready.

## A lost write after an adoption with a serving primary

The variant lost a write in 4 of 300,000 new schedules at b4788ee: seeds 1027089, 1134817, 1138298 and 1159084. The
2,010,000 default schedules did not reach this state.

**Cause.** With a serving primary, `checkpoint` omits the primary's own GTIDs, and `ack_set` had only the replicas on
its allow list. A replica that had left the list, because it was errant or an earlier adoption could not verify it,
could still be the only other holder of a write. With an empty `ack_set` the failover needed only the primary's
log, so a primary that restarted from an old disk before the first barrier passed lost the write silently.

| Option | Result |
|---|---|
| Put the primary's own GTIDs into `checkpoint` | The four seeds pass. It misses a write that is acked after the inventory, while the primary has not yet applied its stored allow list (from reading the code; no schedule showed it). |
| Put every replica with data into `ack_set`, as retiring | The four seeds pass. It restores what the lost record said, since rule 5 keeps such a replica in `ack_set` until a barrier passes. |

The second option was chosen. With it, seeds 1,000,000 to 1,599,999 of the variant have no such loss.

## Adoption forgot that every copy had lost its data

Two of those 600,000 schedules (seeds 1351372 and 1419716) reported a lost write. The cluster shrinks to one replica
at K=1, both instances lose their data, and the store is restored. The lost record's `checkpoint` would have blocked
the failover, but adoption rebuilt it from the copies.

I first left this alone, because the backup's checkpoint can name transactions that a later accepted loss has
dropped. That only matters with a serving primary, which then keeps the part that it holds. Without one, the whole
checkpoint stays, and the cost is a second `--accept-data-loss`. Both seeds then end blocked until that command.

## A cordon is not a declaration of loss

Adoption continued without a silent host if it was cordoned. I had taken the cordon for the operator's statement
that the host is gone. The operations guide also has operators cordon every old host for a hardware refresh, and a
backup restores those cordons. An independent check on real processes found the result: with only a deposed primary
reachable, `adopt` resumed it, and about 7,000 acknowledged writes of its successor became errant (7 of 7 runs, one
on MySQL). The model did not find it, because its operator gave up only hosts with a permanent fault.

| Option | Verdict |
|---|---|
| Keep the cordon, and block until `failover --accept-data-loss` | It needs a new planner state, because a deposed primary looks healthy. |
| `adopt --lost-host HOST` | Chosen. The consent is given where the loss occurs, and the event log records it. |

## `random --restores`

The temporary variant became an option of the search. Its first 400,000 schedules had five violations:

| Seeds | Cause | Fix |
|---|---|---|
| 268923 | The primary was paused during the adoption, so a replica's errant transaction entered `checkpoint`. The failover was then aborted, which kept that checkpoint. | A primary that does not serve is recorded with an unknown incarnation, so only a promotion ends the failover. |
| 167071 | The backup predated the first primary, and both hosts were given up. Adoption created an empty cluster. | Without a copy, at most one host may be given up, because an acknowledged write is on two. Allowing none left a cluster stuck whose only host was destroyed during its creation (seed 290975). |
| 14274, 334157 | Three restores within a second pushed the epoch ahead of the clock. Nothing was lost. | The epoch counts milliseconds. |
| 374762 | No restore. At K=1 the primary and its replica return with old disks, while a clone that has the writes is finishing. The primary resumes. | None; see below. |

Reading those traces showed one more loss, which a directed schedule confirmed. A successor that is fenced for a
second failover names no primary, so a deposed primary was adopted as serving and the successor marked errant. A
primary without K ackers now serves only if it holds every known transaction from another origin. Odd seeds of the
search now start with a deposed primary. With that condition removed again, they find the loss in 3 of 50,000.
The odd seeds above passed with their fixes before that change, and now replay other schedules.

Seed 374762 exceeds K, so promise 1 holds, but the model also demands that no remaining instance has the write. A
resumption could wait for every unfinished clone. After a power loss of the whole cluster, that would stop writes for
the clone's recovery, or until an operator acts if its host is gone. I kept the resumption and the check, so the
search reports this seed.

## Two errors without a loss

- A repeated `adopt --server` refused a replica that had restarted and that its agent had not yet seen running. It
  failed a test once in CI, and in none of 24 local runs. Adopting right after the kill gave the same error at
  the first attempt. Making the agent's inventory wait was rejected: `apply` reads it with a 1.5 s timeout, and takes a
  silent agent for one without the cluster. The controller now reads it again for up to 30 s.
- The adopted spec counted only the replicas that answered, while the planner also counted those on silent hosts, so
  it removed a running replica. Counting too many costs a clone until the next `apply`, which is the safer error.

## Hosts that the backup lacks

"Every host answers" meant every registered host, and a backup lacks the later ones. I noticed that while fixing the
cordon, judged it too rare, and added one sentence to the guide. The next independent check followed the guide's
command block on etcd, and 11 of its 18 runs with such hosts broke a promise. A deposed primary was resumed. The names
of running replicas were reused, so their acks counted unobserved and an automatic failover lost about 950 writes.

| Option | Verdict |
|---|---|
| Refuse if the primary lists a replica that no host has | It misses a primary with an old disk, which lists only removed replicas. |
| Also refuse if a listed replica has been removed | It misses a cluster whose registered members are all fenced and list nobody. |
| Require an `apply` after the restore, unless a primary with K ackers and all its listed replicas are found | Chosen. It needs no evidence from the missing hosts, and a healthy cluster is adopted as before. It trusts the fleet file. |

`apply` also recreated a cluster that was newer than the backup, if none of its hosts answered. Deferring every
creation while a host is silent would block a first deployment whose agents are slow to start. It is deferred only
with evidence of an outdated store: a restored record, or another cluster that awaits adoption. The latter also covers
the retry of an interrupted `apply`. An empty store with no
answering host gives none. My first version required two silent hosts, since a write has two copies; a third
check emptied one of the two disks, which is within K. A second instance with a listed name now blocks the cluster when its host returns.

Not built: a flag on each host that is cleared once its agent has answered, with every creation waiting for all flags.
It would cover the empty store too. It would also let one dead host hold up a first deployment, and it needs a way to
resume the creation without an operator.
