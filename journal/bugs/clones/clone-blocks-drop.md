# DROP TABLE and RENAME TABLE waited for a stalled clone

**Found by** [reading MySQL's source](../../decisions/mysql-driver.md) (a model), and then reproduced on MySQL 8.4.

**Symptom.** With the stream stalled inside a table's file, `DROP TABLE` and `RENAME TABLE` of that table waited on the donor.
The `RENAME` also blocked an insert into another table, the process list and the driver's status read, each for the 0.5 s observed. The planner
restarts the clone of an [unresponsive donor](unresponsive-donor.md), but whether that ends this wait was not tested.

**Cause.** The donor pins the file that it sends. A first test missed this, because the donor releases the file until its socket buffers are full.

**Not reproduced.** A donor's first clone completed beside an `ALTER TABLE` that waited for its
lock, and blocked no later `CREATE TABLE`, neither then nor beside a running `CREATE TABLE ... SELECT`.

**Fix.** The donor's agent ends its clones once one statement has waited 1 s for their file. It need not tell a stall from a paced clone, since clients wait in both.
It uses a session of its own, and only statements that worked during the block on 8.4:

| Statement | During a waiting `RENAME` |
|---|---|
| A query of `information_schema.processlist` | Blocked |
| A query of `performance_schema.threads` | Answered, with the state `checking permissions` |
| `SHOW PROCESSLIST` | Answered, with the state `Waiting for clone to close files` |
| `KILL` of the clone's sessions | The `RENAME` finished after 38 ms |

**Cost.** Clients can still wait 1.5 s. A clone that is slow at that moment is retried, with its pages as a basis. A donor's `performance_schema_show_processlist` is turned off.

**What remains.** Without a connected agent on the donor, the wait lasts until the clone ends. By MySQL's source, an in-place `ALTER TABLE` also waits for the end of a page copy.

**Test.** `tests/conformance/test_mysql_blocked_ddl.py`, on 8.4 and 9. `test_rename_does_not_wait_for_a_stalled_clone_without_the_agent` is expected to fail.
