# An ALTER TABLE that numbered no row rebuilt every replica

**Found by** an independent test of [the check for renumbered rows](renumbered-rows-differ.md) (a model), which had caused it.

**How it showed.** After any `CREATE TABLE`, also of a temporary table, a `MODIFY` that repeated `AUTO_INCREMENT` made both intact replicas `incomplete`, and a failover blocked.
That needed a table without a primary key, or a statement that also changed that key. So did a new key on an empty table that got its rows just afterward, as in an online schema change.

**Cause.** The agent's snapshot of the earlier columns was void once `Com_create_table` had changed, and doubt marks the replicas.

**Fix.** The snapshot has a position in the log. For a suspect statement, the agent reads the log from there and forgets only the tables that were dropped or renamed, or whose
`AUTO_INCREMENT` column an `ALTER TABLE` names. A name cannot pass to another table, nor a column change, in any other way. A table was empty if the log has its `CREATE TABLE`
and no table map for it since. A compressed transaction or an unknown statement ends that proof.

| Other evidence | Result |
|---|---|
| A mark of MySQL | None. On 8.4 and 9.x, an `ALTER TABLE` that numbers rows logs the same two events as one that does not, and leaves `LAST_INSERT_ID()` at 0. |
| A setting | `NO_AUTO_VALUE_ON_ZERO` spares only zeros, and any session can change it. Not tried. |
| A comparison of the rows | Not built. It needs a read of the whole table at one GTID on two servers, during which a failover would be unsafe. |

**Cost.** A suspect statement makes the agent read up to a minute of log, and two rows of the table.

**What remains.** Doubt still rebuilds the replicas if the table itself was created and filled, or renamed, or had that column altered since the snapshot, or if the agent was down.

**Test.** `tests/conformance/test_mysql_harmless_alter.py`

**Later.** Superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
