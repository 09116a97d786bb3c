# Prepared XA transactions prevented a switchover

**Found by** CI, as a random failure of `tests/independent/test_privileged_writes.py`.

**Symptom.** Four clients each kept some XA transactions prepared for 1.5 s. A switchover waited for one after another, and was rolled back after 60 s.
It began only if a poll happened to find none of them older than 1 s. The first guess, a lock cycle with `read_only`, was wrong: no demotion had begun.

**Cause.** After `XA PREPARE` has detached a transaction, performance_schema still shows it as the session's `ACTIVE` one, and its locks as the session's.
The agent therefore took it for a long write. It neither delays `read_only` nor is lost in a switchover. The row stays `ACTIVE` even after `XA COMMIT`, so
drains took such an idle session for a busy one too.

**Fix.** One condition, which excludes the state `PREPARED`, defines an open transaction for every query of the driver. An idle session is never a writer.

**Cost.** A client whose transaction has been prepared for over 1 s loses its connection, as all others do, and commits on the successor.

**Regression.** An independent test of that fix (a model) found that no switchover began if the transactions had also read a table, even for a foreign key.
Their `SHARED_READ` locks had outlived a statement outside an open transaction, which is how the driver recognizes `LOCK TABLES ... READ LOCAL`.
For that purpose an `ACTIVE` row counts as a transaction again, which covers `xa_detach_on_prepare = OFF`. That alone fails once a later read replaces the row.
A detached transaction keeps copies of its locks, and on 8.4 and 9.6 their `source` is `mdl.cc`, while `lock_duration` does not differ. The driver ignores these copies,
so a long read after `XA PREPARE` is no long write either. A long `CALL` still is, because the demotion would wait for it.

**Tests.** `tests/conformance/test_mysql_prepared_transactions.py` and `test_switchover_does_not_wait_for_the_session_of_a_prepared_branch`.
