# An adopted server cannot restart without the directory of its pid_file (open)

**Found by** [a review of the adoption](foreign-cluster-adoption.md) (a model).

**Symptom.** mysqld exits with "can't check PID filepath" once systemd or a reboot has removed that directory.

**Cause.** The server keeps its `pid_file`, and the agent's user cannot create a directory in `/run`.

**Fix considered, not built.** The agent could use its own path. The socket is usually in the same directory, though, and local clients and the former service depend on
its path. The adoption warns of both.

**Test.** `test_adopted_server_starts_without_the_directory_of_its_pid_file` in `tests/conformance/test_mysql_known_issues.py` (`xfail`).
