# A blocked cluster deleted a retained copy

**Found by** an independent test of clones and copies (a model).

**How it showed.** A copy was deleted at the end of its retention while the cluster was blocked by `settings_differ`.

**Cause.** The planner held a deletion only for blockers from operations with a higher priority.

**Fix.** A deletion is taken only after every operation has been evaluated without a blocker.

**Cost.** Steps with a lower priority now precede a deletion, and a halted restart keeps retained copies.

**Test.** `tests/controller/test_retained_data.py`
