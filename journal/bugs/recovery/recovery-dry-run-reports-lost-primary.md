# The dry run of a recovery reported a lost primary

**Found by** the test of another fix (a model).

**How it showed.** `adopt --dry-run` on an empty store exited with 1 and advised a failover of a healthy cluster.

**Cause.** The dry run used the reports for the stored record, which had no instances.

**Fix.** It uses the reports in the inventory that `adopt` has read.

**Cost.** None.

**Test.** `test_lost_store_that_returns_after_a_refused_recovery_is_suspended`
