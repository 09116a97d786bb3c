# Limits of failover and fencing

**Problem.** `docs/limits.md` listed cases that lose a write, give a stale read or need an operator. Each had to be closed, or shown
to be out of any controller's reach.

**Method.** `tests/model/test_limits.py` runs two schedules that need opposite decisions, and asserts that they give the controller equal
records and equal reports. No planner can tell such a pair apart. The argument covers the facts that the modelled agents report.

## Closed

| Limit | How |
|---|---|
| The controller reaches the primary, and its replicas do not | [An automatic failover](election.md) |
| A new primary loses its disk before its first barrier | [The record keeps what was unacknowledged](election.md) |
| Stale reads through HAProxy, also after a reload | [HAProxy ends those sessions](switchover-clients.md#sessions-on-a-suspended-primary) |

## Those that stay

| Limit | Experiment | Result |
|---|---|---|
| The cluster blocks after the loss of the primary and K ackers | At K=1, the primary is cut off, and an acker is cut off or loses power. In one schedule only that acker has a write. | Equal reports. A forced failover loses nothing in one, and that write in the other. |
| A deposed primary without a running agent serves open connections; so does a replica that is isolated with it | In one schedule the hosts are destroyed. In the other they are cut off, and the primary's agent is dead or its host paused. | Equal reports. The first needs a promotion, after which the second has an open gate and lacks a write. Only a proxy or the engine can refuse that read. |
| The lease assumes that clocks advance | The paused host above | The same |
| A replica serves a write with fewer than K acks | At K=2 one replica applies a write, and is then destroyed with the primary. | It is readable before any agent or controller acts, and the successor lacks it. |
| A fleet file omits every host of a cluster after a loss of the store | One schedule is a first installation. | Equal inventories. The creation is right in one, and reuses a name in the other. |

A confirmation of every creation would not close the last one: an operator who believes the file to be complete confirms it.
Agents that connect to the controllers would report an omitted host only while it is up.

## Why 0.3.0 kept these limits

| Limit | Why |
|---|---|
| Stale reads on open connections to a primary that is isolated without an agent, or has just resumed | `mysqld` checks no lease before a read, so only a server plugin or a proxy on the query path could refuse it. Another watchdog can die or pause with the agent, which systemd restarts after 1 s. The successor cannot wait, because that host looks like a dead one. |
| Every copy returns with an old disk | More than K copies have failed, and nothing else holds the writes. |
