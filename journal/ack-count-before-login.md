# K rose before the primary counted the new acker

**Found by** an independent test of clients' histories (a model).

**How it showed.** With a round trip of 70 ms and K=2, the loss of a replica, a resize or a restart closed the gate every 2 s without end.
Each closure ended all client sessions. No acknowledged write was lost.

**Cause.** A replica reconnects when it starts to ack, which takes about 15 round trips. It reports the connection before the primary counts it.
The planner read only the replica's report and raised K. The gate closed after 0.5 s, the denial of that acker aborted its login, and K fell again.

**Fix.** `ClusterView.count_connected_ackers` limits the ready ackers to the primary's own count, which agents of 0.4.0 report too.
A raise or restoration of K uses it, as does each planned detachment: for a removal, a restart, the primary's zone or a lost applier.
A failover and the denial of a failed acker do not.

**Cost.** These steps wait for the login and for the primary's next report.

**Open.** A raise from below `ack_floor` does not wait, so that an acker which the primary never counts cannot keep K below the floor.
It can close the gate until the login ends. A bounded wait needs the time at which the replica started to ack, which the record lacks, and was not tried.
An acker's failure count is still cleared on its own report of a connection.

**Test.** `tests/protocol/test_connecting_acker.py`

**Two regressions** of this fix were found by an independent test (a model), in the planner. An acker whose agent died before its login was never removed, and a change to `cross_zone_acks` was complete
while an acker was still in the primary's zone. Both are fixed and tested. Two ackers in that zone are still detached against one count, so the gate can close during their successor's login.
At a round trip of 400 ms the login takes about 6 s, and a restarted acker counted as failed before its end for the 62 s observed. That is open too, and has no test.
