# Who may ack

At K=2, a server on a copy of a replica's data directory supplied the second ack for 8,052 writes. The channel's
password was in `mysql.slave_master_info`, and the status merged the two dump threads, because they had one account.

## The password

`START REPLICA ... PASSWORD` keeps the password in memory, also across the receiver's own reconnects. Copies from
before the change still have the old password, so it had to be replaced on running clusters.

| Option | Result |
|---|---|
| A password for each incarnation | Not built. A restart already erases the one in memory, and the primary's role would need every incarnation. |
| Accept both until the primary sees a replica use the new one | Not built. A new primary has seen nothing, so each promotion would admit old copies again. |
| A client certificate | Not built. The channel stores its path, so a copy on the same host finds it. |
| A flag in the configuration, cleared by the planner | Chosen. Agents are upgraded first, so a new controller implies that all of them know the new password. |

The primary changes first, which ends no session, and rotates its log so that reconnects scan little. Replicas follow
one at a time. A replica that loses its connection between the two steps needs the controller to reconnect.

A refused login appears only in the error log, as a note. The host cache is off for load balancers, and
`connection_control` delays logins, so the verbosity is fixed at 3.

## Readers

The plugin's `repl_semi_binlog_dump_start` reads acks only from a session with `@rpl_semi_sync_replica` or
`@rpl_semi_sync_slave`. The driver reads the same variables when the set of dump threads changes. No privilege governs
them, so an account with `REPLICATION SLAVE` can ack for one poll interval. That stays an exposure. Revoking the
privilege keeps it from repeating every second; locking the account could have locked out an application.
