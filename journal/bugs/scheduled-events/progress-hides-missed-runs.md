# The recorded progress hid missed runs

**Symptom.** With agents and primaries killed at random, 15 of 320 runs were missing and had no report. The causes below come from reading the code, and each has a test; that campaign was not repeated.

**Cause.** A start of the scheduler reports the runs after `ackctl.event_progress`. That was the latest start of any event, so a frequent event moved it past a run that only the failing host knew to be open:

1. The agent had crashed after `SET GLOBAL event_scheduler = ON`, and its successor recorded the progress before it had repeated the start.
2. The run was waiting to be made up. A crash just before the `ALTER EVENT` even lost it with no failover, because the agent had already removed it from its file.
3. Its warning was in the agent's files, and had reached no controller.
4. It had started and not committed.

**Fix.** The transaction that moves the progress also writes the open runs to `ackctl.event_unconfirmed_runs`, and each start of a scheduler reports those rows. Nothing is recorded while a start is pending.
A start stays pending in the agent's file until its last `ALTER EVENT` has returned. After a crash the agent stops the scheduler, which makes `last_executed` final, and derives the missed runs again.

| Option | Verdict |
|---|---|
| Keep the progress before the oldest open run | One long run would make a failover report every event since, and weaken the bound against a clock that steps back. |
| Repeat the `ALTER EVENT` after a crash | It can start a second run before the first has stored `last_executed`. |
| Read a worker's event from `performance_schema` | It depends on consumers and limits that users change. The agent instead keeps a run open while any worker that appeared around its start is alive. |

## Why the last runs cannot be decided

Two events were due in one second, one with an `INSERT` and one without a write, and a client then sent the same `INSERT` (8.4.2 and 9.6.0, with `binlog_rows_query_log_events`).
`SHOW BINLOG EVENTS` had the same six entries for the event and for the client, and no event's name. Both events got a `last_executed`, and neither that nor the run without a write was logged.
A log that ends with this transaction therefore fits both "the event ran" and "a client wrote, and the event had yet to commit". A repeat is wrong in the first case and an omission in the second.
Only a write inside the run's own transaction could decide it, and for that ackctl would have to rewrite users' events.

## Why each such run is reported

Let P be the surviving progress, C the time of the last surviving commit, and D the time at which a run without a surviving commit was due.

| Case | Result |
|---|---|
| D > max(C, P) | It provably has no effect, and is made up. |
| P < D <= C | The successor computes it from the schedule, and reports it. A one-time event stays off with a warning. |
| D <= P | It had not ended when P was written, or its commits would precede P in the log. The same transaction has a row for it, which the successor reports. |

A report is a warning, which the agent stores as a notice. The controller records that as the event `scheduled_event`, together with the time that `AckctlScheduledEventMissed` reads.
The row stays while the warning lasts, and for at least 10 minutes, so the loss of a host with an undelivered notice only delays the report.

**What stays.** The argument assumes that MySQL creates a worker within one poll (0.5 s) of storing `last_executed`, and that a controller reads a notice within those 10 minutes or the host survives.
A run that ends with an error, or is killed while its scheduler keeps running, counts as ended. A report can name a run that has completed.

**Cost.** One more table where a run is open at a poll, and the progress is 0.5 s later. **Tests.** `tests/conformance/test_mysql_missed_events.py`, with a crash at three points of the start.
