# Intact copies became `wiped`

**Found by** an independent test of hosts and volumes (a model).

**Symptom.** Every copy was discarded after a log volume had returned during the stop, had given EIO for 3 s, or after the data volume was mounted late.
An agent without state also proved that its primary had exited, which then served stale reads.

**Cause.** The agent examined the volume before the stop and classified it afterward, and it read any error as an empty file. The planner took "unknown to this agent" for "erased".

**Fix.** The agent classifies after the stop, and unreadable is `down`. A renewal of the stamps that meets an absent volume keeps the old stamps valid.
An agent without state sets `is_unknown`, which proves no exit. The planner gives such a copy up only when a primary runs and the copy has left `ack_set`.

**Cost.** A replica on a new, empty disk is rebuilt a few seconds later, or after 10 s if it was the last acker.
A primary that restarts meanwhile does not resume without it, as for a lost host.

**Tests.** `tests/agent/test_storage_faults.py`, `tests/protocol/test_unusable_copies.py`.
