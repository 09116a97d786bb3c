# `cancel` kept a shrink and a lowered floor

**Found by** an independent test of the commands (a model).

**How it showed.** After a shrink, a `restart` or `replace`, and `cancel`, K and the floor fell and a replica that nobody had
named was removed.

**Cause.** Every new generation replaced `previous_spec`, also while the earlier one was incomplete.

**Fix.** While a generation is incomplete, `previous_spec` keeps the higher of each count. A first version kept all of it through a
command without a new spec. An independent test (a model) showed that the `cancel` of a restart then reverted an earlier `apply`.
Always returning to the last complete spec was rejected: the `cancel` of a restart would then lower a floor
that an earlier resize had raised.

**Cost.** After two successive shrinks, `cancel` withdraws both.

**Test.** `tests/protocol/test_cancel.py`
