# A switchover skipped a recurring event

**Found by** an independent test of clients (a model). **Partly fixed.**

**Symptom.** A daily event that was due during a switchover did not run that day, with no warning.

**Cause.** No scheduler runs for a moment, and the successor's scheduler plans each run from its own start.

**Fix.** The preparation of a switchover waits while a run is due within 10 s.

Making up for the run was rejected. The time of an event's last run is not replicated, so the successor could pay twice.

**What stays.** A failover still skips a run. So does a switchover for intervals below 10 minutes, of which a few would leave it no gap.

**Cost.** Such a switchover begins about 12 s later, or after the event's end.

**Tests.** `test_event_that_a_switchover_would_skip_is_found` and `test_due_event_blocks_a_demotion`.
`test_recurring_event_that_is_due_during_a_switchover_runs`, an expected failure, shows what stays.
