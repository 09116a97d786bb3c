# A former primary was removed without a drain

**Found by** one failure of `test_refresh_ends_no_query_and_change_capture_gets_every_row_once`.

**Symptom.** The removal of a replaced primary began 81 ms after its successor's promotion, and two writes lost their connections.

**Cause.** The planner drains no unhealthy replica. A former primary counts as one until it has connected to its successor, and the other replicas can be ready before that.

**Fix.** A replica that is only disconnected is drained too, until its grace period ends.

**Cost.** The removal of a replica that has just lost its source can wait for that grace period.

**Test.** `test_former_primary_drain.py`.
