# A release with pending encryption stopped the appliers

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After the release, the replicas' appliers stopped.

**Cause.** Each server gets its keyring at its next start. A primary that restarts first encrypts new tables, which a replica without a keyring cannot create.

**Fix.** The release is blocked (`release_needs_restart`) while a member has a pending encryption option.

**Cost.** One rolling restart before such a release.

**Test.** `test_release_needs_the_restart_that_applies_encryption`
