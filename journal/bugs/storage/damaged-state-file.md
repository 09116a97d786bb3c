# One damaged state file stopped the agent

**Found by** an independent test of the hosts (a model).

**Symptom.** An empty tombstone kept the agent from starting, and so stopped another cluster.

**Cause.** The agent loaded all instances or none.

**Fix.** It logs the error, and neither reports nor changes that instance. Treating the file as lost would overwrite one that is only unreadable for a moment. A newer format still stops the agent.

**Cost.** The instance is unreachable until an operator acts.

**Tests.** `tests/agent/test_storage_faults.py`.
