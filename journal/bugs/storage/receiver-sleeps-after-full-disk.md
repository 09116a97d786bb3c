# One second of a full disk on the replicas stopped writes for 60 s

**Found by** an independent test of the core (a model).

**How it showed.** Both replicas' volumes were full for 1 s. They stayed connected, and acked nothing for 60 s.

**Cause.** MySQL repeats a log write that found no space only after 60 sleeps of 1 s.

**Fix.** While the receiver's state is `Waiting for disk space` and space is free, the agent ends each sleep with `SIGALRM`.
MySQL then repeats the write, and loses no byte.

**Rejected.** A `KILL` drops the buffered bytes. A restart of every replica would make each count as a failed copy.

**Still open.** An applier that waits for space in its binary log sleeps for the 60 s, and its replica lags. It shows no such state,
and the [check for a failed write](full-disk-damages-binary-log.md) relies on that duration.

**Test.** `tests/conformance/test_mysql_space_wait.py`, with an expected failure for the applier.
