# An event ran twice, or only half

**Found by** an independent test of clients (a model).

**Symptom.** A one-time event ran again after a failover to a former primary. A switchover killed a running event, with no warning.

**Cause.** A former primary and a clone keep the status `ENABLED`, which the driver trusted although the completion of an event is not logged.
The list of sessions omitted event workers, and the demotion killed them.

**Fix.** Before the scheduler starts on a server that may follow another primary, each enabled one-time event that is due becomes
`REPLICA_SIDE_DISABLED`, and so gets the warning for an unknown status. A demotion with an open gate stops the scheduler and waits for its workers,
and a long transaction of an event postpones a switchover like any other.

**Cost.** A one-time event that becomes due during a switchover, also a postponed one, needs `ALTER EVENT`. An event that outlasts `drain_timeout` rolls a switchover back.

**Test.** `tests/conformance/test_mysql_event_handover.py`.

**Later.** Partly superseded by [a later decision](../../decisions/missed-event-runs.md).
