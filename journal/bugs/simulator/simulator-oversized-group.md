# The simulator dropped an acknowledged commit group above 32 MiB

**Found by** an independent test of the simulator (a model): ten clients wrote 4 MB each during a disk stall, and every copy lacked those writes after a restart.

**Cause.** A stalled disk let the pending group grow without a bound. It was logged and acknowledged as one record, and recovery took any record above 32 MiB for a torn tail.

**Fix.** Pending writes are logged in groups of 1 MiB plus one request. Recovery judges a record only by its length and checksum, so a large record of 0.4.0 opens too.

**Cost.** One fsync for each MiB that queued behind a stall.

**Tests.** `test_writes_behind_a_stalled_disk_are_logged_in_bounded_groups` and `test_large_record_is_not_taken_for_a_torn_one` in `tests/sim/test_record_integrity.py`.
