# A restarted replica writes a temporary table's rows to another table

**Found by** reading MySQL's limits (a model), and reproduced on 8.4 and 9.x.

**Symptom.** A session set `binlog_format = STATEMENT` and created a temporary table with the name of a permanent one. After the replica's restart, its `INSERT` went to the
permanent table there. An ordinary account cannot set that format (error 1227).

**Cause.** The applier's temporary tables end with the process, and a statement event does not say that its table is temporary.

**Attempt.** Rebuilding only a replica whose lost table hid a permanent one needs that table's name. `innodb_temp_table_info` has a generated name, and `table_handles` has no row.
Only the count `Replica_open_temp_tables` remains. Marking each replica that restarts with a positive count as errant was rejected: after a common restart, one idle session would leave
no copy that can be promoted. It would also miss a new clone.

**Test.** `test_statement_on_a_temporary_table_changes_no_other_table_after_a_restart` is expected to fail.

**Later.** [`root.cnf` is now restricted](../../decisions/restricted-administrator.md), so only the superuser can cause this. A test of that refusal has replaced the expected failure.
