# A primary with a hung data volume stayed ready

**Found by** an independent test of failovers (a model).

**Symptom.** With the logs on their own volume, every client's write blocked for the 90 s observed, and no failover started.

**Cause.** The agent saw a stall only inside a commit. These writes waited earlier, in InnoDB.

**Fix.** The first attempt also counted a marker that runs without waiting for a lock. It changed nothing, because markers went on
committing: they need no new page. It stays, for a full redo log. The agent now also reports a stall if InnoDB has had a pending
write or fsync for 20 s, without 16 MiB written or more commits than markers explain.
A version that took any written page for progress needed 53 s.

**Cost.** The failover starts after about 25 s, and only once clients no longer commit. A row lock that root holds on
`ackctl.markers` for 5 s fails an idle primary.

**Test.** `tests/mysql/test_data_file_stalls.py`.
