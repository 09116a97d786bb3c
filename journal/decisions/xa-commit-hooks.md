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

`SET GLOBAL binlog_checksum` rotates under a lock that the guard's query needs. After 1 s the guard continues, and disconnects the owners of XA statements right afterward.
That leaves milliseconds, for a statement that only the superuser can run. Killing the primary instead seemed worse.

## On a replica

**Problem.** `XA COMMIT` passes `super_read_only`, and gets no acks there.

| Option | Result |
|---|---|
| A local semi-sync acker on each replica | The prototype cost up to 14% of the apply rate on every cluster, and adds semi-sync state that a promotion must end. |
| Suspend the log's sync, and parse the new bytes | The guard would need a cipher, and would parse every event in Python. Not built. |
| **Suspend the log's sync, and query `gtid_owned`** | One query for each commit group. An owner with the replica's own UUID is a client, which is disconnected. |

It cost a median 5% and 12% of the apply rate in two noisy runs, so it is not always on. The filter selects by descriptor number, so a rotation switches the check on or off. The agent asks for it once a serving replica has seen an XA transaction, remembers that in the
runtime directory, and from then on rotates before it opens a replica's gate. It switches the check off when a promoted server takes writes.

**What stays.** The first XA transaction that an instance sees can be committed there until the next poll, 0.5 s later. Only a check on every replica would close that.
The commit also still happens locally, so that copy is errant and the cluster is blocked as before.

**Tests.** `tests/conformance/test_mysql_skipped_xa_commit.py` and `test_mysql_xa_statements.py`. The first transaction is an expected failure.
