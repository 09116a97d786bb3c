# A clone waited for its suspended relay

**Found by** an independent test of the core (a model).

**Symptom.** The recipient's relay was suspended near the end of the file copy, and the clone was not retried.

**Cause.** The agent reported a known wait from the remaining bytes alone, and that gets 30 times `clone_stall_timeout`.

**Fix.** The clone counts as stalled once its relay has answered no update for `clone_stall_timeout`. One missed answer does not end a real wait.

**What remains.** A suspended relay on the donor or on an earlier member of the chain is not noticed in this way.

**Test.** `tests/agent/test_unresponsive_relay.py`.
