# A switchover skips a recurring event

**Found by** an independent test of clients (a model). **Open, and no fix was attempted.**

**Symptom.** A daily event that was due during a switchover did not run that day, with no warning.

**Cause.** No scheduler runs for a moment, and the successor's scheduler plans each run from its own start.

The time of an event's last run is not replicated, so the successor cannot tell a missed run from a completed one. Running it anyway could pay twice.
A fix needs a replicated record of each run, or a switchover that waits for a gap between events.

**Test.** `test_recurring_event_that_is_due_during_a_switchover_runs`, an expected failure.
