# An applier without workers kept a partial transaction

**Found by** two independent tests, of failovers and of options (models).

**Symptoms.** With `replica_parallel_workers = 0` on 8.4, a new primary kept the row locks of a partly received transaction for good.

**Cause.** The driver looked for that transaction only in the coordinator's table, which is then empty.

**Fix.** It also reads worker 0 of the workers' table, which is that applier. The option stays permitted, and the fix costs nothing.

**Test.** `test_promotion_releases_the_locks_of_a_partial_transaction`.
