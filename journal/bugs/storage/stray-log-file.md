# A stray file kept a deposed primary from starting

**Found by** an independent test of the catch-up (a model).

**Symptom.** With `binlog.000001.sql` beside the logs, each start failed.

**Cause.** The agent parsed the suffix of every file with the log's prefix as a number.

**Fix.** Only names with a numeric suffix are logs. A tail is not cut if the last of those is not the last in the index, because it could be an operator's copy.
Reading only the index was rejected: an imported server can have it elsewhere, and a power loss can damage that of the relay log.

**Cost.** With such a numbered copy the primary is cloned again.

**Tests.** `tests/conformance/test_mysql_stray_files.py`.
