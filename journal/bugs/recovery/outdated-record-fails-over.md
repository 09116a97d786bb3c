# A cluster failed over with a record that was known to be outdated

**Found by** an independent test of host faults (a model).

**How it showed.** etcd returned with disks from before a growth, and the cluster was blocked. When the primary died, the block
ended, and a failover with the old `ack_set` lost about 1,100 writes.

**Cause.** The block was derived from current reports, and only the primary had a newer version.

**Fix.** The reconciler stores the mode `Recovering` before it sends anything, and keeps the report until the store has answered.
The compare-and-swap tells an outdated store from an outdated cache. A change of `ack_set` also gives every member a new summary,
so the old replicas reveal the old store although the primary has died first. Such a record may lack hosts, so a recovery without
a serving primary needs the fleet file.

**Cost.** The cluster has no failover until `adopt`.

**Test.** `tests/controller/test_outdated_store.py`
