# A switchover left a lost primary read-only

**Found by** an independent test of clients' histories (a model).

**Symptom.** The controller lost the primary's agent just after `gate_writes`. No write succeeded until the link returned.

**Cause.** The controller's own loss of a primary never starts a failover, and a rollback needs that agent.

**Fix.** A primary that the record has as read-only takes no writes, so its loss starts a failover after 9 s, if the replicas
alone suffice.

**Cost.** Writes stopped for 13 s in one run. Without any controller they still wait for one: the agent cannot roll back by
itself, because the target may have been promoted.

**Test.** `tests/protocol/test_unwritable_primary.py`.
