# A blocked agent passed the replica's health check

**Found by** independent tests of clients and of host faults (models).

**Symptom.** `GET /replica` passed for 10 to 14 s while the replica was frozen or hung.

**Cause.** The check answered from the last observation, and only a blocked status read counted as unresponsive. A reader's long statement also
blocked the agent's `SET GLOBAL super_read_only = ON`, with the applier paused.

**Fix.** The check fails once any pass of the monitor has taken 3 s. Account changes [no longer touch that variable or the applier](../acks/definer-writes-on-a-read-only-server.md).

**Cost.** A replica gets no new readers during a role change of over 3 s.

**Test.** `test_replica_whose_monitor_is_blocked_fails_its_health_check`.
