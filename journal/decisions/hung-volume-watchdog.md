# Open sessions read stale rows while a hung volume blocked the agent

## Problem

[Polls without blocking reads](../bugs/storage/hung-reads.md) left cases in which the agent blocks anyway: its own start, a file system without `RWF_NOWAIT`, and a status query that MySQL blocks. A watchdog in the agent cannot tell whose volume hangs.

## Decision

Each server's guard outlives the agent and has a session, so it gets a thread that opens no file. The agent's probes carry the remaining lifetime of its last status. After that, a second thread writes and reads one page of an unnamed
file on each of the server's volumes, with `O_DIRECT`. The guard closes the gate if that hangs and the server commits nothing.

| Option | Outcome |
|---|---|
| Commit a marker, and kill the server when the lease expires | A prototype ended reads after 1.4 to 1.7 s. A lock, a large commit or a restarting acker also delays a marker, so it would kill healthy primaries while the agents are down. It does not work for a replica. |
| SIGKILL instead of `offline_mode` | A false one costs a crash recovery. It remains for a server that has not obeyed after 7 s. |
| Reopening the gate when the volume returns | It could follow the agent's own closure before a release of waiting commits, which would report success without acks. |
| One timeout | 0.5 s is too short for a busy disk, and 5 s is longer than the lease. Only a primary whose ackers no longer answer TCP can be deposed unnoticed, so only it gets the short one. |

Seconds from `fsfreeze` to the last read of an open session, without an agent, in one run each:

| Server | 8.4 | 9.6 | Without the watchdog |
|---|---|---|---|
| Primary without ackers | 1.67 | 1.70 | All 9 observed |
| Primary with a connected acker | 6.3 | 6.5 | All 9 |
| Replica | 7.0 | 7.1 | All 9 |

No server was killed. A TCP proxy between the hosts makes an isolated primary look connected.

## A primary whose ackers answer

The first version closed the gate of a connected primary too, as the table shows. A hang stops its commits, so with the agents down a stall of 6 s stopped writes until an agent returned.
A failover disconnects one of any K ackers, so a primary that still has K has no successor. It now keeps its gate.

The absence of retransmissions does not prove that: a dump thread that is blocked on the volume sends nothing. The watchdog therefore needs a TCP acknowledgement
from each of K ackers within 2 s (`tcpi_last_ack_recv`), which heartbeats provide. A replica that does not ack is not counted, because a failover need not fence it.

## What stays

A server without a guard, or on a healthy volume, is left to [the agent's fallback](fallback-supervision.md).
The guard's own code must not be on the hung volume, and a file system without `O_TMPFILE` or `O_DIRECT` is probed only as far as the `open`.

**Tests.** `tests/conformance/test_mysql_hung_volume.py`.
