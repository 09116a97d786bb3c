# A snapshot of large values stalled the simulator

**Found by** an independent test of the simulator (a model): a growth of a cluster with 400 values of 1 MB failed writes.

**Cause.** A snapshot encoded 1,024 rows in one turn of the event loop, and again at each of up to ten halvings. The donor sent no ack meanwhile.

**Fix.** A chunk ends at 1,024 rows or 1 MiB, and is encoded once. **Cost.** A loop over the rows in Python, not measured.

**Test.** `test_snapshot_encodes_large_values_in_small_chunks` in `tests/sim/test_record_integrity.py`.
