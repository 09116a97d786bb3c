# A switchover skipped a recurring event

**Found by** an independent test of clients (a model).

**Symptom.** A daily event that was due during a switchover did not run that day, with no warning.

**Cause.** No scheduler runs for a moment, and the successor's scheduler plans each run from its own start.

**Fix.** The preparation of a switchover waits while a run is due within 10 s.

Making up for the run was rejected. The time of an event's last run is not replicated, so the successor could pay twice.

Staggered events then prevented every switchover. The wait now looks 30 s ahead, and ignores the most frequent events until a gap remains.

A failover, a closed gate and an ignored event still skipped runs in silence. The primary now replicates the time of its scheduler's last run in
`ackctl.event_progress`, and each start of a scheduler reports the events that were due since then. That record can lag a run by a second,
so it cannot justify a repetition.

**What stays.** Those runs were only reported until [they were made up](../../decisions/missed-event-runs.md). A run that a failover interrupts after it was recorded is not reported.

**Cost.** A switchover begins up to 30 s later, or after the event's end. A cluster with recurring events has one more table, and up to one more commit per second.

**Tests.** `tests/conformance/test_mysql_event_handover.py` and `test_due_event_blocks_a_demotion`.
