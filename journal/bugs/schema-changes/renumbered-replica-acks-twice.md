# A renumbered replica acked twice

**Found by** an independent test of suspected losses (a model).

**Symptom.** At K=2 a commit succeeded with one replica during an adoption.

**Cause.** The primary counts acks by `server_id`. The adoption changed a duplicate ID while a commit waited, and the replica acked under both.

**Fix.** Above K=1, a replica that would need a new ID is a blocker. The original reproduction therefore stops at its adoption.

**Cost.** The operator must change the ID first.

**Tests.** `tests/takeover/test_unsafe_layouts.py`.
