# An event ran twice, or not at all

## Problem

A daily event ran a second time after a switchover if a backup took its lock on the successor (3 of 3 runs, on 8.4 and 9.6). `ALTER EVENT` plans the next run from the session's
timestamp, which the agent sets to the event's last change, and the scheduler was already on when the restoration was retried. A run that was due without a scheduler was
[only reported](../bugs/scheduled-events/switchover-skips-a-recurring-event.md).

## Decision

The fault is also the remedy: that statement makes a running scheduler start an event once. No restoration now runs beside a scheduler, and the statement is repeated after the start for each
run that provably has no effect in the cluster.

| Proof | Used after | Void if |
|---|---|---|
| The server's own `last_executed`, with a file in its runtime directory | A closed gate, a restart, a rolled-back switchover | It has a transaction of another primary since |
| A row that the demotion commits, with the last run of each event | A switchover | The same. The writer deletes it, with acks, before it starts its scheduler again. |
| The commit time of the last applied transaction, by the old primary's clock | A failover | A restart or `RESET REPLICA` has erased it |

## Options that lost

| Option | Why |
|---|---|
| Only the commit time, also for a switchover | Clients commit for up to 1.25 s after the scheduler has stopped. A run in that time would stay unproved. |
| The row at every demotion | Behind a closed gate it may get no acks, and the deposed primary would need a clone. |
| Repeating every missed run | An event of 1 s would start thousands of runs at once after a long outage. |
| Stopping all events after any failed restoration | A permanent error of one event would stop the others for good. Only locks and interruptions do so. |

## Wrong guesses

- The first design made up a run that an operator had skipped with `event_scheduler = OFF`. The primary now records that state too.
- The delays of a schedule are in the event's time zone. After the end of daylight saving time, the last completed run appeared an hour later than its `last_executed`, and would have
  been repeated. MySQL now converts each candidate.
- The last commit's time was taken as a bound on all runs. After a clock had stepped back, or a switchover to a primary whose clock was behind, a failover repeated a run.
  The bound is now at least the time in `ackctl.event_progress`.
- `SET GLOBAL event_scheduler = ON` returns before the scheduler's thread has planned the runs, so the agent waits for that thread's idle state.

## What stays

A run that was due just before a failed primary's last commit [cannot be decided, and is always reported](../bugs/scheduled-events/progress-hides-missed-runs.md).
The proof by commit time assumes that no clock has stepped back between a run and its record in `ackctl.event_progress`.

**Cost.** One more commit in a switchover of a cluster with events. **Tests.** `tests/conformance/test_mysql_missed_events.py`.
