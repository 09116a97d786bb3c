# A dry run never ended if no donor had disk space

**Found by** an independent test of the commands (a model).

**How it showed.** `resize --dry-run` gave no answer, and kept a core of the controller's host busy.

**Cause.** While any clone was queued, the dry run doubled the clone budgets, which frees no disk space.

**Fix.** It stops once the budgets admit every running and queued clone, and reports what the rest wait for.

**Cost.** None.

**Test.** `tests/cli/test_preview.py`
