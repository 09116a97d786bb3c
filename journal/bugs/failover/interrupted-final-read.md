# A second power loss let a removed former primary be deleted unread

**Found by** an independent test of the operator's tools (a model).

**How it showed.** The host of a primary with an [unreported import](unreported-import.md) lost power again during the start that reads
its GTID set. The only copy of the rows was deleted without `committed_writes_lost`.

**Cause.** The only durable sign of an unread copy was `semi_sync_period`, which every start clears. The set that was read stayed in memory.

**Fix.** The state file's `final_read` marks the read as pending before the start, and holds the set before the stop.

**Cost.** Two more writes of the state file for a removed former primary.

**Tests.** `tests/agent/test_final_status.py`, `tests/scenarios/test_mysql_unreported_import.py`.
