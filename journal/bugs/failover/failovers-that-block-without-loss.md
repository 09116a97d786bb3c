# Some failovers block although nothing is lost (open)

**Found by** the model checker and a fault test.

| Case | Cause | Why it stays |
|---|---|---|
| At K=1 the primary restarts, or is stopped by rule 15, while an acker is suspended (seed 1517079864). | A restarted primary resumes only with every acker's set. | Without that set, an unnoticed rollback of the primary would lose a write. |
| The primary's host is lost with the store, or more hosts fail before the first barrier after a recovery (seed 401093537). | The recovered record is exposed, with `min_ack_count` 1. | Only the lost record may have known of an exposure. |

No fix was tried, because each known one makes a failover less safe. The returning host, or `failover --accept-data-loss`, ends the block.

A third case, in which a dead primary's last report lowered K, did not reproduce in the planner: rule 7 waits until the primary confirms its denial.

**Tests.** `tests/model/test_known_limits.py` (expected failures), and `tests/protocol/test_last_reports.py` for the third case.
