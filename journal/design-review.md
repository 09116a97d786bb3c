# Design review

The packages were written in parallel against shared contracts, so the expected defects were repeated
utilities and tests that pass for another reason than the one they name. A model that wrote none of the code
did the review. It listed every top-level name and import edge, and read the utilities, the fault scenarios and
parts of the planner. It did not read every file.

## Duplication

A line-based detector reported 30 pairs. Those in `src/` were imports, field lists and step boilerplate. Every
real duplicate was found by comparing function names and searching for system calls (`fsync`, `setrlimit`).

| Logic | Copies | Now |
|---|---|---|
| Atomic write of a private file | 5 | `transport/files.py` |
| Class name to snake case | 2, with different patterns, although scenario files match one's output against the other's | `core/names.py` |
| `MysqlAccount` | 2 types and a conversion | `api/mysql_account.py` |
| `host:port` parsing | 2; the lab's kept IPv6 brackets | `transport/addresses.py` |
| Open-file limit | 2 in the lab | `lab/open_files.py` |
| Utility lookup in tests | 2; one ignored `ACKCTL_TOOLS` | `tests/support/programs.py` |

`lab/instances.py`, `transport/tokens.py`, `agent/state_file.py` and `cli/render.py` each had a second job,
which moved out. `vulture` found two unused test functions. Its other reports were callbacks, commands,
registered mutants and fields that are unpacked by position.

Kept separate:

- The simulator's file, address and reconnect code. It stands for another program and imports only `core.gtid`.
- The guard and the planner, and the history checker and both: a shared mistake would hide itself.
- `agent.timing.Backoff` and the controller's reconnect delay, which is one expression with another reset rule.
- The two port probes. The agent's sets `SO_REUSEADDR`, as the engine does; the lab's also rejects `TIME_WAIT`.
- PID files. The simulator's is a lock; the lab's holds a start time, because it also starts etcd.
- Polling. The CLI and the API client retry requests; the lab and the tests wait for conditions.

## Fault scenarios

| Scenario | Weakness | Change |
|---|---|---|
| 2 | The other replica is only 50 ms behind, so detecting an early removal depends on timing. | A second test partitions it. With the planner's removal checks and the guard disabled, that test fails. |
| 8, barrier | It asserted that no instance stops, which the partition alone guarantees. | It reads the record. With a planner that passes the barrier without holders and no guard, the old test passed and the new one fails. |
| 10 | A write that was refused at once also "never succeeds". | It asserts that the commit waits. |
| 12 | Any errant set passed; heartbeats suffice for one. | A second test finds the unsent transaction in the export. |
| Blocked failover | It accepted exit codes 0 and 1. | It requires 0. |

The first mutation runs proved nothing: the guard refused the mutated steps, and the tests waited until they
were interrupted. A mutant of the planner reaches a scenario's assertions only with the guard disabled.

Scenario 15 is the benchmark `no-spare-acker`, not a test. Scenario 4 crashes before and after storing each
kind of step, not between two sends of one stored record. Scenario 1 reaches K=2 on MySQL, not 3.

## Changed fault tests

- **MySQL power loss.** Sparing the fsynced header of a relay log was right, but the change spared 4 KiB, and
  the header has about 200 bytes: a short log lost nothing. The fault now keeps exactly the header. Six cuts of
  logs of 321 to 2,007 bytes all recovered without a clone.
- **Ordered failovers in campaigns.** Excluding them from rounds with data loss hid a planner defect and was
  less strict. The planner now fences the primary first, and the generator equals its earlier version.
- **Old disk of a deleted instance.** The test now waits until the record drops the instance. Its assertions
  are the same. The earlier window, in which the deletion is only sent again, was reached by a race and has no
  test with real processes in that file.

# Design review of 0.3.0

Recovery, leases, disk space, relaxed catch-up, chains, retained copies, rejoin, drains, rollouts and the lifecycle
commands were built in parallel, so this review looked for faults between them. A model that wrote none of them read
nearly all of `protocol/`, the agent without `transfer/`, the MySQL driver's gate and allow list, the rollout runner, and
the changes to existing fault tests. It did not read the relay, the dashboard or the simulator.

## Faults between features

| Features | Fault | Change |
|---|---|---|
| Continuous logs, ordered failover | One acker lost its last writes unnoticed, and `failover` promoted it although the fenced primary held them. That loses a write after K failures. | A working primary is part of a quorum of restarted ackers. |
| Health checks with `wait=1`, leases, rejoin | The agent took any listener for a controller. Behind HAProxy an isolated replica kept serving, and a crashed primary awaited its order forever. | It counts controller streams. |
| Tail cut, stale reads | Only an order to cut the log made the agent kill a suspended primary. An ordered or forced failover can omit that order. | The agent reads the successor from the manifest. |
| Manifests, orphans | A member's copy on another host counted as that member, and ran unreported. | It is an orphan. |
| Rollouts, deletion and release | A rollout expected the record to disappear, but it stays. A deleted canary stopped the rollout without a halt, and a revert could shrink a later cluster of that name. | It skips such a cluster in every phase. |
| `--keep-history`, slow starts | A copy in crash recovery reports an empty set. The refusal then claimed that the other history held all its transactions, and advised keeping that one. | A history with such a copy is not compared. |
| Reader drain, `cross_zone_acks` | A shrink kept draining an acker that K needed, and never ended. A random schedule found it. | Such an acker ranks above the other preferences. |

My first change for the suspended primary failed its test: the primary was fenced before the promotion, so its
configuration had no new version and no manifest reached it. A promotion now always gives it one.

## Limits that were removed

| Limit | Options | Choice |
|---|---|---|
| A fleet file omits every host of a cluster after a loss of the store | Each agent stores the fleet's host list; hosts named in other clusters' manifests must answer; any sign of a lost store makes a creation need confirmation | The third. The first needs a second membership protocol, and the second misses dedicated hosts. If no listed host holds any cluster, the input equals that of a first installation. |
| Only a controller readmits a drained replica | The agent readmits while no controller is connected; the role carries the limit | The limit, because a connected controller can have lost its store. |
| Growth puts the K-th acker in the primary's zone | Block the growth; `cross_zone_acks` by default; the new replica stands by | It stands by while there is another spare acker. Blocking fails every fleet with full zones, and the default would change all commit latencies. A cluster's only spare still acks there, and `plan` warns. |
| A compaction drops other programs' history in etcd | A setting; a check for foreign keys | The check, before each compaction. |
| An agent notices a silently lost controller after up to 45 s, and a replica beside a primary without an agent serves until then | A shorter heartbeat; `TCP_USER_TIMEOUT` on the stream; a ping on demand | On demand, only while a source's agent is lost. A shorter heartbeat costs idle CPU and closes the streams of a busy controller. The socket option misses a paused controller and any proxy. Both also trust a controller that is isolated from the store or does not drive the cluster, which had no bound at all. In one run on an overloaded machine, a MySQL replica served through 25 s without its primary's agent, and stopped 4.2 s after a partition. |
| A second promotion drops the remote fence of the first deposed primary | A list in the primary's role; fence every detached member; a mark on the deposed instance, sent in the manifest | The mark. A role is also lost in an ordered or aborted failover and in a recovery, and the second option costs each promotion a login for each member. The mark ends when the instance is admitted or promoted, so no later primary closes its gate. Two more gaps appeared: a primary whose agent failed just after its fence was recorded got no remote fence, and a restarted former primary still ran its own, against an instance that could have succeeded it. |

## Limits that stay

| Limit | Why |
|---|---|
| Stale reads on open connections to a primary that is isolated without an agent, or has just resumed | `mysqld` checks no lease before a read, so only a server plugin or a proxy on the query path could refuse it. Another watchdog can die or pause with the agent, which systemd restarts after 1 s. The successor cannot wait, because that host looks like a dead one. |
| A foreign replica's acks count until the next poll | Any account with `REPLICATION SLAVE` can set the user variable that the plugin reads. Revoking that from all accounts would end change data capture. It needs semi-sync enabled on the foreign server, and the exposure then holds every failover until a barrier passes. |
| Only the disk bounds relay logs | A receiver stops at an eighth of the reserve. A long `ALTER` holds every applier at once, so a lower bound would stop all acks, and so all writes, while the disks have room. |
| `sql_log_bin = OFF`, a replica's read of a waiting commit | They happen inside the engine, with no point at which the agent could intervene. This review listed SIGTERM and a write that changes no row too, [wrongly](mysql-limits.md). |
| Every copy returns with an old disk | More than K copies have failed, and nothing else holds the writes. |

## Fault tests changed since 0.2.0

| Test | Finding | Change |
|---|---|---|
| `test_random_schedules_with_restores` | Its new assertion also holds without any restore. | It requires a refusal for a missing host, and recoveries with and without a primary. |
| Recovery of the secret | The assertion was dropped, and the fixture gave record and agents the same secret. | A test with different secrets. |
| A second instance with a listed name | The test was deleted together with the behavior. | Both are back; the instance is now an orphan. |
| The model's exemption for K unnoticed rollbacks | It also covers a healthy primary, and so hid the first fault above. | The guard refuses that promotion, and a directed schedule tests it. The exemption now needs a failed primary. |
| The mutant that trusts a backup's hosts | Its search took minutes. | A directed schedule. |
| Scenario 12 | The primary recovers before the failover, so that its tail stays. The assertions are the same, and the rejoin tests cover the cut. | None |
| Scenario 14 | Two clones need two declarations to get two donors. The assertions are the same. | None |
| Loss of the primary's agent | It now causes a failover by design. The replacement waits longer, and a planner test covers a restart of the agent. | None |
| Scenario 4; stalled clones; first recovery; a write to a deposed primary after the heal | They follow the new behavior, and are as strict or stricter. | None |
| Paced links in the clone tests; waits for a stopped applier and for a statement's text; the small disk on MySQL | Each removes a race or sizes a fixture, and keeps its assertions. | None |
| The throttle's threshold in `test_rate_control.py` | The expected values follow the product's factor, which rose from 1.3 to 1.5. | None |
| The model's checks of forks, failure counts and orphans | They exempt only schedules with an accepted data loss, or concern liveness. | None |
| The rebuild hold | One fixture grew from four hosts to six, because the loss of most hosts now holds all. Its assertions are the same, and the tests kill seven of seven mutants of the hold. | None |
| The promise check's isolated replica | Its bound had grown from 4.75 s to 45 s, although replicas stopped within 6.5 s. | The documented 7 s, plus the check's margin of 1.5 s. |
| The promise check's regrowth | Any reason in the status excused a clone, so a product that reused nothing would have passed. | Only the zone of the removed copy does. |
| The promise check's unsynced copy, and its writes to a restarting replica | The first is stricter: any clone used to satisfy it. The second exempts only an instance that is detached for its restart. | None |
| The disk pressure test | It writes in smaller steps, and the bound after each step fell from 96% to 95.1%. | None |
| The chain's removals | A slow sender now keeps its copy by design. The bounds on the duration are the same or tighter. | None |
| The controller's memory test | Its limit is a third as high, and one retained event for each resize exceeds it 13 times. It also counted other tests' records, and so timed out in the whole suite. | It ignores the records that precede it. |

## Structure

A line-based detector reported 80 pairs in `src/`. The 25 largest are imports, signatures and declarations of the same shape,
and two short runs in the model's agent. Reading found what it missed: seven searches of `ack_set` for an instance,
and two steps that each requested the primary's barrier. A count of references found no dead function.

`api/types.py` became a package of requests, responses and routes. `agent/incarnation.py` still configures
and reports in one class; they share one task so that each report is consistent. `Recovering`, `is_draining` and
`find_differences` each still have two meanings.
