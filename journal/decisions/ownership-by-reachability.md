# Which controller drives a cluster when a link fails

## Problem

When two of three zones lost each other, a controller still reached two thirds of the hosts and kept its clusters. It could not send a lower K
to a primary in the other zone, and the replica in the third zone prevented a failover. Those clusters took no write until the link returned.

## Options

| Option | Verdict |
|---|---|
| Only fail over | It takes about 13 s and deposes a healthy primary. It is kept for a fleet in which no controller reaches the primary. |
| Publish the lost hosts, and prefer a controller that lacks fewer | Controllers notice a dead host at different times, so clusters would move to the slowest one in the middle of their failover. |
| **Also require a confirmation (chosen)** | A loss counts only once another controller has had a report from that host after seeing the loss. A dead host sends none, so it moves nothing. |

The confirming controller must also have had the host for 5 s, or each return of a host would move clusters for a moment.
The best owner reaches the primary and `ack_floor` replicas, and otherwise the most members. Every controller derives this from the store.

## Result

With 18 simulator clusters at K=2 in network namespaces, 13 stalled, for a median of 3.0 s. All moved to the third zone's controller,
which must therefore be able to carry the fleet. With 30 clusters and a store that answers after 3 s as well, stalls were 10 to 21 s,
because the handover costs two more commits. Each is one run.
