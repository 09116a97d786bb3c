# A cancelled deletion left the primary down after an upgrade in place

**Found by** a review of the [recovery with the crashed series](upgrade-of-crashed-files.md) (a model).

**Symptom.** After `delete`, an installation of MySQL 9 over 8.4 and `cancel`, the primary stayed `down` until 8.4 was installed again.

**Cause.** The deletion shut the replicas down but killed the primary, because a shutdown reports success for commits that wait for acks.
Only the series that crashed may recover such files.

**Fix.** The agent first demotes the primary with the transition of an ordinary fence, which releases waiting commits behind the closed gate.
It then shuts it down like a replica. It still kills a primary that is deposed, has a tail order, does not close its gate in 2 s or fails the demotion,
and one to which it has no connection, as just after its own start.

**Cost.** The primary's stop takes a shutdown. Five deletions of a small cluster under load took 1.4 to 3.6 s, and the cancellations lost none of 13,895 acknowledged writes.
If another member is promoted after `cancel`, a primary that has released commits is rebuilt instead of having its tail cut.

**Tests.** `tests/agent/test_deleted_primary.py`.
