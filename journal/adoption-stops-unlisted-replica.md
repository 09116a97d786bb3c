# An adoption stopped an unlisted replica

**Found by** an independent test of security (a model).

**Symptom.** An asynchronous replica with its own account stayed connected, and its applier failed at the first marker.

**Cause.** `ackctl.markers` was created without logging, on the listed servers only.

**Fix.** The primary logs the creation first, while its earlier ackers and timeout still apply.

**Cost.** Two more transactions. They are skipped if commits already lack their ackers, because the step would wait too.

**Tests.** `test_unlisted_replica_keeps_applying`.
