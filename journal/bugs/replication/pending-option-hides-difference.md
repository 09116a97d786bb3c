# A pending option hid a differing setting

**Found by** a review of the comparison of settings (a model), and reproduced in the planner.

**Symptom.** While an option such as `default_time_zone` was pending on the primary, a switchover promoted a replica with any value of that setting.

**Cause.** A rolling restart must promote a replica that has the declared value. The exemption for that did not check whether the replica had it.

**Fix.** A replica is not exempt if the option is pending there too, or if `SET GLOBAL` has given it another value than the declared one. The agent reports the latter as `overridden_names`.

**What remains.** The agent compares with its first read, so it misses a `SET GLOBAL` that precedes its own restart or the last change of the spec.
A first version took the names from `variables_info` instead, which also records a `SET SESSION`.

**Cost.** If MySQL prints a value from `SET GLOBAL` otherwise than it is declared, such as a reordered `sql_mode`, the replica is exempt only after its restart.

**Tests.** `test_pending_option_exempts_no_replica_that_lacks_the_declared_value` and `test_mysql_manual_settings.py`.
