# A backup on the primary made a reused copy fail

**Found by** an independent test (a model), once, as a lead.

**How it showed.** A cluster grew again during a backup on its primary. The retained copy was replaced with `reuse_failed`, and cloned.

**Cause.** The backup defers the allow list, so the copy could not attach. Its growing backlog counted as a catch-up that is slower than a clone.

**Fix.** The measurement is suspended while the copy is disconnected and the allow list is deferred.

**Test.** `test_backlog_that_grows_behind_a_backup_on_the_primary_causes_no_clone` in `tests/protocol/test_reuse.py`
