# A clock that stepped back postponed a failover

**Found by** an independent test of host faults (a model).

**Symptom.** The controller's clock stepped back by 10 min after the primary's agent had died, and the failover waited that much
longer.

**Cause.** The record's timers are wall times, since they pass between controllers.

**Fix.** The step `restart_timers` moves each time of a failure, failover, switchover, promotion or retry that is over 2 s ahead
to the present. A barrier from the future counts as old. The start of a retention, a hold, a reuse's sample and a wait for clients
stay, as those only delay a resize.

**Cost.** Each running timeout starts again once.

**Test.** `tests/protocol/test_unwritable_primary.py`.
