# The restore of an interrupted adoption created an empty cluster

**Found by** an independent test of the operator's tools, as a lead (a model).

**Symptom.** `adopt` made the restored record a managed cluster without instances, while the real servers ran.

**Cause.** The restore replaced the mode `Importing`, and no agent reports a server before it has taken it over.

**Fix.** The restored mode keeps the import's hosts. Without a manifest, `adopt` asks for its `--server` options. With one, or while one of those hosts is silent, it refuses them.
Keeping `Importing` was rejected, because the import may have completed and the cluster failed over since the backup.

**Cost.** `adopt '*'` fails until that adoption is repeated.

**Test.** `tests/takeover/test_restored_adoption.py`
