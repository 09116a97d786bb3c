# With `autocommit = OFF`, a catch-up never ended

**Found by** an independent test of the clients (a model).

**Symptom.** After batches, a replica stayed `unresponsive` with error 1766 for `SET GLOBAL gtid_purged`.

**Cause.** The agent's sessions kept the server's default, so a read opened a transaction. asyncmy's `autocommit=True` sends nothing if the handshake has that flag.

**Fix.** Each login sets `autocommit` itself.

**Cost.** One round trip for each login.

**Test.** `tests/conformance/test_mysql_autocommit.py`.
