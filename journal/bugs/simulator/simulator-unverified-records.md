# The simulator applied or skipped a damaged log record

**Found by** an independent test of the simulator (a model). One changed byte in a lagging replica's log changed a balance, and that copy was promoted.
One flipped bit in a record's GTID made the sender skip it, and the replica later applied it over a newer write.

**Cause.** Recovery and the receiver verified checksums, but `Log.read_records`, which serves the applier and the sender, did not.

**Fix.** It verifies every record. The applier then aborts its process, and the sender closes the session. The receiver has no check for gaps:
empty transactions under explicit GTIDs make gaps legal, and a sender that verifies its records skips only what the replica holds.

**Cost.** One CRC-32 for each record of a catch-up, not measured. A replica cannot pass a damaged record of its source.

**Test.** `test_applier_and_sender_get_no_damaged_record` in `tests/sim/test_record_integrity.py`.
