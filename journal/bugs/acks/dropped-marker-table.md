# After `DROP DATABASE ackctl`, no new primary opened its gate

**Found by** an independent test of a DBA's routine work (a model).

**Symptom.** The cluster stayed `ready`, and the next failover left no writable primary.

**Cause.** A gate opens only after a marker commits, and the drop had reached every copy.

**Fix.** A marker that finds no table creates it again, as a logged statement that waits for its acks.

**Cost.** One failed marker. Until a marker is due, the table stays absent.

**Test.** `tests/conformance/test_mysql_drift_repair.py`.
