# A postponed switchover skipped events

**Found by** an independent test of the primary's fixes (a model).

**Symptom.** A switchover waited for a purge event of short transactions, and was rolled back. Up to 5 of 10 daily events did not run.

**Cause.** The preparation saw no long write, so attempt followed attempt, and each stopped the scheduler for 1.25 s.

**Fix.** Any running event blocks the preparation, during which the scheduler stays on.

Short events that always overlap then prevented every switchover. One that starts during the preparation now blocks only after 1 s
(`test_overlapping_work_does_not_prevent_a_demotion`).

**Cost.** Longer events that always overlap prevent a switchover until `skip-wait`.

**Tests.** `test_event_blocks_a_demotion_between_its_transactions`. `test_long_events_that_always_overlap_do_not_prevent_a_demotion` is expected to fail.
