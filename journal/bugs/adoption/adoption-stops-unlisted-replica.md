# An adoption stopped an unlisted replica

**Found by** an independent test of security (a model).

**Symptom.** An asynchronous replica with its own account stayed connected, and its applier failed at the first marker.

**Cause.** `ackctl.markers` was created without logging, on the listed servers only.

**Fix.** The primary logs the creation first, while its earlier ackers and timeout still apply.

**Cost.** Two more transactions. If commits already lack their ackers, that step would wait too, so they precede the first barrier instead.
The first version skipped them then, which a later test (a model) showed with an idle primary.

**Tests.** `test_unlisted_replica_keeps_applying`.
