# `pause` with a pattern skipped a deleted cluster

**Found by** an independent test of the commands (a model).

**How it showed.** `pause '*'`, `pause --label` and `cancel '*'` exited with 0, and the deleted cluster's data was destroyed at
the end of its retention.

**Cause.** Every command but `adopt` skipped a cluster with a deletion or release, unless the request named it.

**Fix.** `pause` applies to every selected cluster whose deletion or release is not final. `cancel` is refused until the deleted
cluster is named or no longer selected, because a revived cluster takes writes. `resume` still skips it, so that `resume '*'`
destroys no data. All three apply to a pending release.

**Cost.** After `pause '*'` and `resume '*'`, a deleted cluster stays paused until it is resumed by name.

**Test.** `tests/controller/test_retained_data.py`
