# A disabled redo log stayed disabled

**Found by** a review of the durability settings (a model).

**Symptom.** After `ALTER INSTANCE DISABLE INNODB REDO_LOG`, which `super_read_only` permits too, a server kept running without a redo log. It could not have recovered from a crash.

**Cause.** The agent compared only variables, and this state is none.

**Fix.** The agent reads `Innodb_redo_log_enabled` every 0.5 s, and enables the log. That statement waits for DDL and backups, so it is no part of the role's confirmation,
where it could delay a failover by hours. It has its own session and a lock timeout of 1 s, and a failure is a warning.

**Cost.** One status query each 0.5 s. An import cannot run without the redo log.

**What remains.** A crash before the log is enabled again loses that copy.

**Test.** `test_mysql_manual_settings.py`.
