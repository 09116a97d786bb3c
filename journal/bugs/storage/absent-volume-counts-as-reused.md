# An absent volume counted as reused by another server

**Found by** an independent test of [the fix for reused directories](../adoption/reused-directory-is-erased.md) (a model), which had caused it.

**How it showed.** The volumes of adopted servers were absent during `delete`, and returned before `cancel`. Every intact copy became `wiped`, and the cluster blocked.

**Cause.** The agent had listed the empty mount point, so every file looked new.

**Fix.** An empty listing is no evidence of a change. Such a copy starts, and its GTID set is judged like that of any returning copy. A deletion still spares its files.

**Cost.** Another server's files in that directory are started after `cancel`, unless they lack the [marker](../adoption/reused-directory-is-erased.md).

**Test.** `test_directory_that_was_absent_at_the_stop_is_reused` in `tests/agent/test_retained_directory.py`
