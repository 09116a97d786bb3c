# A crash inside a rotation made the log unreadable

**Found by** a review of the tail cut (a model), as a lead.

**Symptom.** With a new file that the index did not list yet, the search for a tail failed. That reports `tail_not_cut` even if there is no tail.

**Cause.** Every unlisted last file counted as a stray one.

**Fix.** The last listed file is examined if it is closed. No cut was ever missed: a rotation closes a file only after its prepared transactions have committed.

**Test.** `test_crash_before_a_rotation_updates_the_index_leaves_the_log_readable`, which restores the earlier index.
