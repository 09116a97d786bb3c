# A recovery gave up on an instance in its crash recovery

**Found by** the [review of timeouts](../../decisions/timeouts.md) (a model).

**Symptom.** Without manifests, `adopt` waited 30 s for an instance whose crash recovery can take 80 s. It then refused, and advised `--lost-host`, which discards that copy's writes.

**Cause.** One fixed timeout applied to every start, whether or not it progressed.

**Fix.** The wait continues for up to 240 s while the start progresses and the recovery needs its GTID set. That must hold for every selected cluster,
because the others have no failover until the command ends. The refusal for a start that progresses now says to repeat the command for that cluster.

**Cost.** The request stays open for up to 4 minutes. A longer crash recovery needs the command again.

**Tests.** `tests/controller/test_starting_instances.py`.
