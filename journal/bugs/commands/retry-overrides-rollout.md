# A retry bypassed a halt, or dropped a revert

**Found by** an independent test of the commands (a model).

**How it showed.** The repeated command line of a halted rollout changed the remaining clusters. A repeated `--revert-at`, or
a `cancel` of a cluster whose change was complete, left a lowered floor for good.

**Cause.** Only a request without rollout options counted as a repetition. Any other, and every `cancel`, took the cluster
out of the rollout, even if it changed no value.

**Fix.** Equal values are left to the rollout, whatever the options, and other times are refused. `cancel` takes a cluster
out only if it withdraws the rollout's values, and is refused once they are in effect.

**Cost.** To give one waiting cluster the rollout's values at once, cancel the rollout first.

**Test.** `tests/rollouts/test_repeated_commands.py`
