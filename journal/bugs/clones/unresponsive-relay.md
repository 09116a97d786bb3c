# A clone waited for its suspended relay

**Found by** an independent test of the core (a model).

**Symptom.** The recipient's relay was suspended near the end of the file copy, and the clone was not retried.

**Cause.** The agent reported a known wait from the remaining bytes alone, and that gets 30 times `clone_stall_timeout`.

**Fix.** The clone counts as stalled once its relay has answered no update for `clone_stall_timeout`. One missed answer does not end a real wait.

**The donor's relay** had the same effect, because the recipient's relay still answered. A member now reports that its source is silent, and that counts as no answer.
A stop request also resumes a relay, which otherwise never handled its SIGTERM. The stream already bypassed a suspended earlier member.

**Test.** `tests/agent/test_unresponsive_relay.py`.
