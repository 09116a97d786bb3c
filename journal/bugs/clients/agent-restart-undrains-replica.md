# An agent's restart readmitted readers to an isolated replica

**Found by** a reading of the code (a model), and then shown by an independent test of the clients (a model).

**Symptoms.** A new agent ended the drain of a replica that reached neither its source's agent nor a controller, and began it again seconds later.

**Cause.** Its timers for a lost source, agent and controller started anew, and until they expired it took the replica for current.

**Fix.** A drain that the agent finds in effect lasts at least 7.5 s, which covers those timers.

**Cost.** A drained replica returns up to that much later after its agent's restart.

**Test.** `test_new_agent_keeps_an_isolated_replica_drained`.
