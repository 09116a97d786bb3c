# A password rotation got the primary killed

**Found by** an independent test of the primary's fixes (a model).

**Symptom.** Without a spare acker, an account statement during `rotate-passwords` ended in [the kill of the primary](../acks/account-statement-keeps-the-gate-open.md).

**Cause.** The statement held the ACL lock while it waited for the ack of the replica whose login needed that lock.

**Fix.** The replica's agent holds the primary's backup lock, as the clone account, from before it stops the receiver until that has logged in.
An account statement waits for that lock before it takes the ACL lock.

**What stays.** An unplanned reconnection, or that of a `release`, can still meet such a statement. So can a rotation whose login at the primary fails or takes over 1 s.

**Cost.** A rotation waits for running DDL, and each attempt delays new DDL by up to 2 s.

**Tests.** `tests/conformance/test_mysql_account_lock.py`. The unplanned reconnection is an expected failure.
