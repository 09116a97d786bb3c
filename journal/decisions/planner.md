# Planner: barriers, evidence and lag

These choices were made by reasoning about the protocol, before anything ran. The model checker and the
fault scenarios then tested them; the last section lists what they found.

## One barrier for each version of the primary

Problem: a barrier is void once the configuration that it follows changes, and it must exclude the members
that were told to stop acking before it.

| Option | Result |
|---|---|
| A barrier request with its own ID and its own set of excluded members | Three more fields, and every step that touches the primary must remember to void it. |
| The agent writes one barrier after each version that it confirms | Chosen. Voiding is automatic. Asking for a barrier is a version bump with no other change. |

The cost is one fsync of the agent's state and one marker for each change of the primary.

## Acks stop at the primary only

Rule 5 allows two ways to stop a replica's acks. Only denial at the primary works for an unreachable replica,
so it is the only one implemented. A first draft derived the excluded members from the allow list alone. That
deadlocks with one replica: after it restarts, its name must be allowed again for the new incarnation to ack,
while the old incarnation is still in `ack_set`. `Durability.retiring` stores the excluded members instead.

## A stale observation must not end an incarnation

A second controller with a delayed stream can see an incarnation that no longer runs. Remembering the previous
incarnation and ignoring it fails when an unknown one arrives late: the real one is then ignored for ever.
Instead, registering an incarnation denies the name at the primary, and only evidence at the new version
admits it again. A wrong registration then costs a reconnect and is never unsafe. It is also rare, because
the observation must carry the recorded version.

## Lag is the round trip of a barrier

| Option | Result |
|---|---|
| Difference of GTID counts | Observations are up to 1 s apart, which is 20,000 transactions at peak. |
| The engine's lag in seconds | Compares the clocks of two hosts, and is 0 while the receiver is behind. |
| Time from requesting a barrier to evidence that it is applied | Chosen. An upper bound, on the controller's clock alone. |

A replica that applies a barrier too late gets another one. The same check guards catch-up, raising K,
detaching an acker and closing the gate for a switchover. Its weakness: a controller that restarts more often
than `max_replica_lag` never sees a timely barrier, so the crash test declares 30 s.

## Errant sets without a race

Comparing a replica's set with the primary's reports false positives, because the two are read at different
times. Every foreign GTID of the primary is in `checkpoint` from its promotion on, and every GTID with its own
UUID is its own. The errant set is therefore computed from the record and one observation.

## Operations are generators

A chain of `if` statements that returns the first decision lets one waiting operation (a 3-hour clone) hide
another (restoring K). Each operation yields its decisions, the first step wins, and waits only supply the
status text and the next deadline. Several steps share one compare-and-swap, which is safe because no
observation can confirm a version that is not stored yet.

## A failover during a raise of K and the floor

Problem: the raise is stored, no barrier has confirmed it, and the primary is lost. If the primary had applied it, a
successor at the old K falls below the floor. If not, a successor at the new K raises K ahead of its replicas. The
controller cannot learn which. A switchover is not affected, because its final barrier confirms K.

| Option | Result |
|---|---|
| Start at the old K | Breaks promise 2 in the first case. It is the mutant `rule_12_fall_below_a_reached_floor`. |
| Start at the new K (the previous behavior) | Breaks promise 4 in the second case. It is the mutant `rule_12_commit_before_catch_up`. |
| Start at either K behind a closed gate | No client write is affected, but the engine's K still falls or rises early, and barriers commit at it. |
| Start read-only without any K; set K once K replicas have applied everything | Chosen. It holds in both cases. The cost is that writes wait for those replicas to apply, not only to receive. |

It needs no new field: the promotion keeps `min_ack_count`, so a second failover sees the same unconfirmed raise.
Three other paths made a primary writable and had to respect it: an aborted failover, a switchover request that
times out, and an adoption after a restore. The model had missed the bug because it checked K in the record, which
does not change at that promotion. It now also checks the K that engines apply.

## Ackers that fail repeatedly

Problem: if an agent could attach a replica but not enable its acks, the replica joined `ack_set`, failed after 3 s,
was detached, became healthy and joined again. `replace_after` restarted each time. The tests found two relatives:

- Two such replicas displaced each other every 3 s, because one that had just joined counted toward the quorum that
  permits stopping the other. That quorum must now be connected.
- If the replica stayed connected in its old role, it counted as a working acker for ever. An unconfirmed
  configuration with an error is now a failure.

| Option | Result |
|---|---|
| Leave it in `ack_set` and let the agent retry | No new state, but it enlarges the failover quorum and blocks every removal proof. |
| Back off without a limit | Never replaces the replica. |
| Retry after 0, 10, 60 and 300 s, then treat it as unhealthy | Chosen. `replace_after` and the rebuild hold then apply as for any other fault. |

The first version skipped the delay during the 3 s after a promotion. Model seed 3099283 (1 of 120,000) stored a
promotion time from a fast clock, which prolonged that period, and the loop returned. Only a missing quorum now skips it.

## Clones that reopen a gate

The planner marks a queued clone as urgent while the working ackers and the running clones together are fewer than
K. Deriving that on each pass, instead of storing it when the instance is added, promotes a clone that was already
queued when the gate closed, and demotes the cluster's other clones once enough have started.

## What testing found

- Any live replica counted as a witness of a lost primary. A fenced one, such as a new clone, is never
  connected, so a controller that had lost only the primary started a failover (model seeds 21667, 16225).
  A witness must now be caught up.
- A candidate whose applier had failed for good left the failover waiting, not `blocked`.
- Under a partition, errors said "required acks: 1, available acks: 1", because the engine keeps a silent
  replica connected. The simulator now counts the ackers that have acked the oldest waiting commit.
- Campaign seed 94 (1 of 300 runs): K was raised in the record just as the primary was cut off, and the
  successor started at that K while two replicas were 0.19 s behind. A promotion now starts at the last K that
  a barrier confirmed. Starting at `min_ack_count` alone would lower a K that had reached a raised floor, so the
  floor still binds, as described above. All 300 seeds then passed.
- An ordered failover fenced the primary and the replicas together, which left the old primary errant by its
  last commits. The primary is now fenced first.

## Evidence for a raise must follow its declaration

A raise accepted any barrier requested within `max_replica_lag`. An independent test cut a replica off and declared
K=2 about a second after the last barrier. K rose and writes stopped. The test had passed on slower machines, probably
because that barrier was too old by then. A raise now needs a barrier from the current generation, at the cost of
one round trip. A replica that is cut off between that barrier and the raise still stops writes at such a floor.

## A first recovery that outlasts `replace_after`

Under load, scenario 11 (`replace_after = "1s"`) discarded eleven finished MySQL clones in sequence, each during its
first recovery. A large copy would meet the default of 10 minutes in the same way. The timeout is now at least
300 s, and doubles with each failure, up to 8 times.

## Instances that cannot be created

With a wrong `mysqld_path`, a new instance was replaced every 15 s, 21 times in 5 minutes, while the state stayed
`resizing`. From the fourth failure in sequence the cluster is now `blocked`, and waits `replace_after` between
attempts. It keeps the short delay while too few replicas ack, since another host may work.

## Typed health, and a table of priorities

An instance's health was English text, which the planner compared with `None`. "Not connected" therefore meant both a new replica that
had yet to connect and one that had lost its source, and a growth whose replica needed over 3 s to connect showed `instance_unhealthy`. `HealthState`
now separates `CONNECTING` from `DISCONNECTED`. Both start the timer of `replace_after`, so a replica that never connects is still replaced.
The first fix changed only the cluster's reason. The status of a real failover still listed its new replica as `disconnected`, so the
instance's state uses the same value now. A test that samples every status of a growth then found a new MySQL replica `down`: the engine
reports a start only from the process's creation until it accepts a login, and the agent's own steps lie outside that. For a new or reused copy they now
count as a start without progress, so the stall timeout of 60 s bounds them. In 4 of the next 6 runs the cluster was `degraded` for a moment,
while a new replica reconnected to start acking. During a resize, a reconnect without an error no longer counts.

The order of the operations was the order of the calls in one function. `planner/priorities.py` has it as a table, with the reason for each position.

## Raising K beside a failed or an outpaced replica

Rule 6 waited for every replica to apply a barrier. Two cases never met that, although the raise is safe in both. Its safety
comes from the barrier at the new K, and the first barrier only protects latency.

| Case | Wait | Now |
|---|---|---|
| A replica from before the resize has failed | `replace_after`, and then a clone | It is not awaited. K ready ackers are still required. |
| A replica caught up in batches, and MySQL's applier then falls behind again | Until the load falls | It has to receive the barrier, because an ack needs only the receiver. It must have caught up once, and no lock or statement may hold its applier. |

A review checked both against the promises. The first and second hold, because `min_ack_count` still rises only with a barrier that K
ackers have received, and neither case lowers K. The fourth is weaker than it reads: "caught up" now means once, and the copy may lag
again when K rises. Its failover then takes as long as its backlog. Two limits remain. A repair that starts before the raise counts as a new
replica, so K waits for its clone. A removal still needs K ackers that have applied a recent barrier, so it waits for the load to fall.

## The resulting policy

| Subject | Behavior |
|---|---|
| Write gate | The agent closes it, without a controller, when fewer than K ackers are connected, a commit has made no progress for `commit_timeout`, or the lease expires. Waiting writes end with an unknown outcome. It opens when a heartbeat commits. |
| Failed acker | After 3 s, or at once if its process exited or the gate closed for lack of its acks. When the primary reports a closed gate, it is denied, and K then falls to the number of working ackers, if that meets `ack_floor`. It is restored when enough ackers have caught up and answer in time. |
| Acker that fails repeatedly | If it fails again before it confirms that it acks, the next attempts follow after 10, 60 and 300 s (`ack_retry_delayed`). It is then unhealthy until it restarts or is replaced. There is no delay while fewer than K ackers work. |
| Caught up | The replica has applied a barrier, written after it attached, within `max_replica_lag` of the request. It stays so through a switchover, after which the former primary counts too. |
| Failover starts | The primary's process exits, its log fails or stalls, the controller and the replicas have both lost it, [too few replicas can replicate from it](election.md), or an operator orders it. The fences are lifted if the same incarnation returns first. |
| Primary without an agent | It keeps committing, but fails its health checks. If the replicas' agents have lost that agent too, a failover starts after 9 s, provided that the replicas alone can meet rule 9 and `ack_floor`. |
| K after a promotion | The last value that a barrier confirmed. A raise in progress is repeated afterward, except that K stays at a floor that it has reached (rule 12). |
| Restarted primary | It is promoted again if the floor needs it. The failover waits for it up to 10 s if its host is silent, and for as long as its recovery progresses. |
| Replacement | A replica that is errant, wiped or behind the purged log is rebuilt at once. One that is unhealthy is replaced after `replace_after`, or after 10 s if writes are stopped. A start or recovery that progresses is not unhealthy. Unless writes are stopped, the recipient of a clone also gets as long as that clone has run. |
| No-op | A transaction that a replica logged and that changes no data. The record lists it, and every rule ignores it. |
| Errant instance | It is never an acker or donor. It is a candidate only as [the primary that was just deposed](election.md), or for `--accept-data-loss`. Its extra transactions are exported before it is stopped. |
