# A restore erased etcd and then always failed

**Found by** an independent test of the recovery (a model).

**How it showed.** Every `store restore` of large records failed after it had deleted the store's keys.

**Cause.** It wrote 32 values in each transaction, whatever their size.

**Fix.** Transactions are also limited to 512 KiB. The restore's first write has the size of its largest value, so a value that is
too large for the store is refused before any deletion.

**Cost.** None.

**Test.** `tests/controller/test_restored_state.py`
