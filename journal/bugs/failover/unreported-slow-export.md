# A hung export of errant transactions was not reported

**Found by** the [review of timeouts](../../decisions/timeouts.md) (a model).

**How it showed.** On a simulated clock, an export hung for a day, and the agent published nothing.

**Cause.** The agent reported an export only at its end.

**Fix.** After 10 minutes it adds the event `errant_export_slow` and reports the instance as `down` with that error. The export continues, because a timeout would keep a large one from ever finishing.

**Cost.** None. **Test.** `tests/agent/test_slow_export.py`.
