# An acker's failures were cleared before it had acked

**Found by** an independent test on a slow link (a model).

**Symptom.** A replica failed as an acker every 2 s, and the delays between its attempts never grew.

**Cause.** `ClearAckFailures` needed only the replica's report of a connection, which precedes its first ack by several round trips.

**Fix.** The primary must also count as many ackers as report a connection.

**Cost.** Another acker's login delays that step.

**Test.** `tests/protocol/test_ack_failure_count.py`.
