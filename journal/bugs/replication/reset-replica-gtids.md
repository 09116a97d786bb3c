# A replica whose GTIDs were reset counted as healthy

**Found by** an independent test of a DBA's routine work (a model).

**Symptom.** After `RESET BINARY LOGS AND GTIDS` on a replica, the cluster stayed `ready`, and the next failover left no writable
primary.

**Cause.** Nothing compared a connected replica's set with the checkpoint.

**Fix.** Such a replica is [incomplete](gaps-in-gtid-sets.md), and is rebuilt.

**Cost.** One clone.

**Test.** `tests/protocol/test_incomplete_replicas.py`.
