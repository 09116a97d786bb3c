# No failover followed a promotion that a stalled volume kept from being stored

**Found by** an independent test of the core (a model).

**Symptoms.** The elected replica's volume stalled before its agent had stored the promotion. Writes stopped for as long as observed, and the status did not name the cause.

**Cause.** A hung fsync raises no error, and a fenced replica writes no log, so [the rule for an unstored configuration](unstored-primary-configuration.md) never applied.

**Fix.** The agent reports an error when a primary's configuration has waited 5 s for its fsync. In one run on MySQL 8.4, writes then resumed after 11 s.

**Limit.** If only that replica has the last acknowledged writes, the second failover blocks until its volume returns.

**Test.** `test_promotion_that_cannot_be_stored_is_reported` in `tests/agent/test_stalled_volume.py`.
