# A dump of all databases locked the agent out

**Found by** an independent test of the clients (a model).

**How it showed.** Root restored `mysqldump --all-databases` of another cluster. Every applier stopped, and every new clone refused its agent's login. After a crash the primary did too.

**Cause.** The dump replaces `mysql.user`. The running server keeps its cached accounts, so only the next start shows the other cluster's passwords.

**Fix.** Twice a second the agent reads the hash of its own account. If a new one matches no secret, the agent sets the passwords of its accounts again, as in a rotation.
A first attempt compared the account's label, which only a rotation sets. Its test passed, and the reproduction script did not.
Setting them in the init file was rejected: the refused login is what reveals another cluster's data directory.

**Open.** The dump also drops `mysql.slave_worker_info`, which stops every applier, so all replicas are rebuilt. A dump of a server without ackctl removes the agent's accounts.
`CREATE USER` finds them in the cache, and `FLUSH PRIVILEGES` would take the agent's own privileges, so no repair was built.

**Tests.** `tests/conformance/test_mysql_system_schema_dump.py`, with the open cases as expected failures.

**Later.** [`root.cnf` is now restricted](../../decisions/restricted-administrator.md), so only the superuser can cause this. A test of that refusal has replaced the expected failure.
