# A recovery ended a hold

**Found by** an independent test of the recovery (a model).

**How it showed.** The applier that a backup job had stopped was started again.

**Cause.** The recovered record took its holds only from the backup.

**Fix.** The members' summary (rule R5) has the holds, and the recovery keeps the later end of each.

**Cost.** None.

**Test.** `tests/controller/test_outdated_store.py`
