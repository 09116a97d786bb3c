# Exposures were missing from the events after a controller outage

**Found by** an independent test of host faults (a model): semi-sync was switched off ten times while no controller ran, and the first exposed transactions were in no event.

**Cause.** The agent kept its last 8 notices and its last exposure, and does not learn which ones a controller has recorded.

**Fix.** Exposures at one configuration version accumulate their transactions, since a controller that records one issues a new version. The last notice of
every kind is kept beside the last 8. Keeping all notices would let each report grow without a bound.

**Cost.** An observation carries one more notice for each kind that has occurred. Earlier notices of one kind can still be only in the agent's log.

**Test.** `test_exposures_and_rare_notices_outlast_a_controller_outage` in `tests/agent/test_reported_texts.py`.
