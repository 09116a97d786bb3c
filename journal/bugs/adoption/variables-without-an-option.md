# Each start dropped adopted variables that have no option

**Found by** an independent test of the operator's tools (a model).

**How it showed.** Servers had `SET PERSIST` of `sql_safe_updates` or `default_collation_for_utf8mb4`. After their adoption,
a restart or a growth blocked with `settings_differ`. Once each server had crashed, the cluster was `ready` with the defaults.

**Cause.** mysqld has no option for these variables, and ignored the `loose_` lines that the adoption declared.
The status took each line of the option file as in effect.

**Fix.** `init_file` ends with `SET GLOBAL` for 13 such variables, so no client sees the default. The status compares their
effective values, and a different one is pending. The agent's own sessions reset those that could change its statements.
The list comes from the settable variables of 8.4 and 9 that `mysqld --help` lacks. It omits the character sets, which each
login replaces, aliases, and server state such as `gtid_purged`.

**Not built.** A comparison of every declared option: mysqld rounds sizes and reorders `sql_mode`, so correct options would stay
pending. A `loose_` option that names no variable of the server is still ignored, as that prefix requests.

**Cost.** A stored spec with such a value shows it as pending, and the next start applies it.

**Test.** `tests/conformance/test_mysql_global_variables.py`
