# A store that is slow but commits

## Problem

An etcd that committed in 1.5 to 3.4 s blocked every failover. Each member got a third of `request_timeout_seconds`, so that a hung one
would leave time for the others. A timeout also closed the connection, and the next TLS handshake had to fit the same 1.67 s.

## Options

| Option | Verdict |
|---|---|
| The whole timeout for each member | A hung member would cost 5 s, more than a controller's lease. |
| Send the request to a second member too | A repeated transaction reports its own write as a conflict. |
| Probe with `cluster/member/list`, and move if another member answers first | Built first. It missed [a hung disk](#a-hung-disk). |
| **Probe with a read, and move only if another member answers within 0.5 s (chosen)** | Reads also wait for a slow disk, so the order of the answers is noise. But no member of a slow store answers promptly. |

Three more waits were of the same kind:

- The lease's grant, its key and its first renewal shared a limit of 3 s. Renewals now start with the grant, and overlap.
- A watch delivered no event while its probe was outstanding.
- A pass holds one of 24 permits through its commit, so failovers would have queued behind resizes. They now have 200 more.

## Result

| Fleet | Store | Stalls after a silent loss of a host |
|---|---|---|
| 9 simulator clusters in namespaces | Round trip of 500 ms | 8.0 and 9.5 s; before, no failover in 45 s |
| 30 simulator clusters in the lab | Every answer after 3 s | 14.2 to 14.4 s in 6 clusters |

Each is one run. The 14 s are 2 s of detection and four commits in sequence. The first of them precedes the start of the failover, so there may be 3 s to gain.

## Fewer commits in a failover

A trace showed another cause than that guess. The second commit stored only that the fenced replicas were disconnected, 10 ms before their confirmations allowed the promotion.
After a slow commit of an order, such a commit now waits up to 1 s for the next order. With answers after 3 s, three runs took 11.0, 13.8 and 14.1 s, against 14.0 s in one run before.
The slower two probably began with a commit of the primary's health. Deferring that one too would move the previous owner's last commit into the new owner's first after a loss between two zones.

That loss stopped writes for 14.9 s before the change, and 14.7 to 15.2 s after it: two commits move the cluster, and two lower K. The 21 s measured earlier did not recur.
They fit a conflict and a read of the conflicting value. That read is now skipped if the watch has delivered the value.

Attaching the replicas in the promotion's own commit would save 3 s more. It changes the order of rule 8, and was not built.

## Timeouts that a commit outlasts

In mid-resize, some failovers took 35 s or lasted as long as the fault, and no new replica caught up. A run of 18 clusters showed only the second fault.
The real planner with modeled agents, 3 s for each commit and a lost instance at a random moment showed both, from five causes:

| Cause | Fix |
|---|---|
| The pass just after a commit stored minor steps before any agent had confirmed, and so occupied the store for 3 s. | While writes are stopped, it waits up to 1 s for those confirmations, unless it promotes. |
| Admitting another replica voided the primary's confirmation, which an admitted acker needed to attach. | Admitted ackers attach first. |
| A replica without a source counted as cut off, which started a second failover. | It needs a source to count. |
| The grace period of 3 s ended before the order to connect was sent. Two ackers then displaced each other for ever. | The period of a first connection excludes the last four slow commits. |
| Every barrier was older than `max_replica_lag` when the controller could first check it. | Its age excludes them too, if the replicas themselves report a lag within the limit. |

| 90 modeled runs | Stall of at most 11 s | 14 or 17 s | 32 or 35 s, with two promotions | Never ended |
|---|---|---|---|---|
| Before | 65 | 6 | 8 | 11 |
| After | 90 | 0 | 0 | 0 |

`zone_faults` with 18 clusters, once each on saturated cores: the longest stall went from 14.0 to 14.2 s in `slow-store`, and from 18.0 to 7.3 s in `link-slow-store`.
With 24 clusters it was 13.8 and 14.3 s afterward. It also depends on which controller owned the clusters. A growth now finished during the fault, in 34 s.

Storing later start times in the record would cost another commit, so the controller keeps the slow commits in memory. A new owner starts without them.
A switchover keeps the strict age of its barrier: it would stop writes for several commits, and can wait.

## A hung disk

With the fsyncs of etcd's leader suspended by `strace` and a host lost at the same time, the first design stopped writes for 5.9 and 18.7 s on
saturated cores, against 3.2 s in 0.5.0. Requests to each member of etcd 3.4.16 showed why:

| Fsyncs | `cluster/member/list` | Linearizable read | Write |
|---|---|---|---|
| Hung on this member | 10 ms | Never | Never |
| Hung on another follower | 10 ms | 10 ms | 10 ms |
| Hung on the leader | 10 ms | Up to 7 s on a member that read during the election | Never, if sent before the election |
| 0.8 s on every member | 10 ms | 1.6 s or more | 1.6 s or more |

So the probe is now a read, repeated every 0.5 s. A request also ends when an answer shows a new Raft term, because the old leader may have dropped it.
That member is kept: the next one in the list can be the hung one. In five runs each, the stall fell from 11.7, 11.7, 6.6, 6.9 and 2.4 s to 2.9, 2.8, 2.8, 3.6 and 2.9 s.

A member that fails while the others are slow now costs one request its whole timeout.
