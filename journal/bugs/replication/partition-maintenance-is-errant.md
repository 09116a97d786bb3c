# Partition maintenance of a temporary table made a replica errant

**Found by** an independent test of the clients (a model).

**Symptoms.** A reader's `ALTER TABLE t ANALYZE PARTITION ALL` on a temporary table caused a rebuild. So did `OPTIMIZE` and `REPAIR`.

**Cause.** MySQL gives these statements a GTID, and the pattern for no-ops lacked them.

**Fix.** The pattern has the three forms, which MySQL combines with no other change. That has no cost.

**Test.** `test_partition_maintenance_of_a_temporary_table_is_a_no_op`.
