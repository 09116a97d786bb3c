# The primary's lease, and progress in place of timers

## Problem

The gate closed when a commit had waited 1 s, and a connected replica counted as an acker. So a transaction of 400 MB
disconnected every client, while a hung fsync stopped writes for 150 s in the state `ready` and a hung acker for 55 s.
An idle primary learned of its isolation from its next heartbeat, and served stale reads for up to 9.7 s beside its
successor. The gate had 13 mutable fields, and the model checked a second implementation of it.

## What renews the lease

Only the last two options were built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| The controller | A cluster would stop with its controllers. A stale controller could also renew it. |
| Commits alone | Every commit queues behind a large transaction, which would expire the lease. An idle cluster would need a write each 0.75 s. |
| TCP acknowledgements on the replication sockets | Any proxy, the lab's included, acknowledges during a partition. |
| The ackers' agents alone | A cluster would stop when they are down. |
| The ackers' agents, or else a commit | With one agent down at K=2 of 2, a read lock of 4 s or a large transaction disconnected every client. |
| **The same, and TCP acknowledgements while the workload delays commits** | A proxy can prolong the lease, but only during a lock or a large transaction. |

The same exchange answers four questions that MySQL does not: whether an acker is receiving the waiting commit, which
acker lacks it, whether a host is gone before `replica_net_timeout`, and whether only the controller has lost an agent.
It costs four requests a second for each pair of hosts. I did not measure its CPU time in a large fleet.

A grant runs from the last contact and not from the fence, so the wait overlaps the detection. The failover from a
paused host became shorter: [the record of measurements](earlier-measurements.md#stalls) has the figures, against 5.9 s on MySQL before.

## A primary without its agent

A failover restores routing, but leaves a primary whose open connections read stale data and whose writers wait
forever. A watchdog process or a stored program could close the gate, but nothing would reopen it after a short
partition, and reopening would race with a returning agent. The successor closes it over TCP instead, with an account
that can only set variables and end sessions. That leaves a primary that is isolated and has no agent.

## Restarted ackers

An ack follows the write to the page cache, so it survives the process. The agent proves the same boot and the same
directory with a token file. It cannot see a snapshot that is rolled back in place, so the model has that fault too
(`roll_back_log`). If any quorum of continuous logs sufficed, K=2 would lose a write to one such rollback, one lost
primary and one unreachable holder. The rule therefore needs every acker fenced.

That was not enough at K=1: a model schedule rolled back the only holder, and lost a write that the unreachable primary still
had. An operator does this by stopping the agent and the server, and rolling back a file system snapshot, which keeps the
token's inode and change time. An agent that has observed the predecessor now requires that the successor holds the last set
that it saw. Requiring such an observation was tried and reverted: ackers that were killed together with their agents then blocked
the failover. A rollback while the agent is down therefore stays unseen. It loses a write only if every acker that held the write
fails together with the primary.

## Wrong guesses

- A replica with a round trip of 1.4 s passed `max_replica_lag`, so K was restored after 3.8 s and the gate closed
  again. The replica measured its round trip and sent the lower of two samples, which arrived too late.
- With one sample, a link that was up for 0.3 s between outages of 4 s still rejoined. The primary's agent now measures
  how overdue each report is. A decay by elapsed time let a constant delay dip below the limit, so it decays by reports.
- A wait for acks was dated from the decision that first saw it. After a refused demotion had blocked the monitor for 1.25 s,
  a transaction of 1 MiB therefore seemed to explain the delay, and the lab's proxy renewed the lease of a partitioned primary.
  It served 16 stale reads, for up to 0.35 s after the promotion, in 1 of 24 simulator runs. For the lease, a wait now dates from the decision before.
- Random schedules needed about 100 s on a loaded machine to expose the lease mutant, and had not exposed the continuity
  mutant after 2 minutes. Both have directed schedules.
- A MySQL transaction of 400 MB committed in 5.7 s at a load average above 100 on 32 cores. The gate stayed open, and
  none of the 8,478 writes from its commit on failed. Before that, 9,146 writes expired in the load generator's queue
  while the starved server ran the inserts.

## Outages on a quiet machine

Three runs of `python -m benchmarks.outages` at 200 writes/s, on an 8-core virtual machine that ran nothing else. Every run met
its target and passed the checker. At most 8 writes failed in each.

| Case | Target, s | Simulator, s | MySQL 8.4, s |
|---|---|---|---|
| `primary-disk-hangs` | 15 | 8.27, 8.18, 8.19 | 8.55, 8.42, 8.75 |
| `primary-agent-exits` | 15 | 12.74, 13.01, 13.02 | 13.12, 13.05, 13.02 |
| `primary-host-pauses` | 3 | 2.08, 2.44, 2.13 | 2.64, 2.66, 2.76 |
| `acker-host-exits` | 3 | 1.85, 1.86, 1.88 | 1.50, 1.97, 1.92 |
| `acker-host-pauses` | 3 | 1.14, 1.16, 1.11 | 1.22, 1.19, 1.20 |
| `acker-disk-hangs` | 10 | 1.10, 1.10, 1.12 | 1.19, 1.23, 1.19 |
| `acker-link-flaps` | 10 | 1.10, 1.15, 1.08 | 1.36, 1.19, 1.18 |
| `acker-link-is-slow` | 10 | 1.13, 1.14, 1.08 | 1.27, 1.15, 1.22 |

A fourth run, after the change to the lease above, also met every target. Its paused primary cost 2.60 and 2.48 s.

## Constants

| Constant | At 2 TB and 20,000 writes/s | On a CPU-starved machine |
|---|---|---|
| `LEASE_DURATION` 1.75 s, `LEASE_RENEWAL_AGE` 0.75 s | Each poll under load renews it. Grants do not pass through the log. | `/primary` can answer 503. The gate closes only after a marker has also had 1 s, as under `commit_timeout`. |
| `MAX_COUNTED_POLL_INTERVAL` 0.25 s, `OVERDUE_LEASE_POLL_INTERVAL` 0.05 s | Independent of size. | A closure takes at least five polls, so one pause of the agent causes none. |
| `BLOCKED_MARKER_TIMEOUT` 0.5 s, `CONNECTION_EVIDENCE_AGE` 0.75 s | The kernel's table grows with the connections, and is read only after that timeout. | The kernel acknowledges for a starved replica. |
| `GRANT_DURATION` 2 s | `offline_mode` took 10 ms behind waiting commits. | An isolated primary's open connections can outlast the margin; `/primary` cannot. |
| `EXCHANGE_INTERVAL` 0.25 s, `EXCHANGE_TIMEOUT` 5 s, `REPORT_RETENTION` 10 s | A report has one GTID set and three numbers. | A late agent delays a rise of K. It lowers K only after the gate has closed. |
| `commit_timeout` 1 s | It restarts with each received part of the commit. | It can close the gate if an acker gets no CPU for 1 s. K falls only if `ack_floor` others were timely. |
| `MIN_SYNC_RATE` 20 MB/s | The peak log rate at 1 kB a write. 400 MB gets 20 s more, which also delays a failover in that commit. | No effect. |
| Stall of a log write 5 s, `LOG_PROBE_INTERVAL` 1 s | Any commit or growth of the log is progress. A marker separates one slow commit from a hung log. | A pause of the host counts as 1 s at most. |
| Stall of a receiver 1.5 s, `AGENT_LOSS_TIMEOUT` 1.5 s, `host_timeout` 2 s | Heartbeats continue during a flush. A single huge event can look stalled, but the agent answers. | A failover needs all three at every replica, and ends if the primary returns before the promotion. |
| Stall of an ack 5 s | Only reported. | Only reported. |
| `RECONNECT_GRACE_PERIOD` 0.5 s | A receiver restarts in 7 ms. | It runs only without K connections, when nothing commits anyway. |
| `LOST_ACK_TIMEOUT` 0.09 s, `MAX_MARKER_INTERVAL` 2 s, `MAX_PENDING_MARKER_COUNT` 32, `BLOCKED_LOG_TIMEOUT` 2 s | They add markers, or release commits behind a gate that is closed already. | The same. |
| `AGENT_RETURN_TIMEOUT` 9 s | An agent's start reads no table data. | A failover needs the agent to answer nobody for 11 s, or the engine not to answer it. |
| `DISK_RETURN_TIMEOUT` 300 s | It applies only if a failover could cost a clone of 3 hours without writes. | No effect. |
| `REMOTE_GATE_TIMEOUT` 2 s | One login and one variable. | The promotion continues, and the attempt is repeated. |
| `UNLEASED_SOURCE_TIMEOUT` 1.5 s | A large transaction keeps the lease. | Readers are drained if the primary's agent answers but renews nothing for 3 s. |
| `FAILURE_GRACE_PERIOD` 3 s, `ACK_RETRY_DELAYS` | They follow connections, not data. | They lower K only while the primary reports a closed gate. |
| `FENCE_TIMEOUT` 1 s, `FAILOVER_TIMEOUT` 5 s, `HOST_RETURN_TIMEOUT` 10 s | They bound round trips. The limit of 300 s on a primary's recovery is removed. | None starts a failover or makes a promotion unsafe. |
| `MAX_PREDECESSOR_COUNT` 8 | More restarts without a barrier block the failover, as before. | No effect. |

## Faults with other features, from the review of 0.3.0

| Features | Fault | Change |
|---|---|---|
| Health checks with `wait=1`, leases, rejoin | The agent took any listener for a controller. Behind HAProxy an isolated replica kept serving, and a crashed primary awaited its order forever. | It counts controller streams. |

## Limits that 0.3.0 removed

| Limit | Options | Choice |
|---|---|---|
| An agent notices a silently lost controller after up to 45 s, and a replica beside a primary without an agent serves until then | A shorter heartbeat; `TCP_USER_TIMEOUT` on the stream; a ping on demand | On demand, only while a source's agent is lost. A shorter heartbeat costs idle CPU and closes the streams of a busy controller. The socket option misses a paused controller and any proxy. Both also trust a controller that is isolated from the store or does not drive the cluster, which had no bound at all. In one run on an overloaded machine, a MySQL replica served through 25 s without its primary's agent, and stopped 4.2 s after a partition. |
| A second promotion drops the remote fence of the first deposed primary | A list in the primary's role; fence every detached member; a mark on the deposed instance, sent in the manifest | The mark. A role is also lost in an ordered or aborted failover and in a recovery, and the second option costs each promotion a login for each member. The mark ends when the instance is admitted or promoted, so no later primary closes its gate. Two more gaps appeared: a primary whose agent failed just after its fence was recorded got no remote fence, and a restarted former primary still ran its own, against an instance that could have succeeded it. |
