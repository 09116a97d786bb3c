# A failover promoted a replica with too few ackers in other zones

**Found by** an independent test of the commands (a model).

**Symptom.** With `cross_zone_acks`, `ack_floor = 2` and all replicas in one zone, `ackctl failover` stopped the writes of a healthy cluster for good.

**Cause.** The election counted zones only if some replica could not follow the candidate.

**Fix.** A candidate with too few instances in other zones ranks last. If that holds for all, a failover from a healthy primary
is aborted before anything is fenced, and one from a crashed primary prefers its restart.

**Cost.** In such a cluster, a failover waits up to 10 s for a lost primary's host.

**Test.** `tests/model/test_successor_choice.py`.
