# Intact copies became `wiped`

**Found by** an independent test of hosts and volumes (a model).

**Symptom.** Every copy was discarded after a log volume had returned during the stop, had given EIO for 3 s, or after the data volume was mounted late.
An agent without state also proved that its primary had exited, which then served stale reads.

**Cause.** The agent examined the volume before the stop and classified it afterward, and it read any error as an empty file. The planner took "unknown to this agent" for "erased".

**Fix.** The agent classifies after the stop, and unreadable is `down`. A renewal of the stamps that meets an absent volume keeps the old stamps valid.
An agent without state sets `is_unknown`, which proves no exit. The planner gives such a copy up only when a primary runs and the copy has left `ack_set`.

**Cost.** A replica on a new, empty disk is rebuilt a few seconds later, or after 10 s if it was the last acker.
A primary that restarts meanwhile does not resume without it, as for a lost host.

**A failover that blocked**, found by the model checker (seed 873000407) in an independent test (a model). `ack_set` is empty after a promotion, so a former primary without agent state was given up at once.
It returned with every write, but when its successor was destroyed before the first barrier, the failover blocked. Only one copy had failed, so the model was right.
Until that barrier, a `wiped` copy that runs again is now a candidate of last resort, on the terms of one that is errant only by a deposed primary's tail.
Delaying the mark until the barrier was rejected: the copy would keep its slot, so a cluster without a spare host could never rebuild its only replica.

**Tests.** `tests/agent/test_storage_faults.py`, `tests/protocol/test_unusable_copies.py`, `tests/model/test_returning_volume.py`.
