# `cancel` of a deletion needs the host of every acker (open)

**Found by** an independent test of the operator's tools (a model).

**Symptom.** Every member confirmed the stop of a `delete`, and one replica's host was lost. `cancel` then blocked with `failover_unsafe` until that host returned. No write was lost.

**Cause.** `ReviveCluster` treats the stop as a power loss. Every process is new, so only the reports of all ackers exclude that the returning disks are old.

**Tried.** After a `cancel`, the planner and the guard omitted unreachable replicas from the possible holders. The test below then passed, but the model lost a write:
the primary's host had returned to a snapshot, and only the unreachable acker held that write. Blocking keeps it, as `tests/model/test_cancelled_deletion.py` shows.

**Not built.** Storing the primary's final set in the record would give the bound. The agent now [fences the primary](deletion-kills-the-primary.md) before the stop, but kills it after any failure,
and its reported `held_set` does not tell the two apart. The fix needs a reported and a stored field, and a new case of rule 9 in the election, the guard and the model.
A mistake there would lose writes, whereas blocking loses none.

**Workaround.** Bring the host back, or run `ackctl failover --accept-data-loss`.

**Test.** `tests/protocol/test_cancelled_deletion_quorum.py`, an expected failure.
