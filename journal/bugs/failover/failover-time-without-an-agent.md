# The manual gave 9 s for a failover that takes 13 s

**Found by** a test of clients (a model), which killed the primary's agent.

**Symptom.** The manual of 0.4.0 said that the cluster fails over 9 s after the loss of the primary's agent. The successor took writes after about 13 s.

**Cause.** The sentence named one of three consecutive waits. The behavior has not changed. These are seconds after a SIGKILL of the agent, on MySQL 8.4 with 3 replicas, K=2 and 200 writes/s, on a shared machine:

| Code | Runs | `start_failover` | `promote` | First write on the successor |
|---|---|---|---|---|
| Release 0.4.0 | 4 | 10.4 to 11.0 | 12.6 to 13.1 | 12.8 to 13.3 |
| Before release 0.5.0 | 5 | 10.7 to 10.9 | 12.7 to 13.0 | 13.0 to 13.3 |

| Wait | Seconds | Why it stays |
|---|---|---|
| `host_timeout`, from the agent's last report | 1.5 to 2 | Until then the controller has not lost the agent. |
| `agent_return` | 9 | The old primary still commits, and a failover ends its sessions. Counting from the last report would allow an agent's restart 9 instead of 11 s, which [saturated hosts have already exceeded](../../decisions/multi-zone.md). |
| The ackers' grants, from their fence | 2 | Rule 13. No agent confirms the old primary's fence, and one that is only cut off renews its lease from each commit. The grants cannot end before the fence that stops those commits. |

**Fix.** The manual names all three waits. No timeout was changed, so there is no new test.
