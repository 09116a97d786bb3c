# A comment hid a running XA COMMIT or ALTER TABLE

**Found by** an independent test of [the fallback for MySQL 9](../clients/four-byte-character-fails-status.md) (a model), as a lead. Reproduced on 9.6.

**Symptom.** The search for running XA statements missed `/* ... */ XA COMMIT` if the comment had a NUL and any statement had a 4-byte character, or if the comment had 64 KiB.
A demotion could then be confirmed before that commit. In the same way a running `ALTER TABLE` that numbered rows was never examined. The fallback also took the agent to 1.5 GB beside large binary statements.

**Cause.** `SHOW PROCESSLIST` ends each text at its first NUL, and `information_schema.processlist` after 64 KiB. The fallback kept every statement whole until it had read the last one.

**Fix.** Each search for a kind of statement also reads the parsed type from `events_statements_current`. The text still counts, because it shows the statements of stored programs.
The fallback streams its rows and keeps 64 KiB of each.

**Cost.** 9 ms instead of 2 or 3 for one search with 900 sessions. It runs only around DDL, and after the use of XA in a demotion or at a rotation. The agent still receives each statement whole, one at a time.

**Test.** `tests/conformance/test_mysql_hidden_keywords.py`.
