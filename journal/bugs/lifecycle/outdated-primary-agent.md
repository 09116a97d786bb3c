# Upgrading the controller first caused a failover

**Found by** an independent test of upgrades (a model).

**Symptom.** The restart of the primary's old agent, which took 3 s, fenced every replica.

**Cause.** The controller ignored that agent's reports and recorded the primary as unhealthy, so the 9 s for an agent's restart
had long passed.

**Fix.** No pass runs while the primary's agent is outdated, unless a failover or switchover is recorded or every observed replica
has lost the primary.

**Cost.** None: such a pass could not configure the primary.

**Test.** `tests/upgrade/test_running_fleet.py`.
