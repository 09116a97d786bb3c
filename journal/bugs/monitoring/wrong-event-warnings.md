# Warnings about events were dropped, or named a scheduler that the agent had stopped

**Found by** an independent test of the clients (a model), as leads.

**How it showed.** The warning about a skipped run vanished when the agent restarted or reconnected. During a switchover, the event log could tell
the operator to start the scheduler, although the next primary does that.

**Cause.** The skipped runs were only in memory. A demotion stops the scheduler while the server is still writable, which looked like a stop by a DBA.

**Fix.** The skipped runs are stored in the runtime directory. A scheduler that the agent has stopped, and not started since, gives no warning.

**Tests.** `test_successor_reports_only_the_runs_that_were_skipped` and `test_only_a_scheduler_that_the_agent_has_not_stopped_is_reported` in `tests/conformance/test_mysql_event_handover.py`
