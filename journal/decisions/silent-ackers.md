# Ackers that are lost without an RST

## Problem

When every acker's host lost power, writes stopped for 946 s. The repair clone from the primary waited for a commit, which waited for acks.
The agent released such commits only when the engine counted fewer than K ackers, and the engine counts a peer until TCP gives up.

## Options

| Option | Verdict |
|---|---|
| Release after a commit has waited for some time | The engine still counts K ackers, so the next marker blocks the clone again. By reading, that is a release every few seconds for hours. |
| Treat the replicas as disconnected in the gate's state | Nothing would show the return of one whose agent is down. |
| The planner denies the lost ackers | A denied acker could not restore writes when it returns, without a controller. |
| **The donor ends their sessions (chosen)** | A silent loss becomes the case of an RST, which already worked. A live replica reconnects by itself. |

A replica is silent if it lacks the waiting commit and its received position has not moved for 8 s, plus the allowance for a large transaction.
One that works through a backlog is therefore kept. 8 s is below the 10 s after which a repair begins, so it adds no delay.
Only a donor does this. Any other primary gains nothing, and a release would cost it the tail cut after a failover.
So would it a donor that is itself cut off: in a partition of 20 s the first version released 31 commits that the successor lacked, and the
former primary was cloned again. Requiring a controller's answer to a ping at the release sufficed on the simulator. On MySQL the release then came
in the moment between the partition's end and the order to fence. The 8 s therefore count only while a controller answers.

On the simulator, in network namespaces, writes resumed after 18.9 s, of which 11 s precede the clone.
