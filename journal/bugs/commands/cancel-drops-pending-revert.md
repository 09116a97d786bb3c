# `cancel` of a restart dropped a pending revert

**Found by** an independent test of the operator's tools (a model).

**Symptom.** A reverting rollout skipped the cluster, so its lowered floor stayed.

**Cause.** A `cancel` superseded a rollout whenever the cluster lacked the rollout's values, which holds for every cluster that it has yet to reach.

**Fix.** A `cancel` that withdraws other work and changes none of the rollout's fields leaves the rollout alone. A stopped deletion counts as such work:
its `cancel` had no effect on a cluster that awaited a rollout.

**Cost.** To take a busy cluster out of a rollout, repeat `cancel` once that work has ended.

**Tests.** `tests/rollouts/test_repeated_commands.py`
