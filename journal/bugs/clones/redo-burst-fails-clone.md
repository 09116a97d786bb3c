# A redo burst fails a clone at its end (open)

**Found by** [the work on the redo archive](../../decisions/provisioning.md#the-limit-of-the-redo-archive) (a model), and now reproduced on MySQL 8.4.

**Symptom.** Just over 1000/32 times the redo capacity, written during the page copy alone, ended the clone with error 3862.

**Cause.** MySQL fixes the size of the archive when the page copy starts, and the agent can size it only by the redo until then.

**Fix considered, not built.** A larger factor only moves the limit, and prolongs the donor's crash recovery. The retry expects the redo of the failed clone.

**Test.** `test_clone_survives_a_redo_burst_in_its_page_copy` in `tests/conformance/test_mysql_known_issues.py` (`xfail`).
