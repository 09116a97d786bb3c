# An account statement kept the gate open

**Found by** an independent test of failovers (a model).

**Symptom.** A primary was isolated while a script ran `CREATE USER` and `GRANT`. It served stale rows indefinitely, with its agent running.
At `ack_floor = 2`, the restart of one replica stopped writes for good.

**Cause.** The waiting statement holds the ACL lock. The agent avoids that lock with a cached role, but the preceding `GRANT` had invalidated
the cache, so every statement of the agent blocked.

**Fix.** A spare session without a role can still run `SHOW PROCESSLIST`. If a closure takes 0.15 s or a status read 5 s, and that list shows
the agent behind the ACL lock while a commit waits for acks, the driver kills the server.

A plain deadline on the closure was rejected: to keep the lease it would have to be 0.25 s, which would kill any briefly overloaded primary.

**Cost.** A failover or a restart in that situation, and one more session.

**Test.** `tests/conformance/test_mysql_account_lock.py`. Its first version used two `CREATE USER` statements, which leave the cache valid.

An independent test of the fix (a model) showed that one kill of idle sessions disabled the watchdog. It now logs in again, and kills the server if that takes 0.5 s
while the operation is still overdue. In that case the gate closes up to 0.5 s later than the lease assumes.
The next test showed that this killed servers that had only paused. The timeout now starts at the server's greeting, and is 5 s unless a closure is overdue.

The kill left only a log line. It is now the event `server_killed`.
