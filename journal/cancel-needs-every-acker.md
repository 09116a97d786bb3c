# `cancel` of a deletion needs the host of every acker (open)

**Found by** an independent test of the operator's tools (a model).

**Symptom.** Every member confirmed the stop of a `delete`, and one replica's host was lost. `cancel` then blocked with `failover_unsafe` until that host returned. No write was lost.

**Cause.** `ReviveCluster` treats the stop as a power loss. Every process is new, so only the reports of all ackers exclude that the returning disks are old.

**Considered, not built.** Storing the `held_set` of each confirmed stop would give the bound. But that set is the agent's last reading before the shutdown, and a replica can ack after it.
It is also empty after a restart of the agent. A complete set needs a fence before the stop, a stored field and a new case of rule 9. A mistake there would lose writes, whereas blocking loses none.

**Workaround.** Bring the host back, or run `ackctl failover --accept-data-loss`.

**Test.** `tests/protocol/test_cancelled_deletion_quorum.py`, an expected failure.
