# A restored rollout made the recovery ignore the fleet file

**Found by** an independent test of the recovery (a model).

**How it showed.** After a recovery from a backup taken during a rollout, the floor fell from 2 to 1, or encryption was turned
off.

**Cause.** `apply` left those fields to the halted rollout, and so kept the backup's values.

**Fix.** A record that is not managed takes all values of the file. It stays in the rollout, so that a scheduled revert is not
lost.

**Cost.** An `apply` bypasses a rollout for a cluster that awaits its recovery.

**Test.** `tests/rollouts/test_concurrent_commands.py`
