# The status gave 0 transactions for a history with writes

**Found by** an independent test of the recovery (a model).

**How it showed.** Between two histories, the one with 2,616 acknowledged writes had `transactions=0`.

**Cause.** The count was stored while its servers were starting, and a changed count alone was never stored.

**Fix.** The counts are read again every 5 s. A count is shown as unknown, with its lower bound, unless the primary and every
other found member run.

**Cost.** One inventory and one write every 5 s while a cluster has conflicting histories.

**Test.** `tests/controller/test_restored_state.py`
