# One cluster's frozen log volume hung the whole agent

**Found by** an independent test of the core (a model).

**Symptoms.** A log volume was frozen just after a server's restart. The agent answered no request until the thaw, and another cluster on that host failed over.

**Cause.** The first status of an incarnation renewed the [continuity tokens](../../decisions/log-continuity.md) on the event loop.

**Fix.** A thread renews them. A renewal that outlasts the operation's timeout is not recorded, so that incarnation claims no predecessor.

**Test.** `test_agent_answers_while_the_renewal_of_a_token_blocks` in `tests/agent/test_stalled_volume.py`.

**A gap**, found by an independent test of this fix (a model): each timeout abandoned one blocked thread, so after 200 s the shared executor was full. A retry now awaits the running renewal
(`test_retries_await_the_renewal_that_is_blocked`).
