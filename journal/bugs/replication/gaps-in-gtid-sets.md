# A replica with a gap acked, and was promoted

**Found by** an independent test of failovers (a model).

**Symptom.** The log rotated while an `XA COMMIT` waited and the replicas reconnected. `Previous_gtids` of the new file omits
that commit, so they started behind it, and their next ack released it. The cluster stayed `ready`, and a failover lost the row.

**Cause.** An ack names a log position, but the planner took it to cover only the replica's GTID set.

**Fix.** `get_missing_set` has the gaps in the primary's UUID, and what a replica lacks of a checkpoint or barrier that it has
passed. Rule 9 requires these of a successor, and the guard refuses a candidate with any. A connected replica that keeps one
for 3 s is `incomplete` and is rebuilt, and the cluster is exposed if too few ackers have the transaction.
A gap that the primary has too, as after a `gtid_next` with a future number, is ignored.

**Rejected.** Denying every incomplete acker at once stops writes for a whole clone. They store what they ack, so K of them go on
until their replacements ack. No barrier passes with them, so they prove nothing.

**Cost.** One clone for each such replica, and one free host. Until the first has caught up, a failover needs the primary's log.
MySQL still reports that one commit as successful with fewer than K copies. If it has a foreign GTID, its absence shows only
at a barrier, about 10 s later.

**Tests.** `tests/protocol/test_incomplete_replicas.py`.
