# DROP TABLE waits for a stalled clone (open)

**Found by** [reading MySQL's source](mysql-driver.md) (a model), and then reproduced on MySQL 8.4.

**Symptom.** With the recipient suspended inside a table's file, `DROP TABLE` of that table waited on the donor.

**Cause.** The donor pins the file that it sends.

**Not reproduced.** `RENAME TABLE` at the same point ended at once. A donor's first clone completed beside an `ALTER TABLE` that waited for its
lock, and blocked no later `CREATE TABLE`, neither then nor beside a running `CREATE TABLE ... SELECT`.

**Fix considered, not built.** The donor's agent could end the clone. It would have to tell a stall from a paced clone, or a `DROP` would discard hours of copying.

**Test.** `test_drop_does_not_wait_for_a_stalled_clone` in `tests/conformance/test_mysql_known_issues.py` (`xfail`).
