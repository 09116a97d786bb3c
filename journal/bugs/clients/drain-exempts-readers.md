# A drain exempted ordinary readers

**Found by** an independent test of clients (a model).

**Symptom.** Two kinds of session kept reading from an isolated, drained replica.

**Cause.** A session that had held a table lock was exempt for the whole drain. An operator's account also exempted every account of the same user name.

**Fix.** The first exemption ends 10 s after the last lock. For the second, the account with the most specific matching host decides.

**Cost.** A dump by an unprivileged account ends if it holds neither a lock nor an older snapshot for 10 s.

**Test.** `tests/conformance/test_mysql_client_sessions.py`.
