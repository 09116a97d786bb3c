# A CALL got error 1290 after it had committed

**Found by** an independent test of clients (a model).

**Symptom.** A procedure committed a payment and then inserted an audit row. In a switchover the `CALL` failed with error 1290, and the documented retry paid twice.

**Cause.** `super_read_only` waits for the current statement of a procedure, not for the `CALL`.

**Fix.** On a server that has run a `CALL`, the driver keeps the assignment waiting behind a table lock of its own. Every new write then blocks.
It waits until each writing `CALL` has ended or is blocked, kills the blocked ones whose transaction history has a commit, and releases the lock.
It does so for `read_only` and again for `super_read_only`, because a privileged definer can commit between the two.

Waiting for a moment without a `CALL` would never end under load, and `FLUSH TABLES WITH READ LOCK` would wait for long reads. Neither was built.

A later independent test of clients (a model) still got the error with `autocommit = 0` and a `SELECT` before the `CALL`. The driver had compared the
transaction's start with that of the `CALL`, and now compares its end.

**What stays.** A `CALL` whose first write is the `COMMIT` of a transaction that its client had opened can begin after the last check.

**Cost.** Such a `CALL` stays half done, with an unknown outcome for its client. A procedure of one transaction keeps its session.

**Test.** `tests/conformance/test_mysql_procedure_calls.py`.
