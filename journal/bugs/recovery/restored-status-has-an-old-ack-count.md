# After a restore, the status had the backup's K

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Until `adopt`, the status and `cluster_required_acks` showed K=2, while the primary waited for one ack.

**Cause.** K came from the record, which was older than the servers.

**Fix.** A primary's observation has the K of its server. The status of a cluster that is not managed shows that of the primary with the latest version.

**Cost.** One more field in a primary's observation.

**Still open.** While no primary is observed, the status has the record's K. A test of this fix (a model) showed that with a primary that was created after the backup, because a controller observes only the instances of its record.
No fix was built: an unknown `ack_count` would break programs and the command of 0.4.0, which require a number. The test has an expected failure.

**Test.** `tests/controller/test_confirmed_ack_count.py`, `tests/agent/test_observed_ack_count.py`
