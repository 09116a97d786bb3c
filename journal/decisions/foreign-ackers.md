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

## Sessions from memory

Queries left two holes. After a failed query the guard could not tell a foreign dump from a member's or from a purge. And no table shows a session's account, so the session of a dropped look-alike account passed for a member.

| Option | Result |
|---|---|
| Hold or fail each open until the query answers | Not built. It stops the members at the next rotation, and so all writes. |
| The peer address | Not built. A reader can run on a member's host. |
| A certificate or a secret of the receiver | Not built. Replicas of 0.5.0 send none, and reading it needs a query. |
| `KILL` from an account without `SYSTEM_USER`, which fails only for members | Not built. It needs another account, and a query. |
| **Read the session from the server's memory** | Chosen. It gives the command, the user, and whether the session had `CONNECTION_ADMIN` at its login. |

The checks by query described above are now the fallback. Members, purges and listings need no query, so failing closed delays only foreign readers.
The offsets differ between builds (the command is at 0x1934 in 8.4.2 and at 0x199c in 9.6.0), so they come from the code of exported accessors. Each must match exactly once, and the session must have the vtable of `THD`.

MySQL looks up a session's dynamic privileges by its account's name. A session of a dropped `ackctl_replica_9@'%'` could so inherit those of a later member.
The agent therefore kills the sessions of that name, except running dumps, before it grants the privileges.

## Without access to the sessions

With the memory read disabled and the guard's account locked, a foreign dump still began and acked.

| Option | Result |
|---|---|
| Fail the open after a failed query | Not built. A member does not reconnect after that error, and the open can belong to a purge. |
| Remember the threads of members | Not built. The server reuses a thread for another session. |
| Hold the open without a limit | Not built. The guard's login can wait for an account statement whose commit waits for the held member. |
| **Hold the open, and kill the server after 10 failed queries** | Chosen. While queries work, nothing changes. Otherwise the cluster fails over without a false success, as after any failure of the guard. |

A thread without a session used to take this path on x86-64 too, and now needs no query.

## What stays

- A server without the guard. Its cluster is `degraded`, and the agent's poll closes the gate.
- On aarch64, or if a compiler emits other instructions, the session of a dropped look-alike account still passes. No interface of MySQL gives these fields, and a guessed offset could refuse every member. More patterns can close this for a build, but none was available to test.
- Under `super_read_only`, the kill precedes the batch that creates the account. A look-alike account that replicates, is used and is dropped between the two is missed.

**Tests.** `tests/conformance/test_mysql_foreign_ackers.py`, on 8.4.2 and 9.6.0.
