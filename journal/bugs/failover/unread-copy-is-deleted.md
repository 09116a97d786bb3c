# A removed former primary that could not start was deleted unread

**Found by** a review of [the fix for unreported imports](unreported-import.md) (a model).

**How it showed.** The only copy of a dump's rows was deleted without a report if its final start failed. No start was even tried
if its volume was absent, if an earlier start had failed, or if the agent remembered a set from before the crash.

**Cause.** A failed read counted as a read. Each start cleared `semi_sync_period`, the sign of an unread copy, whether or not the process answered.

**Fix.** A period that ends without a status leaves a pending `final_read`, which only a status clears. After three failed starts, or without its volume,
the stopped copy reports `is_unread`. The planner and the guard then keep it (`copy_unexamined`) until a retry succeeds or an operator permits the deletion.

**Cost.** A primary that fails with an open gate and never starts again blocks all deletions of its cluster until `ackctl replace`. Writes, failovers and its rebuild continue.
A copy with an empty data directory needs no permit.
Nor does one with intact volumes whose gate the agent last saw closed, as on a full disk, because a closure ends every session.

**A second case**, found by a review of this fix (a model). A copy whose log volume was empty or older counted as `wiped`, and so as a destroyed disk, although its tables were intact. Four paths deleted it:

| Path | Fix |
|---|---|
| Its stop did not report `is_unread`. | It does if the data directory has any file. |
| The report `wiped` ended the mark of [a copy that missed an accepted loss](unexamined-copy.md). | The report has `has_unreadable_data`, and the mark then stays. |
| `wiped` at the version of the stop permitted the deletion before the agent had confirmed that stop. | With `has_unreadable_data`, the planner awaits the confirmation. |
| The agent read a copy only under an order to cut its tail. A failover that has ordered a fence gives none, even if the primary fails before that fence. | The agent's own record of an unfinished period also leads to the read. So an old primary that missed an accepted loss is now read and exported, too. |

A lost volume closes the gate only if a status read meets it before the agent's own check, so the need for a permit depended on that race. A closed gate now exempts no copy that has lost a volume.
The fourth path showed in 1 of 10 runs of the scenario, and in 2 of 2 with that race forced. The rule costs a permit in the rare case in which the last status was complete.

**Tests.** `tests/agent/test_unread_copy.py`, `tests/protocol/test_unread_copy.py`, `test_returning_primary_that_cannot_start_is_kept` in `tests/scenarios/test_mysql_unreported_import.py`,
and `test_primary_that_loses_its_log_volume_is_replaced` in `tests/scenarios/test_mysql_log_volume.py`.

**Adopted copies.** Their read is not retried, because the directory is the operator's from the stop on, and a start could meet another server. Such a copy stays unread, and is kept until the permit.
