# A stored raise of K reached the primary after its ackers had failed

**Found by** the scenario that crashes the controller around every step, and kills a replica each time. It is open.

**How it showed.** The checker reported that K rose to 2 with one replica caught up. No write was lost.

**Cause.** The controller stored the raise with three ackers, and crashed before it sent it. Two ackers were killed, and a later controller delivered the
configuration 7 s after the decision. The checker tolerates 3 s of lag, so the scenario fails only after two crashes in sequence and a controller's start of over 3 s.

**What failed.** In c3f2eb57 the primary kept its K, and confirmed nothing, for up to 7 s while it counted too few ackers. But a restarted replica is attached only after
the primary has confirmed. The wait therefore kept the ackers away until it expired, and the scenario failed in the next full run. That commit is reverted.

**Not tried.** The primary confirms the rest of the configuration and reports the lower K, which its observation already has. The barrier at the new K must then wait for that field,
also under a controller of 0.5.0, which does not read it. Or a controller withdraws a raise that the primary has not accepted, before it sends anything.
