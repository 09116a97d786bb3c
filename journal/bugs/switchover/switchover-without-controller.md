# A gated switchover stays read-only without a controller (open)

**Found by** an independent test of clients' histories (a model).

**Symptom.** Every controller stops just after `gate_writes`. No write succeeds until one returns. Nothing is lost.

**Cause.** Only a controller rolls a switchover back.

**Rejected.** A timeout in the agent. It cannot tell a stopped controller from one that has promoted the target and cannot reach it, so it would make a deposed primary writable.

**Test.** `tests/model/test_known_limits.py`, an expected failure.
