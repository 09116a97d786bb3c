# After a restore, the status had the backup's K

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Until `adopt`, the status and `cluster_required_acks` showed K=2, while the primary waited for one ack.

**Cause.** K came from the record, which was older than the servers.

**Fix.** A primary's observation has the K of its server. The status of a cluster that is not managed shows that of the primary with the latest version.

**Cost.** One more field in a primary's observation. While no primary is observed, the status still has the record's K.

**Test.** `tests/controller/test_confirmed_ack_count.py`, `tests/agent/test_observed_ack_count.py`
