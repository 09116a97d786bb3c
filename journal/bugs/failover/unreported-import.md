# An import is lost if the primary fails before its next report

**Found by** the developer of [the check for imports](../replication/imported-gtids.md) (a model).

**Symptom.** The primary is lost within about 1.5 s after a dump has set `gtid_purged`. The failover promotes a replica without the imported rows, and reports no loss.

**Cause.** The dump sets `sql_log_bin = 0`, so its statements wait for no ack. Only the primary's next report shows them.

**Fixes.**

- The agent reports new purged GTIDs at its next poll, without the delay of a progress report.
- A primary that returns before its replacement was already kept, with `committed_writes_lost`. One that returned later was stopped without a start, reported no set, and was deleted.
  Its agent now starts such a copy once, fenced, and reads its set. If that start fails, [the copy is kept](unread-copy-is-deleted.md).
- The planner could order the deletion of a stopped errant copy during its export, before the report of what the export lacks. It now awaits the confirmed version.

An operator's permit for every unread primary was rejected, because it would block a cluster after each long outage of a primary's host.

**Cost.** One crash recovery of the removed copy.

**Why the failover stays.** Before the poll, the planner's inputs equal those of a failover without an import. Create dumps with `--set-gtid-purged=OFF`, so that their rows are replicated.

**Tests.** `tests/scenarios/test_mysql_unreported_import.py`, `tests/agent/test_import_report.py`, `tests/protocol/test_export_confirmation.py`, and an expected failure in `tests/protocol/test_last_reports.py`.

**Later.** [`root.cnf` is now restricted](../../decisions/restricted-administrator.md), so only the superuser can cause this. A test of that refusal has replaced the expected failure.
