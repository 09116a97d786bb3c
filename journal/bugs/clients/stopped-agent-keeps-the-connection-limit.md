# A stopped agent left each account one connection

**Found by** an independent test of the simulator and the agent (a model).

**Symptom.** An agent stopped while clients used all of `max_connections`. The idle server then refused each account's second connection.

**Cause.** At the limit the agent sets `max_user_connections = 1`, and only an agent restored it.

**Fix.** It first starts a statement that sleeps and then restores the value. MySQL ends the sleep within 5 s of the connection's end, and completes the statement.

The first attempt restored the value only if it was still 1. The optimizer evaluated that condition before the sleep, and dropped the sleep.

**Cost.** One session while clients are at the limit. A suspended agent keeps its connection, and so the refusal.

**Test.** `test_agent_that_stops_at_the_connection_limit_leaves_accounts_their_connections`.
