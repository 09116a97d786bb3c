# Open sessions read stale rows while an instance's monitor was blocked

## Problem

[The guard's watchdog](hung-volume-watchdog.md) acts only on a hang of its own server's volumes. Two cases remained, both of which leave a server without a monitor while its agent runs:

- A system call on a hung volume blocks the agent's event loop. An isolated server on other volumes, or without a guard, kept its sessions.
- A replica's status query hangs. The drain followed a status, so it never came.

## Decision

A fallback supervisor needs no status and no file. Each of its calls logs in anew, with secrets from memory. It only refuses, and the monitor undoes that as it undoes any drift,
so a drain that overlaps a promotion lasts for one poll.

| Server | Keeps serving while | Otherwise |
|---|---|---|
| Primary | K ackers have acknowledged TCP within 0.75 s, which renews its lease | Its gate closes when the lease expires. |
| Replica | It has received and applied a transaction within 8 s | It is drained, which spares backups. |

A server on which four attempts of 5 s time out is killed, unless it is stopped.

For a hung status, a timer starts the supervisor 2 s into a pass of the monitor. It then drains at once if the source has no lease or a controller has ordered it, as the monitor would.
For a blocked loop, a thread notices 0.75 s without a heartbeat, and gives each instance a thread with its own loop. Each instance also has its own thread pool now:
64 blocked calls of one had kept every other from storing a configuration.

## Options

| Option | Outcome |
|---|---|
| No file access on the loop, checked by an audit hook | Not built. About 100 modules use files synchronously, also inside the publication of each observation, and rely on no task running in between. Python has no audit event for `stat` or `read`, so the hook would not see most calls that block. |
| Wrap each call, and raise an error after a timeout | Not built. A rename or an unlink would take effect after its error, and many callers take an error for an absent file. A slow disk would become a failed one. |
| A process for each instance | Not built. It is the complete fix, but ports, leases, bases, disk reports and the controllers' streams are shared in memory. |
| The guard closes any isolated server that has no recent status | It misses unguarded servers. With the agents down, a partition of 2 s would stop writes until they return. A blocked agent returns with its volume. |
| Drain after a fixed time without a status | It ends the sessions of a current replica on a starved CPU, and of every replica of a blocked host. |
| A progress timeout of 5 s | The first choice. An idle primary commits a marker only every 5 s. |

A wrong guess: that a second login is harmless. The simulator's `AGENT` login ends the monitor's session, so the fallback uses `ADMIN`.

## What stays

**The event loop can still block.** The host's health checks then fail, nothing there is restarted or reconfigured, and its primaries fail over. That is an outage, and has an expected failure in `tests/mysql/test_hung_reads.py`.
An agent that blocks while it loads its state files, or is suspended, counts as [no agent](../../docs/limits.md#what-can-give-a-stale-or-unconfirmed-read).
With a `heartbeat_interval` above 5 s, or a source without an agent, an idle replica whose monitor is blocked is drained although it is current.

**Tests.** `tests/scenarios/test_blocked_agent.py` blocks the main thread of real agents in a file system call. `tests/agent/test_unreadable_status.py` and `test_thread_pools.py` have the other cases.
