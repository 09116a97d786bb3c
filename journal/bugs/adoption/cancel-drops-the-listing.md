# A deletion after `cancel` erased another server's files

**Found by** a review of [the fix for absent volumes](../storage/absent-volume-counts-as-reused.md) (a model).

**Symptom.** An adopted server's volume was absent during `delete`, and other files appeared at its path. After `cancel`, a later deletion erased them.

**Cause.** `cancel` dropped the empty listing, which had spared them. The [marker](reused-directory-is-erased.md) covers this, but a server has none until an agent of this release has connected to it.

**Fix.** Without a marker, dropping an empty listing flags the directory as unverified. Its files are spared until a server on them has accepted the agent's password.

**Cost.** A copy that never starts again after such a `cancel` must be deleted by hand.

**Test.** `tests/agent/test_cancelled_deletion.py`, with the simulated engine.
