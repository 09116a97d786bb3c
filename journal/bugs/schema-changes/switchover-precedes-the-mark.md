# A switchover preceded the mark of a renumbering

**Found by** a review of the documented limits (a model).

**Symptom.** An `ALTER TABLE` that [numbered rows differently](renumbered-rows-differ.md) ran just before a switchover. The new primary had other numbers than the client had read, and the cluster was `ready`.

**Cause.** The check runs every 0.5 s, and skipped the rest of the log once the server was read-only. The statement was therefore also missed for good if that primary became writable again, as after a rollback or a release of commits.

**Fix.** A server that has been writable gets a final scan under `super_read_only`, and can be marked until its receiver starts. A read-only primary confirms its role only after that scan, or if `Com_alter_table` shows that none is needed.
The target then lacks the mark, so the switchover is rolled back.

**Rejected.** A scan inside the change to read-only: its timeouts would end sessions, and a cancellation would skip it. Waiting for a scan that fails: with the log's key on a key server, no switchover would ever succeed.

**Cost.** One more query in a demotion. After a new `ALTER TABLE`, writes also wait for the scan, at most until the rollback after 5 s.

**What remains.** A failover does not wait for the primary's agent, so a crash within 0.5 s of the statement keeps the replica's rows. The replicas cannot decide instead without the primary's snapshot of the columns,
and once the primary is lost no copy has the acknowledged numbers. If it returns, it [examines the rest of its log](table-lock-postpones-the-mark.md) before it can rejoin.

**Tests.** `tests/conformance/test_mysql_final_scan.py`, in which the crash is an expected failure, and `tests/agent/test_unexamined_log.py`.

**Later.** Partly superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
