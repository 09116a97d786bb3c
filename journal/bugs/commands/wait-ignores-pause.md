# `--wait` never ended for a paused cluster

**Found by** an independent test of the commands (a model).

**How it showed.** The wait ran until its timeout if the cluster was also degraded, or awaited its turn in a rollout.

**Cause.** Only `state` showed a pause, and `degraded` hid it. The wait for a rollout read no cluster.

**Fix.** The status has `is_paused` and names the pause in its next action. Both waits read it.
`drain --wait`, which never ended after an `uncordon`, now fails too.

**Cost.** One more status request in each poll of a rollout.

**Test.** `tests/cli/test_outcomes.py`
