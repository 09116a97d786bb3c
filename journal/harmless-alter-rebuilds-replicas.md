# An ALTER TABLE that numbers no row rebuilds every replica (open)

**Found by** an independent test of [the check for renumbered rows](renumbered-rows-differ.md) (a model), which had caused it.

**How it showed.** After any `CREATE TABLE`, also of a temporary table, a `MODIFY` that repeated `AUTO_INCREMENT` made both intact replicas `incomplete`, and a failover blocked.
That needs a table without a primary key, or a statement that also changes that key.

**Cause.** The agent's snapshot of the earlier columns is void once `Com_create_table` has changed, and doubt marks the replicas.

**Why the check stays.** Without it, a statement with the same text loses rows silently.

**Fix not yet tried.** Forget only the tables that logged `CREATE` and `RENAME` statements name.

**Test.** `tests/conformance/test_mysql_harmless_alter.py` (`xfail`)
