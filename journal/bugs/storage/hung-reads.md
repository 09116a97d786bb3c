# Hung reads of a volume blocked the agent, so sessions read frozen rows

**Found by** an independent test of the core (a model).

**How it showed.** The block device of a state directory hung after its files had been evicted from the page cache. An open session on a replica read frozen rows for the 60 s observed.
One on an isolated primary read stale rows after the successor had committed.

**Cause.** The event loop read the error log, the binary log's index and header, and several small state files at each poll. One blocked read stopped every drain and lease check of the host.

**Fix.** These polls use `RWF_NOWAIT` (`engines/page_cache.py`). If a page is missing, a thread loads it, and the poll gets the last content of the file if its metadata are unchanged:
the answer that it would have had without the eviction. The scan of a guarded server's error log is deferred, because that server cannot have begun a shutdown. Nothing depends on a timeout.

With the same fault on 8.4, a replica's session ended after 3.3 to 3.6 s (3 runs). It took 8.3 s in one run in which MySQL also blocked `SHOW REPLICA STATUS`. An isolated primary's ended after 1.1 and 1.5 s.
It took 5.3 s if the commits blocked in the log write, because the test's proxy still answers TCP, which renews [the lease](../../../docs/safety.md#the-lease).

**Not chosen.** A watchdog thread that closes gates or kills servers when the loop blocks cannot tell which instance's volume hangs. It would stop the healthy primaries of that host, also at a short stall.

**Cost.** A few more system calls per poll, not measured.

**Left to [the guard's watchdog](../../decisions/hung-volume-watchdog.md).**

- A read without an earlier result blocks as before: after a restart or a reconnection of the agent, for a directory, or for the error log of an unguarded server, where a deferred scan could overlook a shutdown that has released commits.
  So does any read on a file system without `RWF_NOWAIT`.
- If MySQL blocks `SHOW REPLICA STATUS` and the host is isolated too, nothing drains the replica (4 of 4 runs). Its health check fails within 3 s.
  A drain from a timer beside the blocked monitor was not built: it could overlap a slow promotion and leave the new primary refusing clients.

**Tests.** `tests/mysql/test_hung_reads.py`, with one expected failure.
