# A stored raise of K reached the primary after its ackers had failed

**Found by** the scenario that crashes the controller around every step, and kills a replica each time.

**How it showed.** The checker reported that K rose to 2 with one replica caught up. No write was lost.

**Cause.** The controller stored the raise with three ackers, and crashed before it sent it. Two ackers were killed, and a later controller delivered the
configuration 7 s after the decision. The checker tolerates 3 s of lag, so the scenario fails only after two crashes in sequence and a controller's start of over 3 s.

**What failed.** In c3f2eb57 the primary kept its K, and confirmed nothing, for up to 7 s while it counted too few ackers. But a restarted replica is attached only after
the primary has confirmed. The wait therefore kept the ackers away until it expired, and the scenario failed in the next full run. That commit is reverted.

**Fix.** A controller looks at the primary's report before it sends anything. If the primary has not accepted the raise and counts too few ackers, the planner withdraws the raise
with an ordinary rule 7, and the reconciler holds back its orders until that is stored. The agent is unchanged, so no wait can keep the ackers away.
A scenario that keeps the controller down for 6 s fails on both engines without it.

**Rejected.** The primary could confirm the rest of the configuration and report the lower K. A controller of 0.5.0 does not read that field, and would pass the barrier at a K that is not in effect.
