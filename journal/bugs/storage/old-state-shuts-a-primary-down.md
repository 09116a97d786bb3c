# An old state file shut a live primary down

**Found by** a reading of the code (by a model), and reproduced by the test below.

**Symptom.** An agent started with an old `state.json` that said `stopped`, under a running primary. It shut the server down gracefully,
which reports success for waiting commits.

**Cause.** Only the state file told the agent whether commits could wait.

**Fix.** It also asks the server, and kills one that has semi-sync on or does not answer. A server that refuses the agent's login is still
judged by the state file, because one that is starting needs its clean shutdown.

**Cost.** One status read before each shutdown.

**Test.** `test_old_state_file_does_not_shut_a_live_primary_down_gracefully`.
