# A truncated relay log failed the export of errant transactions

**Found by** a review of [the export past a gap](../clones/position-reader-misses-batches.md) (a model), and reproduced with log files of MySQL 8.4.

**Symptom.** If any relay log but the last ended inside an event, the export failed with `Event too big` at every retry, so the removal never finished.

**Cause.** The relay logs were decoded as one stream, because a transaction can span files. `mysqlbinlog` completed the truncated event with the bytes of the next file, and lost the boundaries of all later events.

**Fix.** A stream ends with each file that `mysqlbinlog` reports as truncated. The streams are searched from the newest, so a transaction that was received again is exported from its complete copy.

**Cost.** One more read of the relay logs, if the binary logs lack a transaction.

**Test.** `tests/conformance/test_mysql_relay_export.py`.
