# Two ways for an XA COMMIT to succeed without a copy

## At a rotation

**Problem.** The [poll for skipped commits](../bugs/xa/skipped-xa-commit.md) left 0.1 s, and the replicas skipped the commit in every case, which cost a rebuild of all of them.

The guard now suspends the creation of the next file until no logged commit owns a GTID. MySQL computes `Previous_gtids` afterward.

| Timeout | Result |
|---|---|
| 0.25 s, as in the prototype | A slow ack disconnects a client. An acker that reconnects still skips the commit. |
| None | The server holds the lock of the log's index, which a connecting acker needs. Without an agent, writes would hang. |
| **10 s, and the agent releases the commit first** | The guard reports the delay, and a replica that is connected but not counted makes it a blocked login. The existing release then ends the commit, and nothing is skipped. |

A GTID from `gtid_next` is owned before it is logged, so its session is awaited only in an XA statement or in the wait for acks. Appliers are never awaited.

`SET GLOBAL binlog_checksum` rotates under a lock that the guard's query needs. The first design continued after 1 s and disconnected the owners of XA statements
afterward, which left milliseconds. Now a failed query falls back to [the counter](#the-counter): the log rotates if no XA statement runs, and otherwise the guard
retries until the timeout and then kills the server. Killing it without the counter would turn every such `SET` into a failover.
The fallback does not wait for other statements that lack an XID event, such as `FLUSH` and `ANALYZE TABLE`.

Failing closed made a blocked login fatal. Each connection of an agent ends the guard's sessions, and a `CREATE USER` that then rotated the log held the ACL lock.
Beside an `XA COMMIT`, a healthy primary stalled for 10.8 s and was killed, on 8.4 and 9.6. The guard now logs in after each probe that finds it without a session, and both statements succeed.

## On a replica

**Problem.** `XA COMMIT` passes `super_read_only`, and gets no acks there.

| Option | Result |
|---|---|
| A local semi-sync acker on each replica | The prototype cost up to 14% of the apply rate on every cluster, and adds semi-sync state that a promotion must end. |
| Suspend the log's sync, and parse the new bytes | The guard would need a cipher, and would parse every event in Python. Not built. |
| **Suspend the log's sync, and query `gtid_owned`** | One query for each commit group. An owner with the replica's own UUID is a client, which is disconnected. |

It cost a median 5% and 12% of the apply rate in two noisy runs, so the first design switched it on only after a replica's first XA transaction. That left 0.5 s, and a failed query let the commit pass.

These ways to close the window without touching ordinary commits were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| Stop the applier at the first `XA PREPARE` | It makes no system call of its own and needs no privilege. A filter fails it only if it removes the rows. |
| Exhaust the replica's own GTID numbers | That range would enter `gtid_executed` for good, and the server could not be promoted. |
| Give clients an unusable `gtid_next` by `init_connect` | It also fails a reader's `BEGIN`, and a reset of the connection clears it. |
| Check every nth sync | A prepare and a client's commit fit in two consecutive groups. |
| Write MySQL's flag that blocks XA during a clone | It changes the server's memory, and the block has a timeout. |

## The counter

MySQL counts the running `XA PREPARE`, `XA COMMIT` and `XA ROLLBACK` statements in `Clone_handler::s_xa_counter`, from before their logging until after their commit.
The program exports that symbol on 8.4 and 9.6, and the guard already reads the server's memory. A sync with a count of 0 therefore continues without a query.
Without the symbol each sync is queried, which is slower but as safe. If the query fails for 10 s, the guard kills the server.

So the check is always on. A server starts with it, and needs no agent to keep it. The filter selects by descriptor number, so only a rotation switches it:
one just before a primary becomes writable, and one before a former primary gets a source. A rotation after the promotion could block behind a commit that waits for acks.

## Cost

Each commit group of a replica makes one suspended call. `python -m benchmarks.mysql_guard --rounds 8 --seconds 2 applier` gave a median ratio of 0.997 (0.83 to 1.24) at 3,500 transactions/s,
on four cores of a machine with a load average of 120. An earlier run of five rounds, beside tests on the same cores, gave 0.81 (0.65 to 1.17). Neither resolves a few percent.

## What stays

The commit still happens locally, so that copy is errant and the cluster is blocked as before. A replica that catches up without fsyncs has no sync to suspend.
Its gate is closed, which leaves accounts with `CONNECTION_ADMIN`, one of the privileges that can bypass the acks.

**Tests.** `tests/conformance/test_mysql_skipped_xa_commit.py` and `test_mysql_xa_statements.py`.
