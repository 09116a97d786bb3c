# An abandoned source relay ran for 30 minutes

**Found by** the [fleet runs](../../decisions/multi-zone.md) (a model), in which one relay outlived its clone by 80 s. Whether that was a source is unknown.

**Cause.** A source without reports waited at least 30 minutes, so that a clone could resume after a partition. It held the donor's clone session meanwhile.

**Fix.** It waits as long as the planner waits for a stalled clone: `clone_stall_timeout`, and after its first byte as long again or the duration of the copy. A pause of the relay itself does not count.

**Cost.** After a longer partition without a controller, the recipients retry with their pages as bases, instead of resuming.

**Test.** `tests/agent/test_unresponsive_relay.py`.
