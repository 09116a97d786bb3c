# Random fault campaigns

## Problem

Hand-written scenarios test the failures that we thought of. A random campaign must find the others, and a failed
run must mean a defect, so that nobody learns to ignore failures.

## Decisions

- **A seed gives a scenario file**, which `lab run` executes. The alternative, a loop that draws the next fault from
  the live state, can aim better, but leaves nothing to replay or reduce. Roles and event triggers give the file most
  of that aim.
- **Every run must end ready with every write.** Accepting `blocked` as an outcome would allow any mix of faults, but
  5 of the failures below were runs that ended blocked. So the generator loses one copy at a time instead.
- **A traceback in a log, or a running instance that no status lists, fails the run.** These two cheap checks found
  three defects that broke no promise.
- **Network splits are a round of their own.** Independent faults rarely leave the latest writes only on replicas
  that the controller cannot reach. With split rounds, a mutant that promotes once any one acker is fenced loses
  writes in 2 of 50 seeds (17,118 and 5,925 writes). That rate is low, so 50 runs are weak evidence for the failover
  rule; the model checker covers it densely.

## What the campaigns found

No run of the unmodified product lost an acknowledged write.

| Symptom | Cause | Fixed in |
|---|---|---|
| A 60 ms full disk stopped writes until the run ended, while status showed `serving` | The log call raised inside the supervisor's exception handler and ended its task | Logging |
| A deleted instance ran again, unlisted | A host restored from a snapshot had lost the tombstone | Controller |
| Tracebacks after a paused agent resumed, and after a cancelled status read | Unhandled errors of abandoned requests | Agent |
| 3 MySQL runs hung at exit | `asyncio.wait_for` in Python 3.11 drops a cancellation that coincides with a failed connect; the agent used the same call | MySQL driver |
| 2 of 250 runs blocked after an ordered failover and a wipe | Fencing all at once left the healthy old primary errant | Planner |
| 3 of 250 runs blocked after a power loss right after a switchover | The simulator reported unsynced transactions as applied, which MySQL cannot do | Simulator |
| False "unsafe deletion" | A restored copy counted as destroyed after it had caught up | Checker |
| False "K rose early", 1 of 280 runs | A deposed primary set its own K again behind its closed gate | Checker |
| The load generator crashed, 2 of 80 MySQL runs | asyncmy raises `RuntimeError` if the socket closes during the connect | Load generator |
| A MySQL applier never started | The fault tore a header that MySQL fsyncs (`lab-fault-injection.md`) | Fault |

A wrong turn: the first answer to the ordered failover was to keep it out of rounds that lose data, since blocking
was the documented behavior. Fencing the primary first fixed the cause, and the restriction was removed again.

Reading the checker also showed that it excused a loss by adding up destroyed copies over a whole run. Campaigns now
excuse none.

## K rose at a promotion

At `f1c0861`, 300 of 300 simulator runs and 51 of 51 MySQL runs passed. At `5b4cb1a`, simulator seed 94 failed with
"K rose to 2 with 1 of 2 replicas caught up". `raise_ack_count` was recorded at the moment of a partition, the old
primary never applied it, and the primary promoted 8 s later started at K=2. Two replicas lacked writes from before
the outage and caught up 0.19 s after the promotion. No write was lost or under-replicated.

A promotion now starts at the last K that a barrier confirmed (planner.md). The check is unchanged, and at `e533923`
300 of 300 simulator runs and 54 of 54 MySQL runs passed.

## Campaigns before 0.3.0

70 of 70 simulator runs, and 50 simulator and 15 MySQL recovery runs, passed. Four of 60 MySQL runs failed:

- One stale read from a suspended primary that resumed after an ordered failover. The promotion had given its agent no new
  configuration, so the agent did not kill it.
- Two growths waited for `replace_after`. Another cluster's files had replaced a copy between its shutdown and its seal, and
  the server refused the agent's password. That now counts as a failed start.
- One fault timed out halfway and was never undone. The lab now undoes a failed injection.

On a memory file system, MySQL copied a whole test server within the first 100 ms, before its limiter acts. Conformance
tests that need a running clone therefore send it through a paced link.

After 100 of 100 simulator and 64 of 64 MySQL runs had passed, 3 of 60 further simulator runs failed. Two logged a traceback from a new check
that read a configuration before it was stored. In the third, a shrink discarded finished clones just after the only replica was destroyed,
which left the writes on the primary alone. Both are fixed, and the same 60 seeds then passed, as did 27 more on MySQL.

## Campaigns at 32e0300 and 4bb1b36

All seeds were new, and each campaign had an 8-core machine. The source of the two commits differs only by 874c89b, which is described below.

| Campaign | Commit | First seeds | Faults | Passed |
|---|---|---|---|---|
| Simulator | 32e0300 | 7310000 | 416 | **49 of 50** |
| MySQL 8.4 | 32e0300 | 7311000, 7312000 | 289 | 36 of 36 |
| Recovery, simulator; MySQL | 32e0300 | 7313000; 7313500 | | 40 of 40; 9 of 9 |
| Simulator | 4bb1b36 | 7320000 | 161 | 18 of 18 |
| MySQL 8.4 | 4bb1b36 | 7321000, 7322000 | 95 | **11 of 12** |

- **Seed 7310009 blocked**, and [now passes](election.md). The cluster had one replica. An ordered failover left unacknowledged commits on the old primary, and the new
  primary's disk was rolled back just after its promotion. The only copy with the checkpoint was then errant, so no promotion was provably safe.
  The status advised `failover --accept-data-loss`. In three runs that command promoted the rolled-back copy and lost 296 to 309 acknowledged writes.
  874c89b prefers an errant copy that holds the checkpoint, and three runs with it lost none.
- **Seed 7322002 logged a traceback.** MySQL returned NULL for `Replica_SQL_Running_State` on a newly promoted primary, and `discard_partial_transaction`
  raised `TypeError`. Every promise was kept, and the cluster became ready. It now polls again.

[The model's searches](model-checking.md#searches-at-32e0300-and-4bb1b36) and [the promise check](history-checker.md#repeated-at-32e0300) ran beside them.

## MySQL's ack receiver can spin after a KILL

`test_rolling_upgrade_from_8_4_to_9` failed once with a closed gate, because the primary read no acks after it had killed a detached acker's dump
thread. [The ack receiver](mysql-ack-receiver.md) has the cause and the fix.

## Tests that failed at random

- **Disk pressure.** I first blamed a temporary snapshot file, and then a lost event. The logs had `log_hold_ended` instead: one step of the test wrote
  about 2% of the disk and skipped the level whose event it expects. It now writes as much in smaller steps, with a bound of 95.1% instead of 96%.
- **Controller memory.** Samples had two modes, 1,800 blocks apart, against a limit of 480. The test now samples between passes, with a limit of 160.
  My first version counted other tests' records too, and timed out in the whole suite. Retaining one event for each resize gives 2,116 blocks.
- **End of a MySQL clone.** A status read got error 1053, because the recipient was already shutting down. The clone's files now decide.

## Operating 0.3.0 from its manual

A model that had not written the code operated a MySQL cluster from the README and the docs, and read the source only to
fix what it had found. This was a trial by a model, not by a user. The bar was that nothing fails a write or discards a
healthy copy, and that no command gives a wrong or misleading answer.

The numbers in parentheses name faults, which the entries of their decisions describe under "Faults in the trial of 0.3.0".

### Setup

- Three MySQL 8.4.2 servers were set up by hand with MySQL's defaults, GTIDs and semi-sync. The data grew from 0.4 to 1.5 GB.
- Eight agents and two controllers on SQLite ran from the files in `deploy/settings`, with mutual TLS, as an unprivileged
  user on loopback addresses. systemd was not used. Two values left their defaults: `removal_retention` and `port_range`.
- HAProxy 2.6 ran the example configuration with `check-ssl`, beside `ackctl haproxy`.
- Eight pooled connections committed 200 transfers a second, and logged each outcome. They repeated a transaction after
  error 1290 or a failed login, as the docs say. Two readers checked that the balances summed to 0. For the last 13
  minutes, one more writer opened a new connection for each of its 5 writes a second, and repeated nothing.
- Everything shared 6 cores of a busy machine, so no duration here is a performance figure.

### Results

In 47 minutes the clients got 557,965 acknowledgements. Every comparison found all earlier ones on every member; the last
covered 555,513 on four members. No read had a wrong sum. The pooled writers had 31 failed transactions and 9 with an unknown
outcome, all at three kills of the primary and two restarts of HAProxy itself.

| Step | Result |
|---|---|
| Adoption | No failed write. The dry run named the account that bypasses the gate. |
| Growth with `--ready-by` and `--revert-at` | **Every clone failed (1, 2).** The rollout halted, reported its slip, and completed after the repair. |
| Shrink during `mysqldump` on every replica | All four dumps completed. The removal waited for its dump. |
| `LOCK INSTANCE FOR BACKUP` on the replicas, then the primary | No backup was ended. **On the primary, the status blamed the new replica (3).** |
| `pt-table-checksum` during a shrink | No error or difference. |
| Drain of all three original hosts, with a 400,000-row update | **Two reused copies were discarded (4), and the status was wrong (5, 6).** |
| `pt-online-schema-change` during that drain | It exited on error 1290 at the switchover, and left its triggers. |
| Restart with changed options, a hold and an `ALTER` | Completed. **One shutdown took 61 s (7), and the wait was not explained (8).** |
| Replacement of the primary during a 200,000-row update | No failed write. |
| Kills of the primary, of its agent, of both, and of both controllers | Each recovered without an operator. |
| Recovery from an old backup, and from no store | The steps work. **New connections failed (9), and the status reported an outage (10).** |
| A canary rollout, delete, cancel, release, and a second adoption | Completed. **A deletion counted as an outage (11).** |
| Dashboard | The login works with the read-only token and a PKCS #12 certificate. |

### What remains

- A switchover does not wait for other jobs of short transactions. A hold on a replica delays it.
- Updates of 300,000 to 600,000 rows delayed other commits by up to 11 s, and failed none.
- The adoption's fleet table has harmless `loose_` options for variables that a session has set.

### Installs and fleet files

A built wheel and a git URL were installed in fresh virtual environments outside a checkout. Neither has `examples/`, so each
ran `ackctl lab run` on a copy of `demo.toml`.

| Engine | Install | Result |
|---|---|---|
| Simulator | Wheel, git | All promises kept, and no failed write. |
| MySQL, on the cores that the trial's cluster used | Wheel | No acknowledged write lost, but 10,614 of 47,085 writes failed. The cause was not examined beyond the overload. |
| MySQL, after that cluster had stopped | Wheel, git | No failed write. Both missed the latency bound, with a p99 of 1,115 and 258 ms against baselines of 8.7 and 7.4 ms. |

Two fleet files were validated in 28 variants each, with other encodings, line endings and typing errors. 37 gave the expected
result. The other 19 were invalid TOML or invalid values, and were rejected with the key or the position.

## Operating an encrypted cluster from the manual

A second trial by a model, not by a user, with the same bar. It also required that no file of ackctl holds a row in clear text.
The numbers in parentheses name faults, which the entries of their decisions describe under "Faults in the trial of 0.4.0".

### Setup

- A wheel of cb5c6d9 ran outside the checkout: six agents, two controllers on etcd, and mutual TLS, as root on loopback addresses, without systemd.
  It was upgraded five times to commits with the fixes. HAProxy 2.6 ran the example with `check-ssl` until the first release.
- MySQL 8.4.2 had `encryption = true` and 1.1 to 1.2 GB of data. Binary, relay and redo logs and the keys were on a tmpfs, and the data on a disk.
- Six pooled connections sent 240 transfers a second, and two writers 20 inserts a second on new connections. They repeated only after errors 1290 and 3032.
- After each step, every copy was compared with all acknowledged writes, and its balances were summed. The machine was shared, so no duration is a performance figure.

### Results

No copy lacked one of the 427,000 acknowledged writes, and no healthy copy was discarded. Isolating fault 1 and replacing HAProxy failed 14 writes outside these steps.

| Step | Result |
|---|---|
| Grow from 2 to 4 while the passwords, tokens, certificates, authority and master keys rotate, and one operator is withdrawn | **HAProxy's reloads failed 35 writes (1). Two messages misled (2, 3).** |
| Shrink, update 60,000 rows, purge the log, and regrow during the same rotations | No failed write. The clones were deltas. It took 30 s against an estimate of 126 s, just after the updates. |
| Kill a clone's recipient, and then its donor | No failed write. Both retries kept their pages. **The status blamed the recipient (4).** |
| Grow from retained copies during `pt-online-schema-change`, `mysqldump` and a backup lock | No failed write. The locked replica lagged by 39 s, and the status named the lock. |
| Restart twice, replace the primary, and upgrade twice | No failed write. **One message misled (5).** The longest write took 4.1 s in both upgrades. |
| Kill the primary, once with commits that no replica had | 8 writes failed or had an unknown outcome each time. The second time, the export held exactly those 8. |
| Write on a replica | It was rebuilt, and the export decrypts with the documented command. It has 212,000 position comments for one transaction, which the docs now filter out. |
| Search 17 GB of data, logs, keys, exports and the store for the rows' marker | No match. A second search at the end matched only MySQL's temporary tablespaces, which the docs name. |
| Release | **8 writes had an unknown outcome (6), and two answers misled (7, 8).** |
| Adopt the released servers, crash one, and release them again | No failed write. **One stall (9), and a start command without the keyring (10).** |
| Dashboard, during a retried clone | It agreed with `status`. |

### What remains

- While an instance is stopped or starting, its log size includes the redo on its log volume.
- A server that starts in a cluster that has rotated its passwords briefly shows that wait instead of its catch-up.
- The report of a released server's adoption advises declaring its `plugin_dir`, which new replicas do not need.

### Installs and fleet files

A wheel, a `git+file` URL and `make demo` each ran the demo on both engines, beside the trial. All six passed. The MySQL runs of the wheel and of `make`
missed the latency bound, with a p99 of 198 and 146 ms against baselines of 97 and 31 ms.

`examples/fleet.toml` and the trial's fleet file were validated in 28 variants each. 36 gave the expected result, and 20 were rejected with the key or the position.

## Campaigns at b3d1d53

| Campaign | First seed | Faults | Passed |
|---|---|---|---|
| Simulator | 9202000 | 497 | 60 of 60 |
| MySQL 8.4 | 9203000 | 213 | 24 of 24 |
| Recovery, simulator; MySQL | 9202500; 9204000 | | 30 of 30; 6 of 6 |

## Campaigns at a2f9cd8

| Campaign | First seed | Faults | Passed |
|---|---|---|---|
| Simulator | 9302000 | 459 | **59 of 60** |
| MySQL 8.4 | 9303000 | 202 | 24 of 24 |
| Recovery, simulator; MySQL | 9302500; 9304000 | | 30 of 30; 6 of 6 |

**Seed 9302051 deleted the only second copy of 26 writes.** The only replica was wiped, and the agent of its replacement was terminated. The clone finished without that agent. The planner, which had no
report of it, discarded the instance as one that "never joined", without a proof. For 5 s those writes were only on the primary. None was lost.

One replica, a wipe, and an outage of the recipient's agent for 7 to 11 s reproduce it with `replace_after = "5s"`. The discard preceded the replacement's catch-up in 11 of 11 runs, and the checker reported 2 of them.
The model missed it because its check of promise 3 skipped every instance whose record has no data.

## Campaigns at bf6f2e1

ebfedaf fixes that discard. The seeds are those of a2f9cd8.

| Campaign | First seed | Faults | Passed |
|---|---|---|---|
| Simulator | 9302000 | 453 | 60 of 60 |
| MySQL 8.4 | 9303000 | 201 | 24 of 24 |
| Recovery, simulator; MySQL | 9302500; 9304000 | | 30 of 30; 6 of 6 |

The failure of seed 9302051 depends on timing, so the short scenario is the better evidence. In 5 of 5 runs the finished clone was kept, and acked before its replacement had data.
It was then replaced although it was healthy, which [blocks a cluster without a spare host](history-checker.md#the-check-at-bf6f2e1).
