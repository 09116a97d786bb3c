# The scan of CHECK constraints delayed the check for renumbered rows

**Found by** an independent test of the fixes (a model). No release has this bug.

**Symptom.** With 1,000 tables of two `CHECK` constraints each, a switchover 5 s after an `ALTER TABLE` that numbered rows lost 1,782 of 20,000 acknowledged rows.

**Cause.** The scan for values that depend on the time zone joined `check_constraints` with `table_constraints`, which took the server 35 s. Meanwhile it held the session of [that check](renumbered-rows-differ.md).

**Fix.** The agent reads each view once and joins them itself. The check for renumbered rows has a session of its own.

**Cost.** One more idle connection to each server.

**Tests.** `tests/conformance/test_mysql_constraint_scan.py`.

**Later.** Partly superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
