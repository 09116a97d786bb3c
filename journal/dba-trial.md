# A trial in a DBA's role

A model that had not written the code operated a MySQL cluster from the README and the docs, and read the source only to
fix what it had found. This was a trial by a model, not by a user. The bar was that nothing fails a write or discards a
healthy copy, and that no command gives a wrong or misleading answer.

## Setup

- Three MySQL 8.4.2 servers were set up by hand with MySQL's defaults, GTIDs and semi-sync. The data grew from 0.4 to 1.5 GB.
- Eight agents and two controllers on SQLite ran from the files in `deploy/settings`, with mutual TLS, as an unprivileged
  user on loopback addresses. systemd was not used. Two values left their defaults: `removal_retention` and `port_range`.
- HAProxy 2.6 ran the example configuration with `check-ssl`, beside `ackctl haproxy`.
- Eight pooled connections committed 200 transfers a second, and logged each outcome. They repeated a transaction after
  error 1290 or a failed login, as the docs say. Two readers checked that the balances summed to 0. For the last 13
  minutes, one more writer opened a new connection for each of its 5 writes a second, and repeated nothing.
- Everything shared 6 cores of a busy machine, so no duration here is a performance figure.

## Results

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

## Faults and their fixes

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 1 | With `skip_name_resolve=OFF`, which an adoption keeps, the relay's login over loopback matched `ackctl_clone@localhost`. It lacked `BACKUP_ADMIN`. | Grant it, also to the accounts of 0.2.0. | The second adoption and a growth succeeded. |
| 2 | The status showed only the recipient's error 1158, and not the donor's refusal. | The recipient reports the relay's error. | Only in a simulator test. |
| 3 | The backup lock blocks account statements. The new replica was "unhealthy", and due for replacement. | The agent defers the change, and the reason is `awaiting_backup`. | Both copies waited and joined. The reason has only a planner test. |
| 4 | A large transaction stopped the count of applied transactions on all replicas, so a clone seemed faster. | A catch-up is not judged while the donors lag too. | See below. |
| 5 | A replica that refused readers for its settings was `serving`. | The state `withheld`. | Only in a test. |
| 6 | A drain was `degraded` while a successor started. One slow second was reported as "cannot catch up". | A replacement counts as a resize. The message says "is falling behind". | The first only in a test. |
| 7 | A replica was detached in the middle of a transaction, and MySQL's shutdown waits 60 s for the rest. | Roll that part back before each shutdown. | The four restarts that were timed took 3 to 4 s. A test forces the partial transaction. |
| 8 | A restart that waited for a hold said that it waited for a barrier. | It names the hold. | Only in a test. |
| 9 | `ackctl haproxy` trusted a record without members, and removed every server until the adoption. Pooled connections hid this. | It removes no server while the record may be outdated. | Failed connections fell from 29 to 0. |
| 10 | After a restore, the writes were `unavailable` and the primary `fenced`, at 200 commits a second. | They are `unknown` and `unverified`. | Only in a test. |
| 11 | A deleted cluster had `unavailable` writes, and a released one 0 commits a second. | They are `inactive` and unknown. | Only in tests. |

For fault 4, the repetition updated all 600,000 rows just before the growth. The two copies were kept for about 90 s
instead of 20 s. They then still trailed the donors by a growing backlog for a whole sample, and clones replaced them in 30 s.
That is the fallback's purpose, but it remains an estimate: the remaining duration of one transaction is unknown.

## Later fixes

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

| Message | Now |
|---|---|
| A host was `unreachable` in the first second after its declaration. | It is `connecting`. |
| The adoption listed `gtid_mode` as corrected when it had ackctl's value. | Only other values are listed. |
| A dry run of `restart` showed 0 blocked clusters during `settings_differ`. | The dry run keeps the observed settings. After a restart it keeps those of a replica that has not served since its start. |
| A drained replica "lags by 1.9s, with max_replica_lag=2s". | The message adds the lag at which it accepts readers again. |

## What remains

- A switchover does not wait for other jobs of short transactions. A hold on a replica delays it.
- Updates of 300,000 to 600,000 rows delayed other commits by up to 11 s, and failed none.
- The adoption's fleet table has harmless `loose_` options for variables that a session has set.

## Installs and fleet files

A built wheel and a git URL were installed in fresh virtual environments outside a checkout. Neither has `examples/`, so each
ran `ackctl lab run` on a copy of `demo.toml`.

| Engine | Install | Result |
|---|---|---|
| Simulator | Wheel, git | All promises kept, and no failed write. |
| MySQL, on the cores that the trial's cluster used | Wheel | No acknowledged write lost, but 10,614 of 47,085 writes failed. The cause was not examined beyond the overload. |
| MySQL, after that cluster had stopped | Wheel, git | No failed write. Both missed the latency bound, with a p99 of 1,115 and 258 ms against baselines of 8.7 and 7.4 ms. |

Two fleet files were validated in 28 variants each, with other encodings, line endings and typing errors. 37 gave the expected
result. The other 19 were invalid TOML or invalid values, and were rejected with the key or the position.
