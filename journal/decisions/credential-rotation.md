# Rotating credentials without an outage

**Problem.** In 0.3.0 the daemons read their token and certificates once. Withdrawing one person's access meant a new shared
token and a restart of every daemon, and a restart of a primary's agent interrupts writes. Certificates could not be revoked,
and the database passwords derived from a secret that never changed.

The alternatives below were judged from their design, and not built.

## Tokens and certificates

| Option | Result |
|---|---|
| Keep credentials in the store, and push them to the agents | An agent needs them to reach a controller, and a lost store would lock everyone out. |
| Reload on a signal | One more step on each machine, and a machine that misses it fails only at the next phase. |
| Compare each file's inode, ctime and size at its use (chosen) | Copying the file is the whole procedure. |

A file can be read in mid-copy, and a key and its certificate do not arrive together. An unusable set therefore leaves the
previous one in effect. A reload alone withdraws nothing, because streams stay open for days. Open connections are checked
each second, and only those that the new files refuse are ended. Ending all of them would interrupt the leases.

A token file has a line for each holder, and a client sends the first. That gives both a token for each operator and the overlap
for replacing a shared one. Revocation lists are in `ca.pem`, so no setting or file is new. The cost is that etcd, which accepts
only certificates there, cannot share the file.

## Database passwords

Account statements are not logged, so each member changes its own accounts, and any two members may be a step apart. One step
from the old password to the new would refuse a replica that reconnects in between. MySQL's dual passwords permit three
phases: accept both, use the new one, discard the old one. The record holds the phase, and it advances when every member has
applied it, so a controller's restart or a failover resumes the rotation. The pinned certificates derive from the same secrets
and overlap in the same way.

| Case | Measure |
|---|---|
| A receiver keeps the password that it started with | The replicas reconnect, one at a time. |
| A reconnecting replica cannot ack while its dump thread scans the current log | The primary starts a new log first. At peak load that log grows by megabytes each second, so the next replica also waits until this one has received a transaction. |
| A clone's relays keep their secrets, and the clone copies the donor's accounts | A phase waits for running clones. A rotation during a clone of 3 hours takes as long. |
| A retained copy or restored files miss a rotation | The agent keeps 8 earlier secrets, tries them to log in, and then updates the accounts. |
| `ALTER USER` would wait for a backup or a long transaction of the applier | It is deferred. |
| `password_history` refuses a password that the account has already | The statement turns that policy off for ackctl's accounts. |
| `root` of an adopted server | Changed only if ackctl's password logs in, and not tried if a failed login could lock it. |

A rotation starts a generation, and a review found two features that took it for a resize:

- `cancel` declared `previous_spec`, which still was that of the last completed resize. It would have shrunk a grown cluster and lowered its K.
- The completion beside a failed replica ended the generation in the first phase, while the old passwords were valid.

The review also expected the check for long transactions to defer the update for ever on a replica whose applier has failed. On MySQL 8.4
that rotation passed both phase changes. An agent of 0.3.0 cannot confirm a phase that it ignores, because the controller ignores its reports.

This mechanism replaced the switch from the stored replication passwords of 0.2.0, so a running fleet of that release upgrades through 0.3.0.

## A rotation on a primary that lacks acks

A reading against the 8.4.8 source (`MYSQL_BIN_LOG::new_file_impl`) found that a log rotation waits for all prepared transactions, and ignores KILL.
The agent rotated on its control session. With a commit waiting for acks, it then could not admit the missing acker, so the stall was permanent (8.4.2).

A check for waiting commits would leave a race. The rotation now has its own session, which is closed after 0.5 s, and a restarted agent does not wait for
that thread. An acker can connect while the rotation holds the log's lock, on 8.4.2 and 9.6.0. Account statements and the TLS reload did not wait.

## Tests

One test runs the commands of the guide on a simulated cluster whose machines have their own files, under writes and during a
clone. Another rotates the passwords and master keys of an encrypted MySQL cluster under load, during a clone whose recipient is
then killed, and again while a copy is retained. Neither fails a write or repeats a clone. A third kills the primary's host as
the second or third phase begins. Latency during a rotation was not measured.

## Faults in the [trial](lab-campaigns.md#operating-an-encrypted-cluster-from-the-manual) of 0.4.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 2 | A revoked operator read only that no controller was available, because asyncio closes the connection without a TLS alert. | The error names the certificate as a possible cause. | Yes. |
| 3 | After any start in a cluster that had ever rotated, the status said "rotating the passwords (phase complete)". | It names what each instance has yet to do. | Yes. |

The guide's test once read the status while the controller replaced its streams from the retired authority, and saw no clone. It now waits for the report.
