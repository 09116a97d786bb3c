# A closed gate stops only writes

## Problem

At K = `ack_floor` = 2 with two replicas, the loss of one host also stopped all reads for the whole rebuild. The primary's lease expired, and
its replicas took that as a possible deposition. HAProxy's clients waited 10 s and got error 2013.

## Reads

| Option | Verdict |
|---|---|
| Serve while the primary's agent answers | A replica that is cut off with its primary would serve old rows without a bound. |
| Derive from the quorum that no successor can commit | It holds only for some sizes, and a new clone breaks it. |
| **Serve while the cluster's controller answers (chosen)** | That controller would fence the replica before a promotion. A replica without its source's agent already relies on it. |

The probe passes for 4 s after its first request. That would have extended the 3.25 s of a pair that is cut off, so the pings start when the lease expires,
and one must have been answered. Without any controller, replicas still stop.

## Writers

Routing them to the gated primary would give error 3032 without a cause, and privileged accounts would pass. The agent puts the cause in a header of its health check, and
HAProxy's Lua script sends it as MySQL's error packet. The first 3 s still queue, because K usually falls in that time.

Connections that are already queued need a higher `maxconn` for a moment. Raising it by one did not empty the queue: a refused client keeps its slot until it closes.
