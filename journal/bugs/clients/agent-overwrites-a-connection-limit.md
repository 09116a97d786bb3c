# The agent overwrote a new connection limit

**Found by** a random failure of `test_agent_that_stops_at_the_connection_limit_leaves_accounts_their_connections`.

**Symptom.** `SET GLOBAL max_connections`, just after the agent had connected, had no effect.

**Cause.** The driver read both limits, wrote its state file, and then assigned both, even an unchanged one.

**Fix.** It assigns only a limit that must change, and only if that still has the value that it read.

**Test.** `test_connection_limit_that_is_set_during_an_adjustment_is_kept`.
