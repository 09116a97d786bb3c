# Encrypting a tablespace during a clone corrupted it

**Found by** an independent test of clones and encryption (a model).

**Symptom.** The donor or the recipient aborted at every start.

**Cause.** `ALTER TABLESPACE ... ENCRYPTION` deadlocked with the clone, and the agent stopped the applier in the middle of that statement.

**Fix.** If the applier runs such a statement, the agent ends the clone instead.

**Cost.** That clone is retried.

**Tests.** `tests/mysql/test_clone_encryption.py`.
