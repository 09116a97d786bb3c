# SIGTERM on an adopted primary lost writes

**Found by** an independent test of suspected faults (a model).

**Symptom.** An adopted primary got SIGTERM during a partition. All 16 waiting commits succeeded, and the failover lost them.

**Cause.** Only a process that the agent starts has the shutdown guard. The agent recorded an exposure, which could not reach the controller,
and the controller took its silence for a crash.

**Fix.** Agents report a missing guard, and the record stores it. A failover from such a primary is exposed unless its agent confirms the
fence or the exit, in a report that would also carry the exposure. The guard of rule 9 checks that. The loss of only the agent starts no failover.

Attaching a guard to the running process needs `ptrace`, which is commonly refused. An automatic restart after the adoption would
be a surprise. Neither was built. The model checker has no unguarded servers, so only the planner tests cover this rule.

The reproduction waits for an automatic failover, so it now ends without a verdict: the cluster is blocked instead.

**Cost.** Until `ackctl restart`, the loss of an adopted primary's host needs `failover --accept-data-loss`, and a hung one must be killed.

**Test.** `tests/protocol/test_unguarded_primary.py`, and `test_adopted_cluster_resizes_restarts_and_fails_over`, which expected the automatic failover.

**Later.** Partly superseded by [a later decision](../../decisions/unguarded-servers-are-not-ready.md).
