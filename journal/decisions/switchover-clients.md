# What clients see of planned work

**Problem.** A switchover closed the write gate, and `offline_mode` closes every socket. A client cannot tell whether a write
on a closed connection has run, so every pooled connection produced an unknown outcome. The promotion also reset "caught up"
for all replicas, which closed their gates. Writes stalled for 156 to 238 ms.

## Refusing writes

| Option | Outcome |
|---|---|
| Wait for running commits, then close the gate | Rejected without building. The next write on an idle pooled connection still gets "lost connection". |
| A proxy of our own that holds clients | Rejected without building. It puts ackctl on the commit path. |
| `super_read_only` with semi-sync still on | Chosen. MySQL completes the running commits with their acks, and refuses later ones with error 1290. |

The cost is that an open connection to the former primary reads a replica's data afterward. MySQL cannot refuse one session's
reads without closing it. A failover still closes the gate.

The final barrier was removed. The guard never used it: it requires a read-only primary whose whole set the target has applied.

The target keeps its readers too. Opening it for writes as soon as K ackers connect would have needed a second rule for the
lease. Instead `read_only` without `super_read_only` stands in for the closed gate, markers pass it, and the gate opens by the
same rule as before.

## The stall

Medians of 20 switchovers through HAProxy were 114, 128 and 143 ms, of which 20 to 25 ms precede the stored promotion. The
target is 100 ms. The changes were measured only together:

- One round trip less, without the final barrier.
- The target creates locked accounts and rotates its log beforehand. In one trace, creating accounts took 45 ms and unlocking 3 ms.
- The former primary is admitted after the gate opens. Its admission was a second version, which took 82 ms in that trace.
- The agent answers a waiting health check at once. A check every 100 ms would add 50 ms on average.

### Overlapping the promotion and the attachment

Traces of every statement showed that the target's promotion and the replica's change of source ran in sequence, with a store
write between them, because a refused receiver retries only after 1 s.

| Option | Outcome |
|---|---|
| The replica gets its source in the promotion's record, and its agent waits for the admission at the target's agent | Chosen. The engine still decides the login, so no rule changes. |
| Attach a replica to the target before the stall | Not built. It takes an acker from the primary, and needs an allow list on a replica. |
| Open the gate before the first marker has its acks | Not built. It would hide about 25 ms, but needs a second rule for the lease, and turns refusals into unknown outcomes if no replica attaches. |

| Traced runs on an 8-core virtual machine | Median, ms |
|---|---|
| Before, untraced | 232, 222 |
| The overlap alone | 157 |
| Also: the target unlocks its accounts before it stops its receiver, reports the last transaction without a watch, and lists old sessions less often | 130 |

The overlap alone made one write take 1,036 ms. `SET GLOBAL rpl_semi_sync_source_enabled = OFF` holds the lock on the global
variables, and so blocks logins, until the ack receiver leaves a poll of 1 s. Earlier the replica's late disconnection had woken it
by chance. The driver now sends that thread SIGALRM, whose handler in mysqld is empty, and the statement takes 3 to 4 ms.

### What remains

Medians of 10 traced switchovers on an idle 32-core virtual machine, from `super_read_only = ON`:

| Point | Before, ms | After, ms |
|---|---|---|
| The old primary reports that it is read-only | 10 | 10 |
| The promotion is stored | 28 | 17 |
| The target has unlocked the replica's account | 53 | 40 |
| The replica starts its receiver | 91 | 47 |
| The target begins to commit its marker | 117 | 71 |
| The target reports an open gate | 127 | 81 |
| The whole stall | 133 | 90 |

The lower bound of this protocol is about 35 ms there: 0.5 for read-only, 2.8 for the store, 2.9 for the agent's fsyncs, 5.5 to stop,
change and start the receiver, about 16 for its login and relay log rotation, 2.6 for the marker, and about 5 for HAProxy and the client's login.
The last figure and the login are estimates from the gaps in the trace. The rest is mostly status reads of 2.3 ms, polls and single statements.
The goal of 30 ms would need replicas that stay connected to the target, and a handover without the store.

### Results

`python -m benchmarks.clients switchover`: 20 switchovers through HAProxy at 300 writes/s, with 2 replicas at K=1. No write failed or had an
unknown outcome in any run. The median meets the target of 100 ms on 32 cores, but **7 of the 60 stalls there exceeded it**.

| Machine | Version | Median, ms | Maximum, ms |
|---|---|---|---|
| 32 cores | After | 87, 88.5, 78.5 | 102, 122, 96 |
| 8 cores, alternating runs | Before | 161.5, 151.5, 154 | 183, 196, 181 |
| | After | 90, 105.5, 100 | 134, 150, 148 |
| 8 cores, another machine | After | 114, 121, 137 | 153, 154, 180 |
| 8 cores, K=2 (`switchover-without-spare`) | After | 186.5, 154 | 221, 197 |

At K=2 the old primary must be demoted and admitted before a write succeeds. The other cases ran on 8 cores:

| Case | Result |
|---|---|
| `refresh`, three runs | No write failed and no query was ended, of 114, 126 and 30 queries of 5 s. Change data capture got all 27,472, 30,583 and 7,404 rows once. |
| `warm-up`, six new replicas | p99 of 4.19, 4.96, 4.53, 3.91, 3.27 and 2.40 ms, which is at most 1.32 times a peer's |
| `cold`, three new replicas | 9.56, 7.89 and 6.73 ms, which is 2.4 to 4.2 times a peer's |

## Shortening the critical path

The result above missed the target, so every statement, fsync, message and health check was traced again, with mysqld's error log
beside it. No single item exceeded 12 ms. The path had 7 to 9 status reads, and two chains of equal length after the promotion was
stored: the target's own promotion, and the replica's change of source and login. No protocol rule changed.

Each row adds to the previous one. It is one traced run of 10 switchovers (the last has 16) on 32 cores of a host with some
contention, so a difference under 2 ms is noise, and the last two rows show no gain in the total. The last column gives the interval that the change affects.

| Change | Gate open, ms | Median stall, ms | Its interval, ms |
|---|---|---|---|
| Before | 79.3 | 89 | |
| HAProxy's queue, `downinter 5ms`, one status read after read-only, and the agent's frozen garbage collector, measured together | 70.6 | 80 | Until the promotion is stored: 17.1 to 15.6 |
| The target caches the replicas' passwords | 69.0 | 78 | From `START REPLICA` to the dump: 9.9 to 8.7 |
| No search for denied sessions after an unlock, and no disabling of a disabled plugin | 68.4 | 78.5 | From the unlock to `START REPLICA`: 3.6 to 1.9 |
| A replica reuses a status younger than 25 ms, and postpones its list of old sessions | 70.8 | 79.5 | From the stored promotion to the unlock: 20.3 to 16.3 |

- The queue ([below](#the-queue-in-haproxy-and-schema-changes)) replaces the clients' loop of refused logins. Refused writes fell from 367-383 to 307-318 in a run.
- `caching_sha2_password` caches a correct password before the server refuses a locked account. In a separate test, the first
  login took 15.5 to 17.7 ms without that attempt, and 12.0 to 15.0 ms after it.
- A reused status only selects the statements. The role is confirmed by a later read, as before.

Untraced runs alternated on an idle 32-core host:

| Version | Median, ms | Maximum, ms | Over 100 ms |
|---|---|---|---|
| Before | 87.5, 80, 87 | 115, 93, 92 | 2 of 60 |
| After | 66.5, 63.5, 65.5 | 101, 77, 85 | **1 of 60** |
| After, K=2, on the contended host | 107, 124 | 130, 156 | 32 of 40 |

The slow switchovers have no common step. In the traced ones, several fsyncs and status reads each took two to four times their
usual time, and two markers took 63 and 93 ms. On a host whose virtual CPUs waited 193 s in a run of 95 s, the medians were 114 ms with
the first row's changes and 151 ms with all but the status reuse, which says nothing about the changes.

The lower bound of this protocol is about 30 ms: 0.5 for read-only, 2.8 for the store, 2.9 for the agent's fsyncs, 5.5 to stop, change and start
the receiver, 7 for its login, 2.6 for the marker, and 9 from the open gate to the first acknowledged write. The other 35 ms
are five or six status reads, about 25 single statements, planning and polls.

| Option | Why it was not built |
|---|---|
| Write the first marker before an acker has connected | It would save about 6 ms at K=1. A failed attachment would leave a waiting commit on the new primary, and at K=2 the ack receiver does not poll a second replica until the first acks again. |
| Read the status during the configuration's fsync | The reuse gains as much, and the agent's loop never waits for the disk. |
| Stop the target's receiver on a second session during the unlock | About 3 ms, but it races with the check for a partial transaction. |
| At K=2, admit the former primary in the promotion's record | It would save one round of store write and configuration, but an admission requires a confirmed detachment. |

## Waits

A timeout that ends a three-hour `ALTER` is the original fault with a delay, so a switchover gives up instead. A removal goes on
at its timeout, because a query can be repeated elsewhere.

The warm-up needs no transfer between agents, because a clone copies `ib_buffer_pool`. No instance had a useful file, since the
agent ends servers with SIGKILL. Periodic dumps lowered a new replica's p99 from 3.0 and 3.6 times its peers' to 1.0 times.

## Wrong guesses

- A demoted primary drained its readers at once, because its agent counted the time as primary as time without a source.
- A log reader without autocommit looked like a backup, and blocked the switchover.
- The model counted a demoted primary as caught up only after a transaction that followed its attachment. It holds the whole
  history at that point, so the model now counts it at the demotion.

## One HAProxy thread

[The queue needs `nbthread 1`](#the-queue-in-haproxy-and-schema-changes). In alternating runs of 20 switchovers on 32 cores it cost nothing, and no write failed.
The series before these also had one stall of 60 above the target, so the margin is small.

| Commit | Median, ms | Maximum, ms | Slowest write, ms |
|---|---|---|---|
| 32e0300, several threads | 68.5, 64.5, 66.5 | **112**, 81, 98 | 113, 119, 138 |
| 4bb1b36, one thread | 67, 68.5, 58.5 | 91, 85, 90 | 93, 88, 90 |

## Sessions on a suspended primary

A primary whose host was suspended answered 24 of 24 reads on open connections with stale rows when it resumed, because `mysqld` checks
no lease. Only the proxy can prevent that. The options, of which only the last was built:

| Option | Why it lost |
|---|---|
| `on-marked-down shutdown-sessions` | It also fires in a switchover and when an agent restarts, and gives running writes an unknown outcome. `disable-on-404` spares the switchover, but not the restart. |
| End sessions when the check times out | The timeout would have to be under the 2 s grant, so an agent that is starved for 1 s would fail writes on a healthy primary. |
| `ackctl haproxy` ends them | It polls once a second, and is not ordered with the successor's check. |
| A Lua task that polls the servers' states | HAProxy 2.6 has no server events, and `get_stats` builds about 100 fields for each of 18 slots for each cluster. |
| A second step in the successor's health check | Chosen. The agent names the deposed primaries in a header, a Lua service ends their sessions, and only then does the check pass. |

That step missed two kinds of session. A test with mock agents and HAProxy 2.6.12 shows both.

**Sessions of a process that a reload has replaced.** It runs no checks, and keeps its sessions for hours. `hard-stop-after` would only
shorten that, and would end running writes at each reload. The replaced process now asks the current one for the deposed primaries every 50 ms.
While any process asks, a successor's check fails for 250 ms. This orders the two by time only, but both run on one host.

**Sessions that had waited in the queue.** I expected the new test to pass without a reload, and it failed. `shut_sess`, and
`shutdown sessions server` too, ended a session that was connected directly, and left one that a server had taken from the backend's queue when it
came up. After any switchover or failover, a pool's connections are of that kind. They now wait in the queue of the placeholder server instead.
The Lua step marks the primary as up and puts the placeholder into maintenance for an instant, so that `option redispatch` balances them
like new connections. All of them are then ended. I did not measure the stall of a switchover again.

## Errors 2013 and 1184 in planned work

Both came at random in `test_clients_through_haproxy.py`.

- **2013 in a refresh** recurred in 1 of 1 full runs under load. The event log showed the former primary stopped 0.2 s after the promotion.
  The drain waits 1 s for load balancers only if a check has passed lately, and only `/replica` counted. A former primary that is removed at
  once never passes that check, so it closed the connections that HAProxy had just routed to it. Both checks now count.
- **1184 in switchovers** did not recur. The first guess was a stale lease expiry on an instance that is promoted again, but the demotion
  removes it. A trace of every drain showed one in each of 5 runs: at a cluster's creation the primary has no lease, so a replica drains itself
  for 0.21 to 0.25 s after it serves, while the cluster was reported `ready`. The test's only login without a retry follows that. The
  observation now carries the drain, and the cluster is not ready during it. That this caused the reported failure is inferred, not observed.

## Faults with other features, from the review of 0.3.0

| Features | Fault | Change |
|---|---|---|
| Reader drain, `cross_zone_acks` | A shrink kept draining an acker that K needed, and never ended. A random schedule found it. | Such an acker ranks above the other preferences. |

## Faults in the [trial](lab-campaigns.md#operating-030-from-its-manual) of 0.3.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 9 | `ackctl haproxy` trusted a record without members, and removed every server until the adoption. Pooled connections hid this. | It removes no server while the record may be outdated. | Failed connections fell from 29 to 0. |

## The queue in HAProxy, and schema changes

**HAProxy refused new connections while the primary's agent restarted.** Two upgrades refused 5 and 8 of them.

| Option | Outcome |
|---|---|
| A stick table with `force-persist` while no server is up | No refusal in two restarts. Rejected, because it routes without a health check: after a deletion, another cluster can have that port. |
| More failed checks before the server is down | Not built. It routes to a primary whose lease nobody checks. |
| `retries` | Not built. Without a server HAProxy does not retry, and with a placeholder each retry waits for `timeout connect`. |
| A Lua action that sleeps until `nbsrv` is positive | No refusal, but 2 of 93 connections waited for the whole `inspect-delay` of 15 s. HAProxy 2.6.12 appears to lose a timer that expires before the action has yielded. |
| A backup server with `maxconn 1` that leads back to the same proxy | Chosen. HAProxy queues while that server is full, and empties the queue when a check passes. Without `option allbackups`, it queued for that one server, and the connections timed out. |

In three restarts (SIGTERM, SIGKILL, SIGTERM), 0 of 385 writes on new connections failed, and the slowest took 1.9 s. Clients that
close or reset a queued connection cause no loop.

The first version of that queue could stall. In one test run, new logins timed out for 60 s although the new primary had passed its check. My reading is that
one thread queued a connection just after another had emptied the queue, and that later connections did not bypass it. With a mock server and 25 connections
around the passing check, HAProxy 2.6 left one waiting for over 1.5 s in 36 of 984 rounds, and with `nbthread 1` in 0 of 2,712. The example now sets that.

**A switchover aborted `pt-online-schema-change`**, whose transactions are short. It now waits while `pt_osc_` triggers exist and
their definer has a session. The triggers alone would let a crashed run block every later switchover. The tool's comment in its
statements was not used, because the statement history is short and truncates the text. A test runs the real tool.

## Faults in the [trial](lab-campaigns.md#operating-an-encrypted-cluster-from-the-manual) of 0.4.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 1 | Each reload with `haproxy -sf` ended every session: five reloads failed 35 writes. The new process cannot bind an abstract socket, so it pauses the old one, and HAProxy 2.6.12 crashes in `pause_listener`. The test had added `-W`, which the example lacked. | The example sets `master-worker`, and the docs name the reload. Sockets in the file system would survive `-sf`, but not the `chroot` of a usual configuration. | Three reloads failed no write. |
