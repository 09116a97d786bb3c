# A brief `read_only = ON` stopped the events without a warning

**Found by** an independent test (a model), as a regression of [the fix for wrong warnings](../monitoring/wrong-event-warnings.md).

**How it showed.** Root set `read_only` on the primary for 0.1 s. In 3 of 4 runs the scheduler then stayed off, and the status was `ready` without a warning.

**Cause.** The events task saw the change, stopped the scheduler and suppressed the warning. The status poll missed it, so no repair requested a start.

**Fix.** The task starts a scheduler that it has itself stopped on a primary. Only a demotion or a pending promotion suppresses the warning, so one that a DBA has stopped is still reported.

**Test.** `test_brief_read_only_changes_neither_the_scheduler_nor_its_warning` in `tests/conformance/test_mysql_event_handover.py`
