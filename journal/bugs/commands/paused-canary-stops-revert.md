# One paused cluster stopped every revert

**Found by** an independent test of the commands (a model).

**How it showed.** No cluster was reverted at `--revert-at`, and the rollout neither halted nor slipped.

**Cause.** The canaries were chosen before the paused clusters were left out.

**Fix.** They are chosen afterward. A canary that the operator has named still precedes the change, but not its revert.

**Cost.** None.

**Test.** `tests/rollouts/test_rollout_decisions.py`
