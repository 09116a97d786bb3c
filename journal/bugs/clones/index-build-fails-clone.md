# A healthy clone was discarded if its donor was building an index

**Found by** an independent test of the fixes (a model). No release has this bug.

**Symptom.** With `ADD KEY` or `FORCE` running on the donor, 4 of about 14 clones on 8.4 and 1 of 16 on 9.6 failed with `page N of app/payments.ibd is damaged`, and were repeated.

**Cause.** The [page check](unverified-page-formats.md) required a redo record that initializes each allocated, empty page. An index build logs only the allocation. Recovery drops the unfinished index.

**Fix.** The search of the redo log, added by d2ef4f1, is undone.

**Attempt.** A refinement also excused a page whose extent descriptor the log changes, and each file with an empty root page above other pages of the same index.
It passed the few clones of a small table that were run. It was not kept: the pages that a rolled-back or hours-long build leaves empty were not examined, and a false alarm repeats a clone of terabytes.

**Cost.** As in 0.4.0, a clone copies a zeroed page without a link if its descriptor page has changed since the checkpoint.

**Lead.** A long build can keep an upper page latched past a checkpoint, which the remaining rule would report. That did not show in 47 samples of builds over 600,000 rows.
Nor did it in 25 samples of two builds of a 950 MB index on 8.4, for which the server was suspended and its file checked. The rule needs an empty, allocated page in a range of 256 MiB
that the build has left. Eight of the samples counted those pages, and found them only in the range that was being filled. No build ran for hours.

**Test.** `test_page_that_an_index_build_has_not_written_yet_is_no_damage`.
