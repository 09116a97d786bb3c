# A skipped XA COMMIT succeeds with fewer than K copies (open)

**Found by** an independent test of failovers (a model).

**Symptom.** The log rotates while an `XA COMMIT` waits and the ackers reconnect. The commit succeeds, and no replica has it.

**Cause.** MySQL omits it from `Previous_gtids`, and an ack of any later position releases it. That can happen between two polls of an agent.

**State.** [The gap is detected](gaps-in-gtid-sets.md), and a failover blocks until a rebuilt replica has the commit. If the primary's disk is lost before that,
the transaction is only prepared on the replicas. No further fix was tried.

**Test.** `tests/conformance/test_mysql_skipped_xa_commit.py`, an expected failure.
