# An `apply` lowered the floor that its own rollout had raised

**Found by** an independent test of the commands (a model).

**How it showed.** An `apply` with floor 2 waited 5 s for a silent host while the rollout of that floor reached the cluster. It
stored floor 1, and K fell.

**Cause.** The values that `apply` leaves to a rollout were copied from the record before the request's awaits.

**Fix.** Only the names of those fields are chosen in advance. Their values are read in each attempt of the compare-and-swap, and
the merged spec is validated. `cancel` had the same fault: it decided before its awaits that a rollout had not started the
cluster, and then restored nothing.

**Cost.** None.

**Test.** `tests/rollouts/test_concurrent_commands.py`
