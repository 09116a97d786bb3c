# `restart --wait` took a deletion's events for its own

**Found by** an independent test of the operator's tools (a model).

**Symptom.** It exited with 1 after `delete` and `cancel`, although the restart completed. If a second `cancel` withdrew the restart, it could exit with 0.

**Cause.** It judged by the first `cancel` or `complete_resize` after its order, and a deletion logs both.

**Fix.** It skips the events from a `delete` through the next `cancel`.

**Tests.** `tests/cli/test_outcomes.py`
