# A reader of the log could ack commits

**Problem.** The plugin reads acks from any dump whose session has set `@rpl_semi_sync_replica`, and takes the dump's start position as its first ack.
An account with only `REPLICATION SLAVE` released a waiting commit with one request, on a primary without any replica. The agent noticed it at its next poll, if the session lasted that long.
[An earlier entry](mysql-limits.md) concluded that only a plugin or a proxy could refuse it.

| Option | Result |
|---|---|
| Withhold `REPLICATION SLAVE` from `root.cnf` | Not built. The accounts for change data capture could still ack, as a replica with the wrong option does. |
| Suspend the write of "Start binlog_dump" to the error log | Not built. A failed write does not end the dump, and the ack follows even if the session is killed. |
| **Suspend the open of the dump's first file, and fail it** | Chosen. The server checks the start position in that file before it calls the plugin. |

The filter cannot see a path, so it suspends each `openat` whose flags are exactly `O_RDONLY`. For a file of the binary log, the guard asks for the thread's user and variables.
A member pays one query for each new file. `SHOW BINARY LOGS` opens every file under a lock that a rotation needs, so only the first of consecutive opens from one buffer is checked.

The server compares the names of user variables without case and accents, and so does the guard.
It shows a session's user name, but not its account. A member is therefore a name all of whose accounts have `CONNECTION_ADMIN`, which `root.cnf` cannot grant.
A session that has passed once is not examined again, or a look-alike account would disconnect the ackers that its own `DROP USER` needs.

## What stays

The agent's poll still closes the gate and revokes the privilege in the first two cases.

- A server without the guard. Its cluster is `degraded`.
- The guard's query fails (event `reader_unchecked`). The guard then cannot tell a foreign dump from a member's or from a purge, so a refusal or an unlimited wait would stop all writes at the next rotation.
- An administrator creates a look-alike account, logs in before the agent locks it, drops it, and then starts a dump in that session. `performance_schema` and the process list have no column for a session's account or privileges.

**Tests.** `tests/conformance/test_mysql_foreign_ackers.py`, on 8.4.2 and 9.6.0.
