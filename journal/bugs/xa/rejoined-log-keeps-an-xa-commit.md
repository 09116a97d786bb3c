# A rejoined primary kept a discarded XA COMMIT in its log

**Found by** an independent test of the core (a model).

**Symptom.** The log rotated while an `XA COMMIT` waited, and the primary crashed. It rejoined without a clone, and sent that commit to log readers
although the successor had rolled the branch back.

**Cause.** [`Previous_gtids` omits the commit](skipped-xa-commit.md). Neither the search for a tail nor MySQL's recovery read the earlier file, so the copy was not errant.

**Fix.** If neither the last file nor its header has the start of the tail, the search continues in the previous file with a transaction of the server.
`XA COMMIT` and `XA ROLLBACK` at its end are exported and cut with the rest. One that the storage engine has committed keeps its GTID, which makes the copy errant.
The first version needed an empty last file, and missed the usual case of a marker in it.

Adding the GTID to `gtid_purged` was rejected: a second failover could make it history, which this copy would then lack unnoticed.

**Without a cut.** A copy that restarted without an order to cut, or whose cut was refused, kept the statement in its log and the branch prepared. Before the first status,
the agent now searches the ends of the last 16 files for the `XA COMMIT` or `XA ROLLBACK` of each prepared branch. If the server lacks that GTID, the agent runs the statement under it,
as recovery does for the last file. Cutting it was rejected: before the start, nothing shows whether the storage engine has committed it.

**Cost.** The log has that statement twice, with one GTID. If the successor lacks it, the copy is errant and is cloned again.

**What stays.** A log whose key is on a key server is not searched.

**Tests.** `test_xa_commit_before_a_rotation_is_cut_from_the_log` and the two tests of a restart after it.
