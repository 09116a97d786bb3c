# MySQL wrote rows of an encrypted cluster in clear text

**Found by** the marker tests of [encryption](../../decisions/encryption.md), and by reading the code (a model).

**Symptom.** `run/error.log` quoted the key of a row that failed to replicate. Temporary tablespaces hold rows too.

**Cause.** An applier logs the full text of its error, under the code MY-010584.

**Failed attempt.** `log_error_suppression_list` accepts that code, but the line stayed on 8.4 and 9, because it is an error.

**Fix.** In an encrypted cluster the agent adds `log_filter_dragnet` to the running server before it starts the applier. Its rules replace
the text of those messages, and of a scheduled event's (MY-010045). The option file is unchanged, so an installation without that component still starts, with a warning in the status.

**Cost.** The error log no longer says why replication or an event failed. The status keeps the error code, and the running server the full text.

**Open.** InnoDB cannot encrypt a temporary tablespace, and a `tmpfs` would let one query exhaust the host's memory. The report of a crash is
not filtered (not tested).

**Test.** `tests/conformance/test_mysql_clear_text.py`, with an `xfail` test of the temporary tablespace.

**Later.** Partly superseded by [a later decision](../../decisions/temporary-tablespaces-in-memory.md).
