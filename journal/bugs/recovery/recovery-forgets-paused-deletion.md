# A recovery continued a deletion that was paused

**Found by** an independent test of the recovery (a model).

**How it showed.** A cluster was deleted and paused after the backup. One retention after the recovery, every copy was gone.

**Cause.** The deletion came from the manifests, but the pause from the backup.

**Fix.** A deletion that is not final is recovered as paused, and the guard requires that. Reading the pause from the agents would
not suffice, because a `pause` or `cancel` may have reached none of them.

**Cost.** One `resume` for each deleted cluster after a recovery. Until then, `adopt --wait` reports that cluster as paused.

**Test.** `tests/controller/test_retained_data.py`
