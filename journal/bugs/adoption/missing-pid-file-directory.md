# An adopted server could not restart without the directory of its pid_file

**Found by** [a review of the adoption](../../decisions/foreign-cluster-adoption.md) (a model).

**Symptom.** mysqld exited with "can't check PID filepath" once systemd or a reboot had removed that directory.

**Cause.** The server kept its `pid_file` and `socket`, and the agent's user cannot create a directory in `/run`.

**Fix.** While the directory is missing, a start uses the agent's own PID file and a socket in the data directory. The agent returns to the original socket once that exists.

**Failed attempt.** With the socket in the agent's runtime directory, the server did not return. That path can exceed the limit of a socket address.

**Cost.** Until a later start, local clients do not find the socket at its usual path.

**Tests.** `tests/conformance/test_mysql_imported_start.py`, and the last in `tests/takeover/test_unsafe_layouts.py`.
