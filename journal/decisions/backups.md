# Backups that hold the instance lock

`LOCK INSTANCE FOR BACKUP` blocks every account statement, refuses `STOP REPLICA SQL_THREAD`, and prevents the purge of binary
and relay logs. A backup on the primary therefore hung its agent at each change of the allow list, and one on the candidate hung a
failover.

| Option | Result |
|---|---|
| End the backup at each change | Built first, and rejected: a routine resize would cost a backup of hours. |
| Edit the grant tables, and `FLUSH PRIVILEGES` | Not built. A new account needs a password hash that only the server computes, and the flush empties the cache on which logins without TLS depend. |
| Wait while the primary takes writes (chosen) | The agent applies the rest of the configuration and confirms nothing. It ends the backup when the gate closes, or for a promotion. |

The first version of the wait would have replaced the new replica after `replace_after`, because it is not connected. The primary
now reports the wait, and the planner does not count it against a replica that does not ack. The remaining cost is that no
repair completes during a backup of the primary.

## Faults in the [trial](lab-campaigns.md#operating-030-from-its-manual) of 0.3.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 3 | The backup lock blocks account statements. The new replica was "unhealthy", and due for replacement. | The agent defers the change, and the reason is `awaiting_backup`. | Both copies waited and joined. The reason has only a planner test. |
