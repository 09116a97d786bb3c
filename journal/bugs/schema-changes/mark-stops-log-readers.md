# The mark of renumbered rows stopped the readers of the log

**Found by** an independent test of the clients (a model). No release has this bug. **Partly fixed.**

**Symptom.** After [a mark](renumbered-rows-differ.md), python-mysql-replication 1.0.17 could not read from any member, even from a new snapshot. Every reader that resumed by GTID got error 1236.

**Cause.** The mark was a tagged GTID. It stays in `gtid_executed`, and changes the encoding of `Previous_gtids` in every later file. A source also refuses each reader that lacks a GTID of `gtid_purged`.

**Fix.** The mark has no tag. Its UUID begins with `acc00000-0000-`.

**What remains.** Error 1236, until the reader has a new snapshot or the mark in its GTID set. That refusal is what keeps a replica with other rows from counting, and it is right for a reader that has numbered the rows itself.
It is needless if the numbers are equal. MySQL logs no transaction with an executed GTID, and `gtid_purged` cannot shrink. A logged mark would reach the replicas too, so it needs a new rule of the protocol, which was not built.

**Tests.** `tests/conformance/test_mysql_mark_and_readers.py`, in which the resumption is an expected failure.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
