# A failed batch worker made the agent discard the relay log

**Found by** a random failure of `test_relay_log_stays_if_the_source_has_purged_it` on a busy machine.

**How it showed.** The source had purged what the replica's relay log held. The worker's stream failed, as it should, but the agent reset the channel anyway, so the replica needed another clone.

**Cause.** The agent checked the worker's report for a failure, ran a query, and then took any report for readiness. The failure arrived during that query.

**Fix.** The query runs first.

**Test.** The same test with `is_check_slow`, in `tests/conformance/test_mysql_batches.py`
