# A switchover overtook an XA statement

**Found by** an independent test of failovers (a model).

**Symptom.** Under XA load with slow fsyncs, a switchover made the former primary errant, so it was rebuilt.

**Cause.** `XA PREPARE` and `XA COMMIT` pass `super_read_only`, and the closure of the gate does not stop one that is in its fsync. It did not wait
for acks yet, so the agent confirmed a set without it. Root's sessions could also begin such a statement later.

**Fix.** On a read-only primary that has seen XA, a running XA statement counts as a waiting commit, and the gate ends privileged sessions too.
After a release the driver waits for the exit of the killed XA statements.

**Cost.** With XA in use, a switchover ends the administrators' sessions on the old primary.

**Test.** `tests/conformance/test_mysql_xa_statements.py`.
