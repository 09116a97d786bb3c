# The check for renumbered rows misjudged a table's earlier key

**Found by** an independent test of the fixes of replicas (a model).

**Symptoms.** Adding an `AUTO_INCREMENT` primary key to a table with a `NOT NULL` unique key discarded every replica, although their rows were equal,
and a failover blocked meanwhile. Adding such a column together with a natural primary key went unnoticed, and two rows exchanged their IDs in a switchover.

**Cause.** [The check](renumbered-rows-differ.md) took the primary key after the statement for the clustered key before it.

**Fix.** It reads all unique keys by which InnoDB can cluster, and discounts those that this statement or a later one may have added or made `NOT NULL`.
It scans the log again after that read, so that no key has an unseen statement.

**Cost.** A second scan for each such statement. The replicas are still rebuilt without need if the migration also drops the unique key,
makes a column `NOT NULL`, or adds a composite primary key or a nullable unique key.

**Test.** `tests/conformance/test_mysql_clustered_keys.py`.

An independent test of the fix (a model) hid a renumbering with a following `CREATE UNIQUE INDEX`. That statement now counts as an alteration, if it is in the same log file.

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
