# A waiting switchover outlived its cause

**Found by** an independent test of the commands (a model).

**Symptom.** The switchover of a drain waited for a held replica, and then ran despite a later `pause`, `uncordon` or closed
window.

**Cause.** Those conditions were checked only at its start, and the record did not tell it from an operator's request.

**Fix.** The planner marks its own switchovers, and rolls one back before it gates writes if any of these holds. It starts again
when it is due.

**Cost.** None.

**Test.** `tests/protocol/test_withdrawn_switchover.py`.
