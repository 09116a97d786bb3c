# Writes with another server's GTID were taken for errant

**Found by** independent tests of failovers and of a DBA's routine work (models).

**Symptom.** `mysqlbinlog | mysql`, and the replay of our own exports, commit on the primary under a foreign UUID. A replica
that reported such a write before the primary was discarded, with no fault. After the loss of the primary, every holder
was errant, so the failover blocked, or promoted a lagging replica and lost the rows.

**Cause.** The history was the checkpoint, plus the primary's UUID, plus the primary's last report.

**Fix.** The record says which instances have followed the primary since the last failover (`has_followed_primary`). They
were free of a deposed tail when they attached, so what they gain is history unless it is disproved:

- it has the instance's own UUID;
- the primary is confirmed as read-only or fenced, or has reported a later transaction of its own, and lacks it;
- a barrier that was requested after the report lacks it. The planner records a difference between two reports, and
  requests that barrier only if it lasts 3 s. A barrier for each difference would void those that a resize waits for.

**Rejected.** A report of `Retrieved_Gtid_Set`: it keeps a deposed primary's tail across a change of source, and a clone or a batch has none.

**Checked elsewhere.** The tail cut refuses a tail with a foreign transaction after its first own one. One before it is
recovered, found errant and exported. No-ops are proved by their log entry, whatever their UUID. After a recovery, each member that
holds a GTID of the primary's UUID counts as a follower. A first version counted only those found attached, and lost writes in
4 of 2,000 model schedules, where a failover had fenced them before the loss of the store.

**Cost.** A foreign GTID that an administrator writes on a replica is found up to 3 s and one barrier later. A failover in that
time keeps it, or blocks. With more than K failures, a lost foreign write is exported as errant, but raises no `committed_writes_lost`.

**Tests.** `tests/model/test_foreign_gtids.py`. Random schedules from seed 900,000,000 have such writes.
