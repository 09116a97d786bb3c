# Waits that end too early, too late or never (open)

**Found by** the [review of timeouts](../../decisions/timeouts.md), the [history checks](../../decisions/history-checker.md) and the [fleet runs](../../decisions/multi-zone.md) (models). No fix was built for any of them.

| Symptom and cause | Why no small fix is safe |
|---|---|
| A hung first start without K ackers is kept, so its replacement needs a spare host. | Rule 10 keeps it, since it may be the second copy. |
| `restart` halts if the restarted replica loses power during its unsynced catch-up. | The planner sees only a wiped copy, which the new settings could have caused too. The operator can repeat `restart`. |
| A removal waits while the primary outpaces its ackers. | Rule 10 needs K ackers that have applied a barrier. |
| The last copy with a gap stays at `candidate_cannot_apply`, also with accepted data loss. | It has applied rows after the gap, so its data matches no moment of the primary. |

**Tests.** One each in `tests/agent/test_known_issues.py` and `tests/controller/test_known_issues.py` (`xfail`), on simulated clocks.
