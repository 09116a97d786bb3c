# A crashed primary stayed down while its replicas applied a long statement

**Found by** an independent test of the clients (a model).

**Symptoms.** The primary's server was killed while both replicas applied an `ALTER TABLE` of 50 s. Writes stopped for 31 to 38 s, until that statement ended,
although the primary's disk was intact.

**Cause.** The planner deferred the primary's recovery for as long as a candidate's applier worked, to keep [its tail](../../decisions/rejoin.md) uncommitted.
The election also ignored a restarted primary while any replica worked.

**Fix.** After 5 s of an automatic failover, the primary recovers if the candidate's rate does not promise the end of its backlog in 5 s more.
Whichever is ready first takes writes. The primary still needs rule 9's quorum, and must hold its union.

**Cost.** If the replica finishes before the recovery, a tail that it lacks is committed on the old primary, which is then cloned again.

**Test.** `tests/model/test_slow_candidate.py`.
