# XA COMMIT succeeded on a former primary

**Found by** independent tests of the clients' history, of failovers and of clients (models).

**Symptom.** A transaction manager repeated `XA COMMIT` where it had prepared the branch, or a pool used a session that a switchover had kept.
The commit succeeded without an ack. The copy was rebuilt as errant, and the branch stayed prepared everywhere else.

**Cause.** `XA COMMIT` needs no privilege and ignores `super_read_only`. The former primary kept its gate closed for only 1 s after a switchover,
and not at all after a restart.

**Fix.**

- A file marks a server that has been a primary. As a replica it keeps its gate closed until the branches that it then holds are resolved.
  It acks meanwhile, and its status has a warning.
- The sessions that a switchover has kept end when the first XA transaction arrives.
- An `XA COMMIT` that a replica logs under its own UUID enters `lost_set`, which keeps the copy and blocks the cluster.

**What stays.** A client can still commit a branch on a replica that serves reads: at any replica's address, as an administrator behind the closed
gate, or on a kept session within one poll of the cluster's first XA transaction. I found no way to refuse it. The only lock that the
statement takes is the commit lock, which the applier needs too, and closing each replica while any branch is prepared would end all reads
under XA load.

On 8.4.2 and 9.6.0, an account with only `SELECT` committed a branch on a replica under each of these: `transaction_read_only`, `autocommit = 0`,
`xa_detach_on_prepare = OFF`, `require_row_format` and the smallest log caches. A transaction that `init_connect` opens refuses it only until
the session's first `COMMIT`. Semi-sync on the replica blocks its applier.

Such a commit went unreported if the server restarted before the next poll, or if 20 other local transactions preceded it. The stored state now names
its incarnation, and each poll continues where the last one ended.

For the same reason, a switchover still ends all sessions once XA has been used, even if no branch is open. A build that kept them unless a branch was prepared
gave an idle session its error 1290. In 3 of 3 runs, such a session then committed the successor's next branch without acks, so that change was dropped.

**Cost.** An abandoned branch keeps a former primary from serving reads.

**Test.** `tests/scenarios/test_mysql_xa_commits.py`. What stays is an expected failure in `tests/conformance/test_mysql_xa_statements.py`.

**Later.** Partly superseded by [a later decision](../../decisions/xa-commit-hooks.md).
