# The agent's change of the source deleted acknowledged writes

**Found by** an independent test of suspected faults (a model).

**Symptoms.** A `release` began while a tool's `STOP REPLICA SQL_THREAD` waited for a worker. The only acker lost 99 acknowledged writes.

**Cause.** `CHANGE REPLICATION SOURCE` deletes the relay log if both threads are stopped. The driver had seen a running applier, and its
statements then queued behind the stop while the receiver kept acking.

**Fix.** Every such change first stops the receiver, which waits for a running stop, and only then reads the channel. With a backlog it holds the
backup lock, under which MySQL refuses another session's stop. `relay_log_purge = OFF` was tried, and prevents nothing on 8.4.2 or 9.6.0.

**What remains.** The applier can still fail in the moment before the change, or be stopped then while DDL keeps the driver from the lock. MySQL has no
conditional form of the statement. The driver therefore stores the backlog's GTIDs first. The agent, also a later one, then reports the
loss, and the replica counts as a failed copy until it has received them again.

**Cost.** Two more queries in each change of the source, and eight more with a backlog. A tool's `STOP REPLICA` can fail in that moment.

**Tests.** The last two in `test_mysql_channel_resets.py`, and `test_unobserved_backlog.py`.
