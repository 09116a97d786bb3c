# A server without its PID file counted as exited

**Found by** an independent test of the hosts (a model).

**Symptom.** Seen once: the agent reported a running primary as exited, and seemed to cut its live log. The test reproduces the wrong state.

**Cause.** A new agent found its own servers only by `run/mysqld.pid`.

**Fix.** If that fails, it searches once for a `mysqld` in the data directory. It repeats that search before it examines a tail.

**Cost.** One scan of the processes for each.

**Tests.** `tests/conformance/test_mysql_stray_files.py`.
