# With a full tmpdir, the primary committed a transaction that its log lacked

**Found by** an independent test of the core (a model). **Fixed** for transactions up to 1 MiB.

**Symptom.** `COMMIT` of 50 kB gave error 1026, but the primary had the rows, and its log had only their GTID event. Both replicas became `incomplete` and were rebuilt, and failovers blocked meanwhile.

**Cause.** The end of a cache that has spilled is written to `tmpdir` inside the group commit. The server aborts only if that fails for the group's first transaction.

**Fix.** `binlog_cache_size` defaults to 1 MiB, [as for the zeroed rows](full-tmpdir-zeroes-rows.md). The first case then passed 3 of 3 faults, against 2 of 11 without a rebuild.

**What remains.** A larger transaction still causes the rebuild, without loss. A failover instead would be unsafe: later commits are acked at once, and can depend on the rows that only the primary has.

**Tests.** `test_transaction_of_ordinary_size_needs_no_file`, and the expected failure `test_primary_commits_no_transaction_that_its_log_lacks`, in `tests/conformance/test_mysql_failed_spill.py`.

**Later.** [The guard](../../decisions/spill-reservation.md) has replaced this mechanism.
