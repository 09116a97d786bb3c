# A healthy shrink ended a backup of the primary

**Found by** an independent test of the primary's fixes (a model).

**Symptom.** A shrink or a restart killed the session that held the backup lock, although no replica had failed.

**Cause.** Both detach a replica before its denial, and [an earlier fix](../failover/backup-blocks-a-failover.md) took every disconnected replica for a failed one.

**Fix.** The manifest must also list the replica as unhealthy.

**Cost.** A replica that fails after its denial was ordered ends the backup only with the primary's next version.

**Test.** `test_shrink_waits_for_a_backup_of_the_primary`.
