# Released 9.6 servers could not be adopted again

**Found by** an independent test (a model).

**How it showed.** After `adopt` and `release` without a restart, a second `adopt` refused `innodb_native_foreign_keys='OFF'`, which the operator had never set.

**Cause.** The first adoption appends that option with `ON`, which applies at the next start. The second took each written option with its running value.

**Fix.** If it is written as `ON` and runs as `OFF`, the adoption omits it. The default then applies, and is pending as after a first adoption. A written `OFF` is still refused.

**Test.** `tests/mysql/test_pending_default.py`
