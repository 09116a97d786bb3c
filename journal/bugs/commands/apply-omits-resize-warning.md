# `apply` undid a resize without its warning

**Found by** an independent test of the commands (a model).

**How it showed.** After a cancelled second resize, or a resize back to values that preceded the file's, `apply` printed no
warning.

**Cause.** `cancel` erased the resized counts, and an `apply` of the present values kept outdated ones.

**Fix.** `cancel` counts as a resize, and `apply` erases the counts that it declares.

**Cost.** An unchanged `apply` can write the cluster once.

**Test.** `tests/rollouts/test_repeated_commands.py`
