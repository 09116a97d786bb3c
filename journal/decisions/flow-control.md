# Bounding the duration of a failover

## Problem

A primary scales with its cores, and MySQL's ordered applier does not. Replicas applied 6,000 to 7,300 transactions/s under a primary that committed 12,000,
and were 80 s behind after three minutes. A failover must apply that backlog first. Nothing showed how long that would take, and nothing limited it.

## The estimate

Lag is the age of the oldest unapplied commit. The time to apply the backlog is the lag times the commit rate over the apply rate, so lag understates it in just this case.
Each replica's agent therefore divides its backlog by its own apply rate. It measures that rate over 10 s, and only while the lag exceeds 0.25 s,
because an applier that keeps up runs at the primary's rate. The estimate takes the shortest backlog among the promotable ackers whose receiver is current.

## The limit

| Option | Result |
|---|---|
| `relay_log_space_limit` on the replicas | A prototype had a p99 of 303 ms against 94 ms. It withholds acks during a long statement. |
| A delay in proportion to the backlog | The prototype held the backlog flat. But the rate for a delay depends on the connections and their locks, so no gain fits every client, and the backlog after a long `ALTER` would pin the delay at its cap. |
| **A rate limit from the backlog, and a delay that follows the measured rate** | The limit is never below half of the apply rate. `tests/protocol/test_flow_control.py` has a model with 32 to 1,000 connections. |

The backlog travels with the lease requests, so no controller is needed.

## Measured

One run on each engine, on a shared machine, with `max_failover_lag = "10s"`, two slowed replicas and 32 connections.

| Engine | Offered; applied | Backlog | Delay | Loss of the primary's host |
|---|---|---|---|---|
| MySQL 8.4 | 500/s; 380/s | 5.3 to 7.4 s | 40 to 150 ms | 7.8 s, at a backlog of 7.0 s |
| Simulator | 3,000/s at first; 600/s | 10.8 s after the jump, then 6.8 to 7.3 s | 130 to 250 ms | 7.0 s, at 7.0 s |

The checker passed the MySQL run, in which a seventh of the offered writes failed: the load was open-loop, and the run included the failover.
My first estimate added 3 s for the detection to the backlog, and said 10 s for both. The applier keeps running during the detection, so the two overlap.

## A dead agent

`binlog_group_commit_sync_delay` is global, and outlives its session. A cap alone leaves a cluster throttled after its peak, and a hot row then gets four commits a second.
A helper process could be killed with the agent. The guard cannot, because its death kills the server, so the guard resets a delay that has not been renewed for 3 s.
A server without the current guard gets no delay, and its status says so.

## Replicas whose backlog bounds nothing

The first version followed every acker, although the estimate counted only the promotable ones. A diverged acker that kept up then prevented any delay,
and a slow one caused a delay for a failover that it could not take. Only the record knows of a defect, so `PrimaryRole.unpromotable_replicas` names them.
It is unset without a limit, so no other primary gets a new version for it.

The rate's 10 s window also included the time for which an applier had stopped. The rate then fell toward zero, and the limit on commits with it.
An applier with an error now reports no backlog, and one without progress for 1 s reports no rate.

## The shortest backlog bounds nothing

One failover under `max_failover_lag` took 74 s. I did not have its logs, but reproduced one cause. A candidate must hold every acknowledged write, and when the
primary dies while it sends, any acker can be the only one with the last commit. A relay log cannot serve another replica, so the failover then waits for that acker's whole backlog.
Flow control and the estimate followed the shortest backlog, and let the others grow without a limit. The first measurement had missed it, because its two replicas were equally slow.

| Option | Result |
|---|---|
| Remove a slow replica from the ackers | If it is ahead, it cannot follow the new primary. Without a spare, writes would then wait for a clone. |
| Send the last commits from its relay log to the fastest replica | The best bound, but a new source of data in a failover. Not built. |
| Follow the longest backlog | A replica with a failing disk would throttle payments to its own rate. |
| **Follow each acker that has half of the best one's rate** | A faulty replica can still prolong a failover, so the estimate and its alert count it. |

On MySQL 8.4, with K=1, a limit of 10 s and 300 transactions/s, one of two replicas applied about 160/s. After 48 s the other got 50 ms of network delay, and the primary's host was lost. One run each:

| Flow control follows | Estimate | Failover |
|---|---|---|
| The shortest backlog | 3.0 s | 43.7 s |
| Both backlogs | 8.2 s | 10.2 s |

A SIGKILL did not reproduce it, because the delayed bytes still arrived. The cap of 0.25 s on the delay is another possible cause: it let a simulated backlog grow without a limit.

A replica without a backlog does not show its limit. The primary's agent therefore remembers the highest mean commit rate since all replicas last had a backlog.

A limit keeps the commit rate low, so a remembered rate that was too low never recovered. In a closed-loop model at 1,000 commits/s, an acker with 200/s held the primary at 100/s
in two cases: a new agent's mean rose from 0, and the other acker's reports were missing for 15 s. The mean now starts at the first sample, and a single report does not lower the rate.
A load that rises slowly past a faulty acker's rate still hides what the best one can apply.

## Switchovers and releases

Both need a lag within `max_replica_lag` (2 s), while the delay held the backlog at 70% of `max_failover_lag`, so they waited for the end of the peak.
The primary's configuration already shows both, and its agent now aims for no backlog meanwhile. Once that has drained, commits get the full apply rate again.
