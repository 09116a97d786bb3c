# An adoption failed on the encrypted log of a former primary

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `lock_accounts` failed at every repetition if a replica's encrypted log had a GTID of its own UUID.

**Cause.** The status read searched that log for no-ops with the instance's keyring, which is filled only after `take_over`.

**Fix.** None of its own: by then an unreadable transaction no longer failed a status read, and the reproduction passed.

**Cost.** None.

**Tests.** `test_encrypted_former_primary_is_adopted_and_not_released_without_a_restart`.
