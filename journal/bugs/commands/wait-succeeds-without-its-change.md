# `--wait` succeeded without its change

**Found by** an independent test of the commands (a model).

**How it showed.** `failover --wait` exited with 0 after an abort, and so did `resize --wait` and `rollout wait` after a
cancellation.

**Cause.** The wait checked only that the cluster was ready at the declared generation or a later one. An abort or a `cancel`
also ends there.

**Fix.** After the wait, each command checks its own result: the declared values, the removed instance, the final state, or
pending options. A promotion and a restart are looked up in the event log. Comparing the primary before and after was
rejected, because a repeated `--idempotency-key` then fails although its switchover happened.

**Cost.** A wait also fails if a later command has overridden its values, or if the event log no longer has its promotion.
`rollout wait` after `rollout cancel --revert` still waits for the revert, but exits with 1 unless the rollout had been
ready.

**Test.** `tests/cli/test_outcomes.py`
