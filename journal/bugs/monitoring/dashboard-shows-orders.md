# The dashboard showed orders as results

**Found by** an independent test in a browser (a model).

**How it showed.** A reverted rollout was a green "completed", a cancelled one named its revert time, and one with skipped
clusters was "on time". An empty host stayed "draining", and unknown writes had no badge.

**Cause.** The fields came from the phase, the options and the host's flag, which say only what was ordered.

**Fix.** The status of a rollout has `is_reverted`, and no revert time that will not come. The page shows "reverted",
"incomplete", "drained", "writes unknown" and "acks unknown". Skipped and ignored clusters count neither as progress nor as
on time.

**Cost.** None.

**Test.** `tests/cli/test_dashboard.py`, `tests/rollouts/test_rollout_decisions.py`
