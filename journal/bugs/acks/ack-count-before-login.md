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

**Test.** `tests/protocol/test_connecting_acker.py`

**Two regressions** of this fix were found by an independent test (a model), in the planner. An acker whose agent died before its login was never removed, and a change to `cross_zone_acks` was complete
while an acker was still in the primary's zone. Both are fixed and tested.

## Three more cases

The same test found them. Each was repeated on MySQL after its fix.

| Symptom | Cause | Fix |
|---|---|---|
| A change to `cross_zone_acks` closed the gate with two ackers in the primary's zone. | Both were detached against one report of the primary. | The count omits each retiring acker that the report still lists. |
| A raise from below `ack_floor` closed the gate for 0.5 s at a round trip of 70 ms. | It did not wait, so that an acker which the primary never counts cannot keep K below the floor. | It waits until 7 s after the acker's `acking_started_at`, a new optional field. No gate closed at 70 or 400 ms. |
| At 400 ms, a restarted acker failed every 12 s, and K stayed lowered. | The agent counted its own restart of the receiver as one interruption, and the silent login of 6 s as the second. | A change of the source or of the acks is no interruption. K was restored 16 s after the kill. |

**Cost.** A raised floor binds up to 7 s later. A login that takes longer still closes the gate until it ends.

`ClearAckFailures` was suspected of the third case and is unchanged. It only removed the delay between the attempts, each of which would have failed too.

**Tests.** `tests/protocol/test_connecting_acker.py` and `tests/agent/test_receiver_progress.py`.
