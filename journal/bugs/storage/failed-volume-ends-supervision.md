# A failed file system ended an instance's supervision

**Found by** an independent test of the core (a model).

**How it showed.** Every access to the primary's state directory failed with EIO, and mysqld exited. No failover started in 45 s, and the status said that writes were accepted.
A replica without a process kept passing its health check.

**Cause.** The report of the first error read the error log again. That exception ended the supervisor's task, and the last observation stayed.

**Fix.** If a failure cannot be reported, the supervisor publishes `unresponsive` without any I/O, and continues. It does not report `down`,
because that is evidence of an exit, and the unreadable log may show a shutdown that has released commits.

**Test.** `test_instance_whose_files_are_unreadable_is_not_reported_as_running` in `tests/agent/test_failed_volume.py`
