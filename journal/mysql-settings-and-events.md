# State that replication does not carry

## Options

The import trusted `performance_schema.variables_info`, which missed `transaction_isolation`, `default_time_zone` and
`mysql_native_password`. It now also reads `mysqld --print-defaults`, which spares a parser for includes and groups.

`mysqld --validate-config` took 23 to 45 ms on 8.4.2 and 9.6.0. It accepts an unknown time zone or storage engine,
rejects the valid option of an installed component, and exits with 0 after an error for a missing plugin library or a
bad value of a `loose_` InnoDB option. The first version trusted the exit status and let that value through. The check
now fails on any logged error, and asks the running servers for their components' variables.

## Comparing members

Comparing all variables would flag sizes that follow the hardware, and defaults that differ between releases, so a
list names those that applications see. Refusing a differing replica's acks would cost writes. Ending the reads of
replicas that already serve would turn one `SET GLOBAL` on the primary into an outage. Only a new incarnation is
therefore withheld.

## Events

The usual procedure enables every `REPLICA_SIDE_DISABLED` event at a promotion. `check_originator_id` gives that status
to disabled events too, so it would start jobs that a DBA had stopped. The status could travel in the cluster's record,
but a replicated table stays consistent with the data and needs no controller. `LAST_ALTERED` is equal on all copies,
so it shows when the table is outdated. `ALTER EVENT` overwrites the definer, the collations and that time, and the
driver passes the old values.

## Connections

MySQL's accept check runs before authentication, and admits one connection above `max_connections`.

| Option | Result |
|---|---|
| `admin_port` | Not built. It has no limit, but needs a restart, a second port and a specific address for each instance. |
| An `init_connect` that counts sessions | Not built. It adds a query over all threads to every login. |
| Killing the newest sessions | Not built. Their writes would have unknown outcomes. |
| A reserve, with `max_user_connections` for clients | Chosen. Refusals are definite, and it works on running servers. |
