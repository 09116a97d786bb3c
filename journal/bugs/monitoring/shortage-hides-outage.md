# The status hid why writes were refused

**Found by** an independent test on the simulated engine (a model).

**Symptom.** With all replicas suspended, the reason said "3 acks required, 5 available", and after 13 s only that no host had a free slot.

**Cause.** A suspended acker stays connected, and counts as working for a grace period. A blocked replacement then takes precedence over the wait for the gate.

**Fix.** If enough ackers are connected, the reason says that no heartbeat has had its acks. A shortage of hosts keeps its code, but its text and next action
begin with those of the closed gate.

**Test.** `tests/protocol/test_outage_reasons.py`.
