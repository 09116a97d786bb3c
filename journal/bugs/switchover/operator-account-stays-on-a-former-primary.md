# A former primary kept the sessions of an account with PROCESS

**Found by** an independent test of the clients (a model).

**Symptom.** After a switchover, 20 of 20 writes in 20 s got error 1290 on one session. Its account had `PROCESS`, or shared its user name with one that had.

**Cause.** The agent spared every operator's session, even after a refused write, and recognized an operator by its user name alone.

**Fix.** The host decides too, as in a drain. An operator's session is closed like any other, unless it holds a table or backup lock or reads the log.
That of an account with `SUPER` or `CONNECTION_ADMIN` is closed only after a refused write within `drain_timeout`. A closed gate spares these too.
Both clients then got one error 1290, one lost connection and 18 successes.

**Cost.** A monitoring tool reconnects once, `drain_timeout` after a switchover.

**Regression.** A review (a model) found that the query scanned `mysql.user` for each session. With 900 sessions and 2,000 accounts, a switchover was
unfinished after 40 s. The driver now reads the accounts once, and matches each distinct user and host itself.

**Tests.** `test_kept_writers.py`, `test_list_of_sessions_does_not_read_the_accounts_for_each_session` and `test_session_has_the_privileges_of_its_own_account`.
