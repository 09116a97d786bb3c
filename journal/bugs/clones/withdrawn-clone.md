# A primary resumed from an old disk beside a finished clone

**Found by** an independent test of suspected faults (a model).

**Symptom.** A clone finished unreported, its donor was wiped, and the primary returned with an old disk. It resumed, and the only copy of 100 writes was discarded.

**Cause.** The loss of the donor withdrew the order, and a resumption awaited only recipients that had one.

**Fix.** A recipient is a possible holder until its agent has confirmed the withdrawal without a copy, unless its donor is still caught up.

**Cost.** Such a resumption waits for the recipient's host, or for `failover --accept-data-loss`.

**Test.** `tests/model/test_unobserved_copies.py`.
