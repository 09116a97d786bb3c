# A reset of the channel discarded the applier's state

**Found by** independent tests of batches and of damaged relay logs (models).

**Symptoms.** A replica lacked the rows that a session with statement events had collected in a temporary table. Another had old row images over
newer ones, after a host failure had cut an older relay log file. Both clusters were `ready`.

**Cause.** A run of batches began with an unchecked `RESET REPLICA ALL`. That drops the applier's temporary tables. It also forgets the part that the
applier has silently skipped, which the source then sends again, after later transactions. The rollback of a partial transaction dropped temporary tables too.

**Fix.** Batches do not start with an open temporary table, or if an unapplied transaction precedes an applied one. The check is repeated once the applier has stopped.
GTID numbers show the order within one origin. Across origins, the `Previous_gtids` event of the applier's file does. Requiring a backlog of one origin, as the
repair of a damaged relay log does, would have delayed batches after every failover. The other resets of a replica's own channel now share `reset_channel`, which
keeps temporary tables by deleting the relay log with `CHANGE REPLICATION SOURCE`.

That first fix left the copy with the gap in place for good: each heartbeat counted as progress and restarted `replace_after`. The status now
reports an applier that has skipped transactions as failed.

**Cost.** No batches while such a session has a temporary table. A copy that has skipped transactions is cloned again.

**Limit.** A restart of `mysqld` still drops the applier's temporary tables, as on any MySQL replica.

**Tests.** `test_mysql_channel_resets.py`. Its six cases on temporary tables and skipped transactions fail without the fix.
