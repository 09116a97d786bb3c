# Fencing a replica ended its backup

**Found by** an independent test of the clients (a model).

**Symptom.** A failover, or 8 s without the primary, ended the session that held a replica's backup lock. The manual listed neither cause.

**Cause.** A fence closes the gate with `offline_mode`, which ends every session without `CONNECTION_ADMIN`.

**Fix.** The manual was wrong, and now names both causes and that privilege. With it, the lock's session survived the partition, and the failover on the replica that was not promoted.

**Rejected.** A fence could drain readers instead of closing the gate. A drain spares running statements, snapshots and accounts with `PROCESS`,
which could then read a tail that the failover discards.

**Test.** `test_mysql_fenced_backup.py` checks the documented behavior. The code is unchanged.
