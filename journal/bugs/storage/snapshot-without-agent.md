# A snapshot from a time without an agent matched newer logs

**Found by** an independent test of the operator's tools (a model).

**Symptom.** One replica's data volume was restored. It had GTIDs without rows, and a switchover lost 635 writes.

**Cause.** Only the agent renewed the [stamps](../../decisions/log-volumes.md), and the server outlives it.

**Fix.** A process that lives as long as the server renews them while no agent holds its lock. A snapshot from the last second, or from a time in which the agent hung, still matches.

**Cost.** One Python process for each server with several volumes.

**Tests.** `tests/mysql/test_stamp_writer.py`.

**Later.** Partly superseded by [a later decision](../../decisions/innodb-gtids-after-a-crash.md).
