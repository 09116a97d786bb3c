# A clone waited for a suspended donor

**Found by** an independent test of the core (a model).

**Symptom.** The donor was suspended near the end of the file copy, and the clone was not retried.

**Cause.** The recipient reported a known wait, which gets 30 times `clone_stall_timeout`. The planner ended it early only for an
unreachable donor.

**Fix.** An idle clone treats an unresponsive donor like an unreachable one.

**Cost.** None. A [suspended relay](unresponsive-relay.md) is another case.

**Test.** `tests/protocol/test_slow_provisioning.py`.
