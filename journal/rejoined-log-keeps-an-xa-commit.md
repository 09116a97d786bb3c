# A rejoined primary kept a discarded XA COMMIT in its log

**Found by** an independent test of the core (a model).

**Symptom.** The log rotated while an `XA COMMIT` waited, and the primary crashed. It rejoined without a clone, and sent that commit to log readers
although the successor had rolled the branch back.

**Cause.** [`Previous_gtids` omits the commit](skipped-xa-commit.md). Neither the search for a tail nor MySQL's recovery read the earlier file, so the copy was not errant.

**Fix.** If neither the last file nor its header has the start of the tail, the search continues in the previous file with a transaction of the server.
`XA COMMIT` and `XA ROLLBACK` at its end are exported and cut with the rest. One that the storage engine has committed keeps its GTID, which makes the copy errant.
The first version needed an empty last file, and missed the usual case of a marker in it.

Adding the GTID to `gtid_purged` was rejected: a second failover could make it history, which this copy would then lack unnoticed.

**What stays.** A copy that restarts without an order to cut, as when no controller connects for 10 s, keeps the statement in its log.
So does one whose cut is refused, if the rest of its tail consists of markers.

**Test.** `test_xa_commit_before_a_rotation_is_cut_from_the_log`.
