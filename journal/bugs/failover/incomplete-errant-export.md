# The last copy was deleted after an incomplete export

**Found by** an independent test of the catch-up (a model).

**Symptom.** The event said "exported", but the file had 1,636 of 48,000 writes. A copy whose log volume was absent was deleted with no export.

**Cause.** No log has cloned or batched transactions, and the export only noted that in its header. Without data files the agent skipped it.

**Fix.** An export returns what it lacks. The agent reports that part in `lost_set`, so rule 15 and its guard keep the copy until an operator permits the deletion, also under
a controller of 0.4.0. It exports an absent volume when that returns. A tail is cut only after a complete export.

**Cost.** The cluster takes writes but is `blocked` until `replace`, even if the missing transactions were never acknowledged.

**Tests.** `tests/agent/test_storage_faults.py`, `tests/conformance/test_mysql_stray_files.py`.
