# A stored raise of K reached the primary after its ackers had failed

**Found by** the scenario that crashes the controller around every step, and kills a replica each time.

**How it showed.** The checker reported that K rose to 2 with one replica caught up. No write was lost.

**Cause.** The controller stored the raise with three ackers, and crashed before it sent it. Two ackers were killed, and the next controller delivered the
configuration 7 s after the decision. The gate then closed. The checker tolerates 3 s of lag, so only a slow start of the controller exposed this.

**Fix.** A writable primary keeps its K, and confirms nothing, until it counts the new K ackers. That is the same as a slow delivery, so no rule changes.
The wait ends after 7 s, because the planner lowers K only behind a closed gate, and a raised floor must bind.

**What remains.** If the acker stays away for longer, K still rises, and writes stop until it is lowered.

**Test.** `tests/agent/test_ack_count_wait.py`
