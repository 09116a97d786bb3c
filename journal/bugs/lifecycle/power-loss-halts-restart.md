# A power loss during a catch-up halted `restart`

**Found by** the [history checks](../../decisions/history-checker.md) (a model).

**Symptom.** A restarted replica lost power while it applied without fsyncs. It was rebuilt, and the restart stayed at `restart_halted`.

**Cause.** A restart halted for every lost copy, because the new settings may be the cause.

**Fix.** Only a durable replica is shut down, so an unsynced one has since started and replicated with the new settings. If that one is wiped, the restart continues once its replacement serves.

**Cost.** None: the next instance still waits for a complete cluster.

**Test.** `tests/protocol/test_restart_completion.py`. The earlier expected failure wiped the copy before its start, which still halts.
