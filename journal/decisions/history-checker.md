# How the checker knows who held a write

**Problem.** A check of the final data misses most broken promises. A write that succeeded on too few
replicas reaches the others a millisecond later, and a purge, clone or deletion then removes the logs that
could show it. In the runbook's fallback to async, for example, no write is lost.

| Option | Result |
|---|---|
| Trust the K in the commit reply | Rejected without building it. The engine's count is what can be wrong (stale acks, Bug #109829), and MySQL's reply has none. |
| Read the data directories at the end | Rejected without building it. Removed instances have no logs, and a clone has no receipt times. |
| Each simulator run appends what it logs, with the time, outside its data directory | Chosen for the simulator. Exact, for one more `write` per commit group. |
| Sample each instance's GTID sets | Chosen for MySQL, which does not log receipt times. A sample that starts after a success must contain the write, so a violation is a proof, but one shorter than the 50 ms interval can be missed. |

Both give the same receipts `(time, origin, first, last)`, so there is one set of checks, on arrays with
one element per write.

**The GTID of a MySQL write** comes from `session_track_gtids` in the OK packet. Parsing binary logs would
have needed copies of logs that are purged or deleted during the run. A second query would have doubled the
load.

**Finding the primary.** The client sends real writes to every instance instead of asking for roles. That
works on both engines without a controller or admin rights, and an instance that wrongly accepts a write
then appears in the history.

**Wrong guesses.** The first seeded fault campaign and a review found three:

- A loss was excused once more than K holders had been destroyed at any time. Two destroyed disks a minute
  apart thus excused any loss at K=1. Now a scenario must set `allows_loss`.
- An instance restored from an old disk counted as destroyed forever, although it catches up again, so a
  later deletion was reported as unsafe. Copies are now counted by run.
- Writes were compared with the lowest floor ever declared. A raised floor now binds once K has reached it.

## The load and the evidence

| Property | Behavior |
|---|---|
| Schedule | Open loop: Poisson arrivals, whatever the replies. One process for each 5,000 writes/s (2,000 on MySQL). |
| Keys | 10,000, Zipf exponent 0.99. Transfers on MySQL use such a range for each 100 writes/s, so the busiest row has about 10 updates/s. A total rate is split over clusters by the same law. |
| Connections | One for each 50 writes/s, from 8 to 512 (400 on MySQL), or `connection_count`. Each has one write in flight. |
| Retries | None. A write fails if it is refused, loses its connection, or waits 10 s in the queue or for its reply. |
| Finding the primary | After a failure, or 250 ms of silence, the client sends a probe write to each instance, every 10 to 100 ms. Scheduled writes queue until one commits. |
| Record | Each write's scheduled, sent and finished times, address, outcome, and GTID or error. Probes are checked too. |

| `workload` | MySQL | Simulator |
|---|---|---|
| `production` (default) | A transfer: one transaction inserts an entry into `app.ackctl_entry` and updates two balances in `app.ackctl_account`. | Three pipelined `COMMIT` commands, which are not atomic: two accounts, and an entry in a ring of 2,048 keys. |
| `single_row` | One insert of about 30 bytes into `app.ackctl_load`. | `COMMIT key id`. |

An entry has 100 B to 4 kB, 380 B on average. The production workload also sends one read for each four writes,
spread over the primary and all replicas, and records each answer. Each load process has one reading connection to
each instance, so a slow instance gets fewer reads. On MySQL a write's GTID comes from `session_track_gtids`.

Latency runs from the scheduled start, and a failed write counts as infinite. The *longest stall* is the
longest time during which a write was due and none succeeded.

| Fact | Simulator | MySQL |
|---|---|---|
| When an instance received a write | Exact, from the copy of its log in `ACKCTL_SIM_EVIDENCE_DIRECTORY` | Its received and executed GTID sets, sampled every 50 ms |
| K at commit | The reply, and the primary's record of its settings | The same samples |
| When data was deleted | The data directory, polled every 20 ms (less often on a large fleet) | The same |
| Final state | `INFO` on each instance, and `MGET` of every key on the primary | A last sample, and every row on the primary |
| Checksums, once a copy has applied all that the primary holds | Of the rows in its files | `CHECKSUM TABLE` of every table in the load's database |

The scenario supplies the declared specs and the injected faults.

## A second checker, written from the manual

The first independent check predated clone chains, retained copies, rejoins, catch-up without fsyncs and restarts, and its load was
single small rows. This one was written from the promises and `docs/`. Of the source, only the lab's fault injection was read. The clients, the
history and the checker are those of `tests/independent/`, where [PROMISES.md](../../tests/independent/PROMISES.md) lists each promise with its check.

**It found no lost write, no wrong answer and no stale read from a primary.**

### Method

```sh
.venv/bin/python -m tests.independent.campaign ENGINE SEED DIRECTORY
```

Six closed-loop writers and one reader use every instance, whatever its role. Values have 100 B to 4 kB. On MySQL 8.4, 70% of the writes are
transfers among up to 5 of 200 accounts with a Zipf distribution, and each records the row versions that it wrote. The simulator has only single-key commits.

A run has three replicas and two controllers. The seed selects K (1 or 2), the floor (1 or 2) and the order of eleven scenarios. Four in five
scenarios may add one to three random faults at a step: kills and pauses of instances, agents and controllers, power loss, partitions in one or both
directions, and reset or half-open connections. After some scenarios the returned copy becomes the only holder of the latest commits, and the other
holders are wiped.

| Scenario | Promise |
|---|---|
| All | Promises 1 to 3, 5 and 6 of `docs/safety.md`. A refused write is nowhere, and one with an unknown outcome ends everywhere or nowhere. |
| `chain` | A chain of three survives a failed donor, relay or recipient, and each copy is whole. |
| `regrowth` | A retained copy that the status offers is reused, and a changed one is not. |
| `rejoin` | A crashed primary rejoins without a clone and without its tail, also if its agent crashes during the cut. |
| `catch_up` | A replica without fsyncs neither serves nor acks, and is replaced after a power loss. |
| `switchover` | Without faults, a session stays open and no write has an unknown outcome. |
| `lease`, `agentless`, `replica_lease` | A deposed primary answers no read after its successor's first commit, and an isolated replica stops serving. |
| `store` | The steps of `docs/recovery.md` lose nothing, with an old backup or none, also during a change. |
| `restart`, `deletion` | A restart replaces every process, and without faults keeps K. A cancelled deletion keeps every write. |

### Results

These runs used the source of e7793e3, on 16 shared cores of an overloaded machine, at about 100 to 400 commits/s. All passed, as did
the 88 tests of `tests/independent/`.

| | Simulator | MySQL |
|---|---|---|
| Seeds | 30 to 32, 35, 41 to 44 | 30, 32, 33, 35, 36, 39 |
| Acknowledged writes (transfers) | 504,621 | 368,050 (257,599) |
| Refused writes; unknown outcomes | 31,437; 404 | 36,850; 981 |
| Reads of a key (from a primary) | 1,072,390 (286,980) | 1,149,373 (336,843) |
| Reads of the sum of all accounts | | 192,837 |
| Rows compared between scenarios | 4,753,775 | 3,135,807 |
| Random and targeted faults, without those that set a scenario up | 203 | 156 |
| Rejoins after a tail cut | 8 of 8 | 6 of 6 |
| Regrowths without a clone | 6 of 8 | 4 of 6 |
| Unsynced copies replaced after a power loss | 4 of 4 | 3 of 3 |
| Switchovers; recoveries of the store; wipes of all other holders | 24; 8; 10 | 18; 6; 10 |

Of the four regrowths with a clone, one had foreign data, and the status offered no copy for two. I did not examine the fourth, which had random faults.

Five more runs were stopped before their check, to free the machine. On 5c6b810, which changes the recovery of the store, only `store` and `lease` were
repeated: three recoveries on the simulator (seed 52) and one on MySQL (seed 51). Both runs passed, with 32,099 acknowledged writes and 70,751 reads.

Before that commit, 11 runs on the simulator and 6 on MySQL recorded 1.0 million acknowledged writes and 2.2 million reads. Six of them failed, all
on the first three wrong guesses below. The other two come from shorter trial runs.

#### Repeated at 32e0300

Every run passed. Four simulator runs or three MySQL runs shared an 8-core machine.

| | Simulator | MySQL |
|---|---|---|
| Seeds | 7314001 to 7314009 | 7315001 to 7315003 |
| Acknowledged writes (transfers) | 594,979 | 157,468 (110,284) |
| Refused writes; unknown outcomes | 31,529; 492 | 18,466; 463 |
| Reads of a key (from a primary) | 1,075,385 (298,200) | 516,873 (152,473) |
| Random and targeted faults | 265 | 73 |
| Rejoins after a tail cut | 9 of 9 | 3 of 3 |
| Unsynced copies replaced after a power loss | 3 of 3 | 3 of 3 |

### Wrong guesses

- **An isolated replica stops within the lease.** I expected 4.75 s. One that is partitioned alone served for 5.0 to 6.5 s in the final runs. The docs gave no
  time for this case, so the check used their only bound, 45 s. It now uses the 7 s that they state. A replica that is isolated with its primary keeps the 4.75 s.
- **A power loss during catch-up is followed by a clone.** A retained copy can replace the lost one. The check now requires that the unsynced copy leaves.
- **A healthy retained copy is always reused.** Its zone can rule it out, and the status says so (`host_unsuitable`).
- **A failover completes with the primary and one replica isolated, and another replica restarted.** At K=2 that is one failed copy too many, and the cluster blocks as documented.
- **`apply` hung after a loss of the store.** It waited for a silent host longer than the test client's `request_timeout` of 5 s, and each retry began again.

### Not covered

- Latency (promise 4's p99), production rates, large data, several machines, etcd, TLS, HAProxy and MySQL 9.
- Real power loss. On MySQL the lab truncates the relay log and removes the agent's continuity marker, but keeps unsynced redo and binary logs.
  The check shows that such a copy is discarded, not what its disk would hold.
- Stale reads from a primary while a random fault has paused it or stopped its agent. `agentless` checks the case that the docs promise.
- Corrupted retained copies in the final runs. Only one foreign data directory occurred there, on the simulator. Earlier runs had a corrupted and a wiped one on MySQL.
- The content of the simulator's preloaded data, a slow or stalled clone recipient, and the pacing of clones.
- Draining by lag, holds, long transactions and DDL during a switchover, a tail with DDL or XA, upgrades, `release`, two histories and `--lost-host`.
## A discarded relay log

MySQL's samples are 50 ms apart, so an acker can receive, acknowledge and discard a write that no sample shows. The checker counts it as a holder of the writes that were
in flight between the two samples around a discard, as it does around the end of a process. It still requires those writes on the final primary. The first version excused any instance whose set shrank, and had no
test. A copy that applies batches discards its relay log without having acked, and so was counted too. The excuse now needs `rpl_semi_sync_replica_enabled` in one of the two samples.

## The promises of 0.4.0

A model that had written none of the code added eight scenarios to the second checker, from the docs: bases, batches, log volumes, SIGTERM in a partition,
rotation, and three failovers. On MySQL the seed now also selects encryption and log volumes. `hosts_campaign.py` runs the same clients and checks against
six machines whose power is really cut, so that unsynced writes are dropped. Each start then gets a new boot ID and an empty runtime directory. Three clusters
(plain, encrypted, with log volumes) share those machines, and each alternates between two and four replicas.

### While faults could still be fixed

These runs used several commits from 4305723 to 86278be, three MySQL runs or up to six simulator runs on each 8-core machine.

| Campaign | First seeds | Size | Failed |
|---|---|---|---|
| Independent, simulator | 8100000, 8100100, 8110000 | 46 runs. The 43 that passed had 3.56 million acknowledged writes and 1,131 faults. | 3, by errors 1 and 2 below |
| Independent, MySQL 8.4 | 8101000, 8110100 to 8110500, 8130200, 8130400, 8141010, 8141030 | 59 runs, and 9 stopped to free the machines. The 58 had 2.43 million writes and 787 faults. | 1, by error 3 |
| Separate machines | 8105000, 8105010, 8105020 | 41 power losses, 9 cluster runs | **1 crash loop.** 5 ended by errors 3 and 4, and 2 were stopped. |
| `ackctl lab campaign` | 8102000, 8150000; MySQL 8103000 | 108 runs with 929 faults; 36 with 302 | 0 |
| Recovery | 8102500, 8104500; MySQL 8104000 | 40; 9 | 0 |
| Model | 420000000, 430000000; restores 421000000, 431000000; 2 TB 1420000000, 1430000000 | 190,000 | 1, by error 5 |

No run lost a write or gave a wrong answer.

**A replica in a crash loop was never replaced.** Its machine lost power three times within a minute. One relay log file was left at 4,096 bytes, with later files
behind it, and `mysqld` 8.4.2 then got SIGSEGV 3 to 12 s after each start. I did not find the cause of that crash. Each start counted as healthy and reset
`unhealthy_since`, so `replace_after` never expired, and the removal of another replica waited too. No lab fault or model action makes a server crash after a successful start.

| Option | Result |
|---|---|
| Count exits in the agent | Not built. A reboot loses the count, and reboots can be the loop. |
| Keep `unhealthy_since` until the replica has caught up | Not built. One restart and a catch-up of hours would cost a copy. |
| Record the first four restarts and the latest one since the last catch-up, and replace when they span `replace_after` | **Chosen.** A controller with this change replaced the live replica 70 s after `replace_after = "60s"` was applied, and the run passed. |

**A relay that lost power paid twice.** It was back after 2 s with over half of an encrypted copy, waited 62 s while its donor served the other recipient, and then
cloned from an unrelated donor: 302 MB of 370 crossed the link.

### Errors of the checks

1. The scenario that corrupts a basis during the clone also wrote to `bases/attempt-N`, whose files are hard links to the new copy. That copy failed its checksum
   at the start and never joined. Only files with one link are corrupted now.
2. A deposed primary's six heartbeats reached one replica, and the successor committed them as no-ops. Barriers omit no-ops, so `check_removal_proofs` reported
   them. Six was also the number of blocked writers, so I first suspected lost rows, but the export had only markers. The check now accepts announced no-ops.
3. Timeouts that ignored progress: 120 s for 6,000 commits at 47 commits/s, 300 s for two clones at 2 MiB/s, and a watched `ready` from before the resize.
4. An audit crashed on the empty address of an unreachable instance. The 13 copies of those three runs had equal checksums afterward.
5. Model seed 420029097: semi-sync was switched off, the primary resumed, and it lost its disk before the next barrier. Blocking is right, because a write without acks
   had no other copy. The liveness check excused that only while the record was still exposed.

A local run also failed every clone after I had updated the source under its running agents, whose relay program had changed. An upgrade must restart the agent.

### Whether the batch scenario can fail

A build that skips the stored statements of a batch's other sessions passed the first two versions of the scenario.

| Version | Why the broken build passed |
|---|---|
| Kill at a random moment, on a limited link | With the limit alone no backlog is received, so no batch starts. With a stalled applier first, the worker still skipped applied transactions for over 4 s. |
| Suspend the worker when stored statements are visible | It had already sent the other sessions' commits. |
| Lock the stored statements with `FOR SHARE`, then kill | **Fails as it should** after a kill of the server, and only on the new insert-only table. Later updates had repaired `accounts`. After a kill of the worker alone it still passed. |

### The check at b3d1d53

No run lost a write or gave a wrong answer. [The lab's campaigns](lab-campaigns.md#campaigns-at-b3d1d53) and [the model's searches](model-checking.md#searches-at-b3d1d53) ran beside these.

| Campaign | Seeds | Size of the runs that passed | Failed |
|---|---|---|---|
| Simulator | 9200000 to 9200023; after correction 6, 9200012 and 9200030 to 9200034 | 29 runs, 3,312,052 acknowledged writes, 1,106 faults | 9200012, by error 6 |
| MySQL 8.4, first attempt | 9201000 to 9201017 | None | 7 by error 7. The other 11 were stopped on nearly full disks. |
| MySQL 8.4, after correction 7 | The same | 15 runs, 2,186,573 writes, 635 faults | **9201001, by a crash of `mysqld`.** 9201016 by error 8, and 9201017 by error 9. |
| Separate machines | 9205000 to 9205002 | 3 clusters, 17 growths, 387,300 writes, 25 power losses | 0 |

Of the failed runs, only 9201016 reached the final check of its history.

**What the power losses hit.** A process on each machine sampled its servers and the watched status every 50 ms, and died with them. By its last samples, 10 losses
hit deltas (5 donors, 2 relays and 6 recipients), 6 hit batches (8 copies, all replaced), and 10 hit primaries. A run of batches can last under a second, so those losses
were aimed: a machine stayed off for 30 s, and lost power again 0.2 to 0.4 s after its batches began.

**A query of the agent crashed an acker.** The lab stopped and started the applier while the backlog tuner joined `threads` with `replication_applier_status_by_worker`,
and `mysqld` 8.4.2 got SIGSEGV in that statement. Without ackctl, a loop of each query beside a loop of `STOP` and `START REPLICA SQL_THREAD` gave:

| Query | Crashes in the query | Restarts of the applier |
|---|---|---|
| `threads JOIN ..._by_worker USING (thread_id)` | **3** | 396 |
| A scan of `..._by_worker`; that table `STRAIGHT_JOIN threads`; `threads` with it in an `IN` subquery | 0 | 746; 554; 360 |
| `threads JOIN ..._by_coordinator`; `threads` by name | 0 | 715; 285 |

`EXPLAIN` shows that the first uses the worker table's `THREAD_ID` index, as does the query for an applier's blockers. That lookup is the probable cause.
One more server aborted in its stopping coordinator, and five ran out of memory at 4 to 7 GB. I examined neither.

The errors of the checks continue the list above.

6. The simulator's fsync mode came from the event log, which shows only a confirmed flush. The store's write-ahead log showed a flush ordered about 45 ms before the
   power loss, so keeping the copy was right. The check now suspends the agent and asks the engine. It passed 24 such losses, and an agent that ignores its marker failed 6 of 6 runs.
7. After the `store` scenario, the applied fleet file lacked the lab's small options. Each new or restarted server took the default 2 GB of redo, which filled the disks.
8. A drained replica sends error 1184 in answer to the first statement, and the client recorded an unknown outcome. With those 495 writes as refused, the saved history has no violation.
9. A restarted replica lost power during its catch-up without fsyncs, and the restart halted as documented. The scenario now repeats `restart` in that case. No run has taken that branch yet.

### The check at a2f9cd8

No run lost a write or gave a wrong answer, and none was repeated. [The lab](lab-campaigns.md#campaigns-at-a2f9cd8) and [the model](model-checking.md#searches-at-a2f9cd8) each found a product fault.

| Campaign | Seeds | Size | Failed |
|---|---|---|---|
| Simulator | 9300000 to 9300023 | 24 runs, 2,836,146 acknowledged writes, 997 faults | 0 |
| MySQL 8.4 | 9301000 to 9301017 | 18 runs, 2,819,107 writes, 831 faults | 0 |
| Separate machines | 9305000 to 9305002 | 3 clusters, 18 growths, 303,420 writes, 24 power losses | 0 |

By the machines' last samples, 9 losses hit deltas (2 donors and 7 recipients), 4 hit batches (4 copies, all replaced), and 11 hit primaries. Six losses were aimed at deltas and six at batches.
One cluster had no writes during up to 8 losses, because a comparison of checksums paused its load until the second replica below was replaced.

**Neither relay log that a real power loss damaged was repaired.** Both files were left at 4,096 bytes. In one, the applier's stored position was 187,704. The appliers failed at their start with error 13117,
"binlog truncated in the middle of event" and "corrupted data in log event". The driver knew only 13121 and "bad magic number", so both replicas were cloned again after `replace_after`. No check requires the repair.

**The queries of the worker table, after their fix.** They ran beside a loop of `STOP` and `START REPLICA SQL_THREAD` on a stock 8.4.2 with 64 workers. No query crashed in 2,251 restarts.
One server aborted in `free()`, in a coordinator that was stopped in the middle of a group. By the disassembly it was deleting its buffered events, which no query reads. It did not recur in 5,143 restarts without
those queries, so the counts do not exclude them. Each restart also left about 7 MB allocated, with or without queries, which explains the servers that ran out of memory.

**The test of a delta's link bytes (b71ea0e)** has a stricter bound, and keeps its checks of the data. It no longer runs with the default `answer_timeout`, and no test sends a stream through an expired offer.

### The check at bf6f2e1

03ca34c and ebfedaf fix the three product faults of the previous check. No finished run lost a write or gave a wrong answer, and none was repeated.
**Both MySQL campaigns were stopped before the check of their histories**, because a serial setup of the machines had used most of their time.
Their last complete results are those of a2f9cd8.

| Campaign | Seeds | Size | Result |
|---|---|---|---|
| Simulator | 9300006 to 9300023 | 18 runs, 2,112,270 acknowledged writes, 746 faults | All passed. |
| MySQL 8.4 | 9301000 to 9301008, 9301015 to 9301017 | 12 runs, about 13 minutes each | Stopped, with no failure until then. |
| Separate machines | 9405000 to 9405002 | 3 clusters, 16 growths, 4 power losses | Stopped. The checksums were equal after each growth. Three growths ended after the first loss. |

The sampler used wrong host names and recorded only batches, which no loss hit. By the event log, two losses hit primaries, one of those also a donor, and another a recipient.
The recipients' hosts had retained copies, so those clones were probably deltas. No relay log was reported as damaged, so only the conformance test covers 03ca34c.

**A review of the fixes found a regression in ebfedaf.** A kept clone joins and acks, but keeps the cause `provisioning_failed`, which `plan_replacements` never cancels.
With the real planner and modeled agents on two hosts, the cluster was still blocked by `NoCapacity` after a simulated hour, with its one declared replica acking. a2f9cd8 converged.
So does a planner that cancels this cause as it cancels `lost`. I found no way for either fix to lose a write.
