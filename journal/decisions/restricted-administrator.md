# The documented root session could bypass the log

**Problem.** `root.cnf` had every privilege. A default dump, `sql_log_bin = 0`, `STATEMENT` format with a temporary table, a disabled plugin, `RESET REPLICA` and a key rotation
on a shared keyring each lost or changed data. The agent polled for most of them, which left a window of 0.1 to 1.5 s. Five expected failures showed it.

## Which account is restricted

| Option | Result |
|---|---|
| Keep `root`, and put a new restricted account in `root.cnf` | The prototype's choice. Existing objects have `DEFINER = root`, so they keep every privilege, and the new account could neither replace them nor restore them from a dump. MySQL cannot change a routine's definer without dropping it, which would fail calls. |
| **Restrict `root`, and add `ackctl_superuser`** | Chosen. Those objects stay manageable and lose the privileges with their definer. The cost: a routine of root that runs `SET GLOBAL` stops working, and a script that combines the user name `root` with the password of `superuser.cnf` cannot log in. |

The agent revokes only the surplus. `REVOKE ALL` and a new `GRANT` would fail the writes that run root's triggers in between.
The statements are unlogged and run on each server, through `init_replica` on a read-only one. So they need no acks, and members can be upgraded in any order.

## What the prototype's list missed

All were run on 8.4.2 and 9.6.0.

- `RELOAD` permits `RESET REPLICA` and `RESET BINARY LOGS AND GTIDS`. The list of dynamic privileges is therefore an allow list.
- `SET_ANY_DEFINER` is an escalation although the victim has `SYSTEM_USER`. After `CREATE USER fence@''`, a procedure with that definer ran `SET GLOBAL` with the privileges of `fence@'%'`.
  It is withheld, so a dump with other definers needs the superuser. Logging in as a look-alike account (`fence@'local\host'`) and defining the procedure there was refused at the call.
- Any privileged account without `SYSTEM_USER` can be taken over with `ALTER USER`, or granted as a role. That included ackctl's fence, clone, marker and replica accounts. The agent grants it to each such account.
- Without `SUPER`, `CREATE TRIGGER` needs `log_bin_trust_function_creators`, which is now on by default. The status reports the undeclared default as no difference, or an upgraded primary would have no switchover target.
- `CONNECTION_ADMIN` passes the gate, but `KILL` needs it. Two procedures replace it.

## Wildcard grants

`partial_revokes` makes `shop%` and `shop\_1` literal names, which would refuse those applications' writes.

| Option | Result |
|---|---|
| Expand each pattern into the present schemas | A schema that is created later would lack its grant. |
| No partial revokes: a grant on `%`, shadowed by a row for `mysql` | Not run. By MySQL's matching rules, its holder could grant on `mysq_`. |
| Withhold the privileges at once, and the system schemas once no grant would change | The first choice. Until the user had replaced the grants, `DELETE FROM mysql.db` succeeded. |
| Patterns of `_` for each length or position that no system schema has | Not run. MySQL compares a new grant's pattern as text, in which `\mysql` has another length and other positions, but still matches `mysql`. |
| **Literal prefixes that no system schema has, each followed by `%`** | Chosen. On 8.4.2 and 9.6.0 every bypass of the test was refused, and so were grants on 11 patterns that match a system schema. |

A pattern has no negation, so there are about 2,000: each prefix of the four names, extended by each of 65 characters, and by the character that an existing schema has there.
One `INSERT` and a `FLUSH PRIVILEGES` write them, before the global privileges go. With `lower_case_table_names` they are all in lower case, because the server would read `M%` as `m%`.

A server never changes from patterns to partial revokes. A partial revoke must follow its global grant, and root could provoke that interval by revoking the last wildcard grant.

## Earlier sessions and look-alike accounts

A session of root from before the upgrade kept `SUPER`, and wrote with `sql_log_bin = 0`. The agent now ends such sessions, and a file in the runtime directory carries that duty over its own crash.

No privilege restricts the names in `CREATE USER`, so root can create `ackctl_replica_2@'10.%'`, which the driver took for a member.

| Option | Result |
|---|---|
| Drop it on each server | Not built. Its creation is logged, so a later `GRANT` or `DROP USER` could stop an applier. |
| Give it the real account's password and privileges | Not built. Its open sessions would gain the dynamic ones. |
| **Lock it, and name it in the status** | Chosen. [The guard](foreign-ackers.md) refuses its acks, also before the lock. |

## Wrong guesses

- One list of revoked privileges for all four schemas: `performance_schema` refuses a `REVOKE` of `CREATE` or `ALTER` with error 1044.
- Scheduling the check like a dictionary scan, at 0.2% of the time: after a run that changed an account, the next came up to 60 s later. It now runs every 2 s.
- `mysqldump --all-databases` failed at `LOCK TABLES` on `ackctl.foreign_keys_verified`, whose definer from the initialization does not exist. New clusters create that view with `SQL SECURITY INVOKER`.

## What a DBA's ordinary work showed

| Observation | Change |
|---|---|
| `REVOKE ALL` without a schema failed with error 3879 on 8.4.2 and 9.6.0, and `REVOKE UPDATE ON *.*` on 8.4.2, even directly after the same account's `GRANT`. MySQL refuses a revoker that has a partial revoke of that privilege. | The procedure `revoke_global`. It accepts only the exact name of a stored account without `SYSTEM_USER`. |
| After the adoption of a released cluster, `superuser.cnf` could not log in, so no file had a working superuser. Only a rotation replaced the password. | The agent adds its password. It retains the earlier one, with which an interrupted adoption is repeated. |
| `root.cnf` named a new `ackctl_dba` between its `GRANT ALL` and the `REVOKE`, and a session from then kept `SUPER`. | The file is written afterward. |
| A new wildcard grant succeeded without any effect. | A warning. |
| A global `GRANT` is logged with `AS ackctl_dba`, which stops an outside replica that lacks the account. | Only documented. A logged `CREATE USER` by the agent would hold the ACL lock while it waits for acks, and so block the ackers' logins. |

## What stays

- The superuser, and the accounts that an adoption confirms, have only the earlier detection.
- `root.cnf` can grant `REPLICATION SLAVE`, which change data capture needs. [The guard refuses acks](foreign-ackers.md) of such an account.

**Tests.** `tests/conformance/test_mysql_administrator.py`, `test_mysql_system_schema_dump.py` and `test_mysql_shared_keyring.py`.
