# A receiver that got no transaction counted as healthy

**Found by** an independent test of clients' histories (a model).

**Symptoms.** On a link that dropped large packets, a replica passed `/replica` with lag 0 and lacked all writes of 40 s. On all links, writes stopped without a failover.

**Cause.** Logins and heartbeats passed, so the receiver reconnected at once after each timeout. The lag is computed from what it has received.

**Fix.** The agent reports a receiver as disconnected once it has stalled or lost its connection twice without getting further. The existing drain,
replacement and failover follow. It is connected again with its next progress, or after 3 s of heartbeats.

Comparing with the source's GTID set was not built. A large commit that is still being written, or one large event on a slow link, would look the same.

**Cost.** None on a working link. The replica still serves stale rows for two reconnections and the 3 s before its drain.

**Test.** `test_stale_replica.py`.
