# A skipped XA COMMIT succeeded with fewer than K copies

**Found by** an independent test of failovers (a model). **Partly fixed.**

**Symptom.** The log rotated while an `XA COMMIT` waited and the ackers reconnected. The commit succeeded, and no replica had it.

**Cause.** A rotation waits only for commits with an XID event. `Previous_gtids` omits any other, and an ack of a later position releases it.

**Fix.** The first status read after a rotation compares the owned GTIDs with the first GTID of the new file, and disconnects the clients of
earlier ones. If all replicas have been connected since before the rotation, such a commit gets 0.25 s for its acks. An open gate with fewer
than K ackers is polled every 10 ms. On an idle primary, only a marker can cause the later ack, and a status read precedes each marker.

The number of a tagged or foreign GTID does not tell its file. The owner of one is disconnected if it runs an XA statement, owned that GTID at the first read after the rotation,
and the server's first commit in the new file has not ended. `gtid_owned` has no separator before a UUID, whose first digits had also been read as part of a session ID.

**Not built.**

- A login check in `init_connect` does not run for replicas, which need `CONNECTION_ADMIN` to pass a closed gate.
- Accounts that admit one login, or receivers that do not reconnect, would make each broken connection stop writes until two agents have acted.
- Replication by file position skips nothing, but a change between it and GTIDs needs a stopped applier and endangers the relay log.

**What stays.** The rotation, the reconnection and the ack can all fall between two polls: 0.1 s under load, or longer without an agent.
The replicas skip the commit in every case, so [the gap](../replication/gaps-in-gtid-sets.md) still costs clones.

**Cost.** An `XA COMMIT` at the end of a file loses its connection if a replica is disconnected, or if its acks take over 0.25 s.
With a tagged or foreign GTID, so can one at the start of a file, or one that runs while the agent starts.

**Test.** `tests/conformance/test_mysql_skipped_xa_commit.py`. The case without a poll is an expected failure.

The search for XA statements failed with error 3699 beside a long statement with many words `xa`, which would have failed that status read. It now tries only the first.

**Later.** [The guard](../../decisions/xa-commit-hooks.md) has replaced this mechanism.
