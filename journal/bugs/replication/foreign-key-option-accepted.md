# `innodb_native_foreign_keys = OFF` was accepted

**Found by** an independent test of suspected losses (a model).

**Symptom.** On 9.6 with that option, a switchover lost the child rows of every replaced parent row.

**Cause.** [`ON` was only a default](../../decisions/foreign-keys.md), which a spec could override.

**Fix.** `apply` and `adopt` refuse every spelling but `ON`. The agent drops the value from a stored spec, so the server still starts, and the status shows the option as pending.

**Cost.** Cascades cannot be moved to the SQL layer.

**Tests.** The last two in `tests/conformance/test_mysql_tablespaces.py`.
