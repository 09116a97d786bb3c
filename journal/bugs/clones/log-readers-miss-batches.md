# Log readers missed batched transactions

**Found by** two independent tests, of batches and of clients (models).

**Symptoms.** A reader with `CONNECTION_ADMIN` on a restarted replica got neither the batched transactions nor an error. After `ackctl restart` under load, no
member could serve a reader that had paused before it.

**Cause.** A dump thread checks `gtid_purged` only at its start, and such a reader passes `offline_mode`. In a rolling restart, every member caught up in batches.

**Fix.** The end of a run kills the dump threads after it has extended `gtid_purged`, and before logging resumes. A replica whose log fills a gap in the middle
of its source's log catches up with MySQL's applier. In a restart that is the former primary.

**Cost.** That catch-up is slower. If its lag has not fallen in a minute, it uses batches after all, since a copy that acks matters more than a reader's position.
A reader can then still get error 1236 from every member.

**Tests.** `test_mysql_batch_ends.py` and `test_batch_permission.py`.

That fallback later became [conditional](../../decisions/failover-marks.md#restarts).
