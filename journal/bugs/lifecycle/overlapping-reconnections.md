# Ackers reconnected together in a release

**Found by** an independent test of suspected faults (a model).

**Symptom.** At a round trip of 100 ms, `release` failed a few writes.

**Cause.** The next acker reconnected once the previous one reported a connection, which is several round trips before it acks.

**Fix.** A release and a password rotation wait until the previous acker has received a later barrier.

**Cost.** One barrier for each acker and phase.

**Test.** `tests/protocol/test_reconnections.py`.
