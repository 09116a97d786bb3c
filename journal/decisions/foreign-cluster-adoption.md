# Adopting a foreign MySQL cluster

## Problem

The driver assumed that it had created the server: its accounts, paths, certificate and process. The agent also
corrects a wrong role by closing the write gate, which fails writes. So a foreign server cannot simply be given a
configuration.

## Decision

Separate steps bring each server into exactly the state that its role describes, and only then does a supervisor see
it. `take_over` checks this with the supervisor's own `find_differences`, and refuses rather than close the gate. The
record is then built by the code that handles a lost store, which already starts exposed. The planner did not change.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Login | A file on each database host, read by its agent. | Through the API: the password would pass the CLI, the controller and possibly the store. |
| Accounts and marker table | Unlogged, on every server. | Logged on the primary: an account statement that waits for acks blocks every login, including the replica that is moving. |
| Record | Stored first, blocked. It reserves the name, secret and numbers, so a retry resumes. | Stored last: an `apply` of the same name would create `NAME-1` over the half-adopted directory. |
| Option file | Append the fenced options. | Replace it: loses `[client]` groups. `!include`: depends on a file that deletion removes and other users cannot read. |
| Files | Links, plus per-server options. | Moving them needs a restart. |
| `server_id` | Kept, unless it is a duplicate. | Renumbering all: the source keeps an ack under the old ID, so at K=2 one replica could count twice. For a duplicate that window remains, and the barrier covers it. |
| Privileged accounts | A blocker, with `--admin-account`. | A warning: ackctl cannot tell an application from an operator, and a bypass breaks the gate silently. |
| Durability settings | First. | Last: moving a needed acker could then trigger the fallback to async that the adoption is meant to remove. |

These alternatives were rejected by reasoning; none was built.

## What a restart by the former service needed

The incarnation is the server UUID, which the agent renewed only before its own starts. A restart by the old service
would have kept it, and a replica that lost its relay log would still have counted as a holder. The agent now writes
the next UUID each time it connects to an adopted server, before it reports the current one. The same restart appends
to the old error log, whose earlier shutdown messages would count as exposures, so the agent skips to the last start.

## Measurements

`pytest tests/adoption -rP`, MySQL 8.4, closed-loop clients, on a 32-core machine shared with other test runs (load
average 14 to 50). The figures show the order of magnitude only. No write failed in any adoption.

| Cluster | Longest write during the adoption, per run |
|---|---|
| 1 replica, K=1 | 1.00 s, 0.99 s, 1.00 s |
| 2 replicas, K=2 | 0.41 s, 0.10 s, 0.10 s |
| 2 replicas and an unlisted acker, K=1 | 0.93 s, 0.22 s, 0.05 s |

In two traced runs, all steps together took 1.4 and 1.8 s. The stall with one replica begins at its move, although the receiver is back
within 60 ms. It matches the 1 s poll of the source's ack receiver, which does not watch the new socket until then.
The 0.93 s run was not traced.

## Why each finding blocks or warns

| Finding | Result |
|---|---|
| Finite ack timeout, `wait_no_replica=OFF`, `AFTER_COMMIT` | Corrected. |
| `sync_binlog`, `innodb_flush_log_at_trx_commit`, `binlog_error_action`, `binlog_order_commits` | Corrected. The first two add fsyncs to each commit. |
| `relay_log_recovery=ON`, a writable replica, duplicate server IDs | Corrected. |
| An unlisted replica that acks, or that shares a replica's account | Disconnected, and its account is locked. Other readers of the log stay. |
| An option that ackctl fixes, such as `replica_net_timeout` | Corrected, and listed by name. |
| An option that cannot be kept: `init_file`, `init_replica`, a secret, a repeated `performance_schema_instrument`, or one that `mysqld` would reject | Blocker. |
| A replica whose settings differ for applications | Blocker. |
| Errant GTIDs | Blocker. Reconcile the replica, or omit it. |
| An account with `SUPER`, `CONNECTION_ADMIN`, `SYSTEM_VARIABLES_ADMIN` or `SESSION_VARIABLES_ADMIN`, also through a role | Blocker, except for `root@localhost` and the login. Revoke it, or pass `--admin-account USER@HOST` if no application uses the account. An open session keeps a revoked privilege, so reconnect its clients. |
| A replication account that can also write | Blocker, because locking it could fail writes. |
| K above 2, semi-sync disabled, the `master` and `slave` plugins | Blocker. |
| No GTIDs or auto-positioning; a filtered, delayed, chained, stopped or multi-source replica; a log format other than `ROW`; encrypted logs | Blocker. |
| No option file, fencing options on the command line, an error log that is not a file, a plugin that only an option loads | Blocker. |
| `performance_schema=OFF` | Blocker, because a promotion could hang on a partly received transaction. |
| A replica with `PRIVILEGE_CHECKS_USER` | Blocker, because its applier could stop at the first marker. |
| A generated certificate together with `REQUIRE X509`, `ISSUER` or `SUBJECT`, or with an `ssl_cipher` that has no ECDSA cipher; your own certificate under the default name `server-cert.pem` | Blocker, because clients could not connect once the certificate is replaced. |
| Tables outside InnoDB | Blocker, because a clone copies them without their rows. |
| X Protocol sessions | Blocker, because the write gate cannot disconnect them. An idle X plugin is a warning: the next start disables it. |
| A socket or PID file under `/run` | Warning. The server cannot restart if its service or a reboot has removed that directory. |
| A replica with other options than the primary | Warning. It keeps each until you change that option in the spec. |
| An option whose value is an absolute path | Warning. It stays with its server; declare it for new replicas. |
| Another account with `REPLICATION SLAVE` | Warning. |

## The adoption, checked against the source

Another model that had written none of it read `agent/adoption/`, `core/foreign/`, `window_proxy.py` and
`catch_up.py`. Each row below was reproduced on a local fleet or a server of 8.4.2. The regression tests pass on 8.4.2
and 9.6.0, and those that need a server fail on the previous code.

### Safety

| Path | Observed | Fix |
|---|---|---|
| The operator clears the `gate_bypass` blocker with `REVOKE`, as the report says | A session from before the `REVOKE` survived the closed gate. Its insert waited 8 s and got OK with no replica, when the agent released commits for a clone. Same for `SUPER` and `CONNECTION_ADMIN`. | Closing the gate kills every session whose account now lacks the privilege, is locked or is gone. |
| The agent stored an adopted server's next UUID in `auto.cnf` | Two starts by the former service from one disk snapshot had the same UUID. The second has an old disk and is the same incarnation to the controller. The loss that follows from this was not run. | The agent deletes `auto.cnf`, and mysqld generates the UUID. |

MySQL does not show a session's privileges, so adoption cannot detect the first case, and a cluster that ackctl created
has it too. The gate reads direct grants only: an administrator with a role is disconnected once and can log in again.
A snapshot taken between a start and the agent's connect still holds that run's UUID.

### Stalled or refused writes in an adoption

| Setup | Observed | Fix |
|---|---|---|
| The channel permits only an RSA cipher | The login test passed, but the receiver never reconnected: the cluster's key is ECDSA. All writes hung, with no gate. | The move resets the channel's TLS and bind options. |
| A replica is taken over and restarts before the primary's `take_over` | It stayed fenced, so the repeated command timed out in `pass_barrier`, with no way to finish. | Once a replica is taken over, a repeat has no barriers. The record starts exposed in any case. |
| The server permits only an RSA cipher | After `prepare`, no TLS client could connect. | Blocker. |
| `REQUIRE X509` with MySQL's generated client certificate | The adoption succeeded, and new logins failed. | Blocker. |
| The operator's certificate is named `server-cert.pem` | It was replaced as generated, and verifying clients failed. | Blocker, by the certificate's issuer. |
| `PRIVILEGE_CHECKS_USER` with rights on the application's database only | The adoption succeeded, and the applier stopped. | Blocker. |
| `performance_schema = OFF` | The adoption succeeded. With that option, a promotion after a partly received transaction hung for the 120 s of the test. | Blocker. |
| The directory of `pid_file` is removed, as systemd does with `RuntimeDirectory` | The only replica never restarted, and the gate stayed closed while a clone ran. | A warning. The agent's user cannot create a directory in `/run`. |
| The receiver is stopped, as after an agent's death inside `move_replica` | The repeated command reports a blocker. | None. The page names `START REPLICA`. |

From the source only: `prepare` sets `wait_no_replica = ON`, which ends a fallback to async at once. If no replica acks
yet, commits wait from then until the first move.

### Suspicions that were wrong

- The proxy listens on 127.0.0.1 only. In one run, the agent of a catching-up replica was paused and then killed amid
  transactions of 20 MB. The gate never closed, and the receiver resumed on a new port. When the only acker's host died,
  that replica became the acker with a direct source, and killing its agent then stopped no write. The checker passed.
- An adopted channel lacks `GTID_ONLY`. Its 2,362 acknowledged, unapplied rows survived a SIGKILL with the primary gone.

### The 9.x source

The repository was too large to fetch, so single files came from Percona XtraBackup's copy of a 9.x tree, whose exact
release is unknown; the clone's throttle is from another commit there, of unknown series.
Read: the wait, ack and fallback paths of the semi-sync source plugin, its ack receiver, the replica
plugin, and the clone plugin's throttle and status. They match 8.4 where the driver depends on them: `minAck` still has
the defect that limits K to 2, a shutdown still releases waiting commits, and the clone's rate is still converted in the
same expression. The 9.x server core and InnoDB's side of a clone remain unread. The manual's pages on privilege changes
and clone limitations were seen only as excerpts.

## Faults in the [trial](lab-campaigns.md#operating-an-encrypted-cluster-from-the-manual) of 0.4.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 9 | An adoption with four ackers at K=2 stalled writes for 0.8 s, with a current log of 50 MB. The marker after a move needs only K acks, so it does not wait for the moved replica's scan. | The primary rotates its log in `prepare`. | The longest write took 0.14 s, with a log of 18 MB. |
| 10 | After an encrypted cluster was released, adopted and released again, the reported command failed with "Check keyring fail". The adoption had stored the resolved program, but the keyring's manifest is beside the link. | It stores `argv[0]` if that has a manifest. With only that change the agent could not restart the server, because `--help` through the link fails to load the component. It now asks the resolved program. | The agent's restart and the reported command both worked. |
