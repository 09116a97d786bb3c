# A replica with a full or stalled volume was not drained

**Found by** an independent test of the core (a model).

**How it showed.** The event said that the replica refuses readers, but they read rows that were 45 s old. On a full volume its agent even reopened the gate that the primary had closed.

**Cause.** An agent applies only a configuration that it has fsynced, so the drain and the fence needed the failed volume.

**Fix.** A serving replica refuses readers as soon as it has accepted a configuration that drains or detaches it. That confirms no version, so rule 1 is unchanged.

**Test.** `test_readers_are_refused_although_the_order_cannot_be_stored` in `tests/agent/test_failed_volume.py`
