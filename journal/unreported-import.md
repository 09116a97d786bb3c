# An import is lost if the primary fails before its next report (open)

**Found by** the developer of [the check for imports](imported-gtids.md) (a model).

**Symptom.** The primary is lost within about 1.5 s after a dump has set `gtid_purged`. The failover promotes a replica without the imported rows, and reports no loss.

**Cause.** The dump sets `sql_log_bin = 0`, so its statements wait for no ack. Only the primary's next report shows them.

**Why it stays.** The planner's inputs equal those of a failover without an import. Create dumps with `--set-gtid-purged=OFF`, so that their rows are replicated.

**Test.** `tests/protocol/test_last_reports.py`, an expected failure.
