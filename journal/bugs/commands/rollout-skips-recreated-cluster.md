# A rollout did not create a cluster under a freed name

**Found by** an independent test of the commands (a model).

**How it showed.** `apply --wait` with a rollout exited with 0, and the cluster did not exist.

**Cause.** The tombstone of the deleted cluster counted as an existing cluster, so the creation was staged, and the rollout
skipped it as deleted.

**Fix.** A tombstone is in no rollout.

**Cost.** None.

**Test.** `tests/rollouts/test_repeated_commands.py`
