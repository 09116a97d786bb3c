# A restore counted deleted clusters

**Found by** an independent test of the operator's tools (a model).

**Symptom.** It reported one cluster and advised `adopt '*'`, but `status` then said "no clusters".

**Cause.** The count included tombstones, which `status` and patterns omit.

**Fix.** `store backup` and `store restore` omit them too.

**Test.** `test_backup_and_restore_do_not_count_a_deleted_cluster`
