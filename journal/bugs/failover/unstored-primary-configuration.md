# A primary that could store no configuration counted as healthy

**Found by** an independent test of host faults (a model).

**Symptom.** The primary's state volume was full. After one replica's restart, writes stopped for good.

**Cause.** The primary could neither admit the replica nor lower K, and only replicas were checked for failed configurations.

**Fix.** Such a primary is unhealthy. If its gate is closed after 3 s and the replicas form a quorum, the cluster fails over.

**Cost.** Writes stopped for 10 s in one run, and for 17 s in one that needed a clone.

**Test.** `tests/protocol/test_unwritable_primary.py`.
