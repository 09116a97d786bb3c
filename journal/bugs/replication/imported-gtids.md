# The rows of an imported dump were only on the primary

**Found by** an independent test of a DBA's routine work (a model).

**Symptom.** By default, a dump sets `sql_log_bin = 0` and `gtid_purged`. The cluster stayed `ready`, and a failover lost every imported row.

**Cause.** Only a disconnected replica was compared with the primary's purged set.

**Fix.** Purged GTIDs of a foreign UUID that neither the checkpoint nor an acker has expose the cluster. Each replica
without them is [incomplete](gaps-in-gtid-sets.md), and is cloned again from the primary.

A dump sets its GTIDs first, so a clone during the import would have them without all rows. A writable server on which
`gtid_purged` was set therefore ends and refuses clones while a client's session has `sql_log_bin = OFF`.
The first version also counted the agent's own assignments, as after batches, which an independent test (a model) noticed.

**Cost.** Every replica is cloned again. The primary refuses an old replica that reconnects meanwhile, which can stop writes until
the first clone ends. A primary that is lost before its next report [leaves no evidence until it returns](../failover/unreported-import.md).

**Tests.** `tests/protocol/test_incomplete_replicas.py`, `tests/conformance/test_mysql_import.py`.

**Later.** Partly superseded by [a later decision](../../decisions/restricted-administrator.md).
