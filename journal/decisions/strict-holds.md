# A hold ended whenever the replica lost its source

## Problem

A held replica that hung for seconds was detached, and its agent then [started the applier](../bugs/clients/held-applier-starts.md) under the backup. A `STOP REPLICA` between the agent's check and
that start was undone without an event. MySQL deletes the relay log if the source changes under a stopped applier, and the agent could not tell a detachment from a failover.

## Decision

The agent does not need to tell them apart. With `is_hold_strict` it never starts a held applier, and the planner ends the hold when an election waits for that replica's backlog.
An ack needs no applier, so the held replica can be the successor's only acker. A controller of 0.5.0 does not set the field. Under it, the agent stops the receiver first and reads
the applier's state afterward, so that no start is silent.

A change of the source runs under an applier that sleeps in `init_replica`. Three ways to end that applier, on 8.4:

| Option | Result |
|---|---|
| `STOP REPLICA` | It took 61 s, because it does not interrupt the sleep. A backup lock refuses it too. |
| `KILL` | 10 ms, and leaves error 1756, which a real failure of a worker can leave too. If the agent exits before the `KILL`, the applier wakes up and applies. |
| A failing statement after the sleep (chosen) | 20 to 30 ms, with an error that names ackctl. It also happens if the agent exits. |

An election adds half the penalty of a rebuild to a held candidate with a backlog. A whole one would promote a replica that the held one is ahead of, whose rebuild ends the backup anyway.

## What stays

A restart of the server and a nearly full disk end a hold, with the event. A `START REPLICA` in the milliseconds of a change of the source has no effect.

**Tests.** `tests/agent/test_mysql_hold.py`, `tests/conformance/test_mysql_held_applier.py`, `tests/protocol/test_held_acker.py` and `tests/scenarios/test_mysql_backups.py`.
