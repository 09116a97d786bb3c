# The status was wrong in three short states

**A healthy switchover was `degraded`.** The successor's gate is closed until a replica attaches, and the status advised checking the network. The record does
not say why the last promotion happened, so the status uses the stored times of the last switchover and failover. It excuses the closed gate for 3 s, and only while every member
answers and was healthy before. The first version also required that no receiver had an error. That still printed an incident in 4 of 554 switchovers, because the
old primary closes its connections. `writes` stays `refused` meanwhile, which is true.

**A replica that refused readers was `serving`.** It is now `withheld`, the state that other refusals already had. The CLI, the dashboard and the metrics all count by that state.

**A cluster was `ready` behind a partition.** The host timeout runs on a clock that advances by at most 0.2 s in each tick, so that a starved controller does not fail over. The
status used the same clock. With a suspended agent, the last `ready` came this long after the silence began, in five runs each:

| Controller | Before | After |
|---|---|---|
| Idle | 1.83 to 2.02 s | 1.44 to 1.87 s |
| Suspended for 0.6 s at a time | 5.68 to 6.33 s | 1.26 to 1.89 s |

`ready` now also needs a report from every member's host within `host_timeout` of real time. The planner keeps the slow clock. A cluster is still `ready` for up to that timeout.

**A shrink kept a withheld replica.** The choice knew replicas that their settings withhold, but not a former primary with prepared XA transactions. A shrink to one replica removed the
only one that served. Both causes now rank alike.
