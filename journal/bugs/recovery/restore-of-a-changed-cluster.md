# Restores that never ended, or that ended early

**Found by** an independent test on MySQL 8.4, and by reading the choice of a backup.

**How it showed.**

1. Encryption was turned on after the backup. `backups` showed the present as restorable, but the replay failed with error 3185, because the backup's spec had no keyring.
2. The restore then started again on another instance, which copies all data again, instead of being `blocked`. Every error of the applier did that.
3. A backup that ended after the archive was restored without any segment. Its replica had received every archived transaction, but need not have applied them.
4. A cluster that was deleted under load lacked its last 50 acknowledged rows in the archive, and its restore said nothing.

**Fix.** A segment records whether encryption was declared. A replay error that recurs after a restart of the server blocks the restore; one error alone
can come from a shutdown. A backup that ends after the archive gets the run that ends within it. A restore warns if the archive ends before its target.

**Rejected.** A copy of all options in each segment: after an upgrade they can be invalid for the backup's MySQL series.

**Open.** `delete` does not wait for the archive. A fence ends waiting commits, so the primary's last set is no proof of acks.

**Test.** `tests/scenarios/test_mysql_replay_failures.py`, `tests/backup/test_catalog.py`
