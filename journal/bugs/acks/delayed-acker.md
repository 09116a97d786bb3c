# `SOURCE_DELAY` on the ackers kept a failover waiting

**Found by** an independent test of a DBA's routine work (a model).

**Symptom.** With a delay of one hour on each replica, a failover left no writable primary.

**Cause.** A promotion waits for the backlog, and nothing removed the delay.

**Fix.** A delay on a connected acker is drift, which its agent removes. Removing it at the promotion was rejected: without a
running receiver, that change deletes the relay log.

**Cost.** An acker cannot be a delayed replica. A delay that is set while it is disconnected stays until it connects.

**Test.** `tests/conformance/test_mysql_drift_repair.py`.
