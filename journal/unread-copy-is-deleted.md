# A removed former primary that could not start was deleted unread

**Found by** a review of [the fix for unreported imports](unreported-import.md) (a model).

**How it showed.** The only copy of a dump's rows was deleted without a report if its final start failed. No start was even tried
if its volume was absent, if an earlier start had failed, or if the agent remembered a set from before the crash.

**Cause.** A failed read counted as a read. Each start cleared `semi_sync_period`, the sign of an unread copy, whether or not the process answered.

**Fix.** A period that ends without a status leaves a pending `final_read`, which only a status clears. After three failed starts, or without its volume,
the stopped copy reports `is_unread`. The planner and the guard then keep it (`copy_unexamined`) until a retry succeeds or an operator permits the deletion.

**Cost.** A primary that fails with an open gate and never starts again blocks all deletions of its cluster until `ackctl replace`. Writes, failovers and its rebuild continue.
A `wiped` copy needs no permit, also if only its log volume is empty or older: it cannot start again, and counts as a destroyed disk.
Nor does one whose gate the agent last saw closed, as on a full disk, because a closure ends every session.

**Tests.** `tests/agent/test_unread_copy.py`, `tests/protocol/test_unread_copy.py`, and `test_returning_primary_that_cannot_start_is_kept` in `tests/scenarios/test_mysql_unreported_import.py`.
`test_copy_with_intact_tables_and_an_empty_log_volume_is_unread` is the expected failure for a wiped copy.
