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

## Options and settings, checked against the source

A model that had not written the driver read `agent/engines/mysql/`, `core/mysql_options.py` and their callers
(`roles.py`, `write_gate.py`, `incarnation.py`). It compared them with the 8.4.8 source (`sql_parse.cc`,
`sql_plugin.cc`, `mysqld.cc`, `persisted_variable.cc`, `my_getopt.cc`, the semi-sync plugin), and passed every
option in `mysqld --verbose --help` through the validator. Each suspicion was then tried on 8.4.2 and 9.6.0.
The 9.x source and the manual were not opened, so 9.x rests on the experiments alone. The code for adopted
servers was written at the same time and is not covered.

The regression tests are in `tests/conformance/test_mysql_settings.py` and `tests/mysql/test_options.py`.

### Success without K acks

| Path | Observed | Fix |
|---|---|---|
| `mysqlx = ON` passed validation | An X Protocol client got OK with no replica after the driver closed the gate and disabled semi-sync. `offline_mode` only sets that session's kill flag. | The option is fixed to OFF. Where the plugin runs anyway, `set_ack_count(None)` refuses while such a session runs a statement. |
| The driver restored `AFTER_SYNC` with the gate open | A commit that had passed the first hook under `AFTER_COMMIT` skipped the second. Its client got OK for a row that the only replica could not receive. | The driver closes the gate first. |
| Binary log 999999 rotates to 1000000 | 8.4.2 returned OK with no replica attached, status ON and no fallback counted. 9.6.0 waited. | The log counts as failed from 999000 to 1000999, on both series, since the first release with the fix is unknown. |

Two first attempts failed. Racing 60 clients against the wait point change 15 times gave no early success; the
path showed only when a first waiting commit held the second between the hooks. The first X Protocol check read
`information_schema.processlist`, which omits a killed X session. It keeps a killed classic session, which
`end_threads` depends on.

### Other mismatches, all fixed

| Input | Observed |
|---|---|
| `plugin_innodb_force_recovery = 1` | Passed validation and took effect: every plugin option has a `plugin_` alias. |
| `innodb_flush_method = nosync` | Passed validation and took effect. |
| A MyISAM table | The clone had the donor's GTID set and 0 rows. Other engines are now disabled by default. |
| `plugin_load_add` | Silently ignored, because the driver's later `plugin_load` resets the list. |
| `validate_password` installed | No replica account could be created: the passwords were hexadecimal. |
| `default_password_lifetime = 90` | The agent was locked out once its password was older. |
| Global `completion_type`, `sql_select_limit`, `transaction_read_only`, `max_join_size` | Markers, status reads or `connect` failed. Each session now sets its own values. |
| `terminology_use_previous` | `set_read_only` never returned, because it waited for a thread state by name. |
| `performance_schema_max_thread_instances = 0` | After a partly received transaction, the promotion or its first write timed out. Now rejected. |

### Confirmed, and listed in docs/limits.md

- A scheduled event with a root definer committed once on a fenced 8.4.2 server during 150 allow list changes,
  each of which lifts `super_read_only`; on 9.6.0 it did not. Turning the scheduler off by default was rejected:
  events would silently never run, whereas an errant transaction is reported.
- `CHANGE REPLICATION FILTER` on a replica gives it GTIDs without their rows, and the status shows nothing. The third
  reading has fixed this.
- With `max_connections` exhausted, `connect` fails with error 1040. The admin interface would avoid this, but
  needs a second port per instance.

The limits on log readers, on events after a failover and on changes between two polls come from reading only.

### Suspicions that were wrong

- `SET PERSIST_ONLY` of startup options (`relay_log_recovery`, `skip_replica_start`, `super_read_only`) is ignored.
- A procedure with a root definer does not carry its caller through the gate: the exemption is set at login.
- Events start before `super_read_only` is set, but none committed in 6 restarts on each series.
- Acknowledged, unapplied transactions in several relay logs survive two SIGKILLs and a source change.
- `REQUIRE_ROW_FORMAT` rejected nothing from DDL with user variables, `RAND()`, temporary tables or savepoints.
- A prepared XA transaction can be committed after a promotion.
- `autocommit = 0`, `replica_parallel_workers = 0` and `replica_compressed_protocol = ON` work.

### Left as it is

After its timeout, `_make_read_only` passes an old status to `disable_semi_sync`, so a commit that began to wait
in between is released without a `commits_released` event. Its client is already disconnected, and the gate opens
only after a later marker has K acks.
