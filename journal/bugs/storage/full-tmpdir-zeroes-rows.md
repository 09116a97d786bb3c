# After a full tmpdir, a commit reached the replicas with zeroed columns

**Found by** an independent test of the core (a model). **Fixed** for transactions up to 1 MiB, and detected and repaired for larger ones.

**Symptom.** An `INSERT` of 50 kB succeeded, the next one failed with error 3 on a full `tmpdir`, and `COMMIT` succeeded. The primary had `amount = 1111`, both replicas had 0, and the status was `ready`. With small rows the zeros covered event headers, and writes stopped.

**Cause.** Read in MySQL's `mf_iocache.cc` and `binlog_ostream.cc`. `my_b_flush_io_cache` advances its position and empties the buffer even if the write fails. The statement's rollback seeks to the end of the previous statement, which is past the end of the file. Checksums are computed at the commit, over the hole. The cache is opened without `MY_WAIT_IF_FULL`, and nothing is written to the error log.

**Fix.**
- `binlog_cache_size` defaults to 1 MiB instead of 32 KiB. A transaction that fits writes no file.
- Each status read compares the server's count of errors 1026 and 1534, one of which the failure raises as a second condition. The first attempt counted only 1026, and so missed a failure within a table map. After a change, the agent kills the sessions that have raised one beside error 3, and reads what was logged since the last unchanged count, until those sessions have ended.
- A hole runs from a page boundary of the cache to the end of an event. If an event ends in such zeros, the primary gets [a mark](../schema-changes/renumbered-rows-differ.md), so the replicas are rebuilt and no failover or switchover promotes them. If a header is unreadable, no replica can have acked that commit, and the agent kills the server.
- A log that the agent cannot examine (encrypted cache, compression, no key, over 200,000 events) counts as damaged.

With `binlog_cache_size = 32768`, the first case now ends with three equal copies, and the second with a failover after 0.9 s.

**Regression.** A test of this fix (a model) exceeded `max_binlog_cache_size` on an encrypted cluster, which also raises error 1534, and every replica was rebuilt. Errors between two polls are now ignored if as many errors 1197 explain them, and no error without a counter of its own, such as error 3, was raised. Subtracting 1197 from the count failed, because it can also occur alone. The rebuild remains beside an application's own error numbers, since MySQL counts them with error 3. Without that condition, an error 1197 could hide a failed write.

**Rejected, from reading and not built.**

| Option | Reason |
|---|---|
| `tmpdir` on the data volume | Another process can fill that volume between two polls too. Sorts would then also fill the volume of the log. |
| `max_binlog_cache_size` below the buffer's size, so that nothing spills | It either refuses large transactions, or each session and each of 64 applier workers keeps the memory of its largest one. |
| A seccomp filter on a seek past the end of a file | `my_b_fill` makes such a seek for each small commit of a session that has spilled before. |
| A rebuild after every error 1026 | A rolled back bulk statement would cost hours without a failover. |

**Cost.** One query for each status read, and up to 1 MiB for each session that writes. A row that happens to end in zeros just after a page boundary causes a needless rebuild, but only next to a real error. Error 3 has no counter of its own, so once a server has raised any unlisted error, `SIGNAL` with 1026 or a transaction above `max_binlog_cache_size` also starts a scan.

**What remains.** A client can commit a larger transaction before the next poll. If the primary is lost before its mark is reported, or for good before the rebuild ends, only the zeros remain. A running server gets the new default and error counters at its next restart. A released server has only the default.

**Tests.** `tests/conformance/test_mysql_failed_spill.py`, in which the commit before the poll is an expected failure.

**Later.** [The guard](../../decisions/spill-reservation.md) has replaced this mechanism.
