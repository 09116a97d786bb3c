# DROP TABLE and RENAME TABLE wait for a stalled clone (open)

**Found by** [reading MySQL's source](mysql-driver.md) (a model), and then reproduced on MySQL 8.4.

**Symptom.** With the stream stalled inside a table's file, `DROP TABLE` and `RENAME TABLE` of that table waited on the donor.
The `RENAME` also blocked an insert into another table, the process list and the driver's status read, each for the 0.5 s observed. The planner
restarts the clone of an [unresponsive donor](unresponsive-donor.md), but whether that ends this wait was not tested.

**Cause.** The donor pins the file that it sends. A first test missed this, because the donor releases the file until its socket buffers are full.

**Not reproduced.** A donor's first clone completed beside an `ALTER TABLE` that waited for its
lock, and blocked no later `CREATE TABLE`, neither then nor beside a running `CREATE TABLE ... SELECT`.

**Fix considered, not built.** The donor's agent could end the clone. It would have to tell a stall from a paced clone, or a `DROP` would discard hours of copying.

**Test.** `test_ddl_does_not_wait_for_a_stalled_clone` in `tests/conformance/test_mysql_known_issues.py` (`xfail`).
