# A rebuild with a composite key numbered rows differently on each server

**Found by** an independent test of the clients (a model).

**Symptom.** After `ALTER TABLE t DROP PRIMARY KEY, ADD id BIGINT AUTO_INCREMENT, ADD PRIMARY KEY (id, day)`, an update and a switchover, 1,772 of 20,000 acknowledged rows were gone. The cluster was `ready`.

**Cause.** A rebuild in place reads the table with several threads unless the new clustered key keeps the order of the rows, and those threads share the counter.
[The check](renumbered-rows-differ.md) took an earlier clustered key for a proof of equal numbers.

**Fix.** A statement that adds an `AUTO_INCREMENT` column and may change the clustered key has the replicas rebuilt, unless it has `ALGORITHM = COPY` or the dictionary shows
that column alone, ascending, as the key. `innodb_parallel_read_threads = 1` was rejected: a session can override it, and it slows every index build.

**Cost.** A rebuild also if that statement only extends the key or drops something else, or if another one replaces the key before the check.

**Test.** `test_numbering_in_a_parallel_scan_rebuilds_the_replicas`.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
