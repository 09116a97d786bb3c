# A cluster was ready although its servers lacked the syscall guard

**Problem.** Only a start by the agent installs the guard. An adopted server, or one that 0.5.0 started, kept every fault that the guard prevents, for as long as it ran. The status had only a warning.

| Option | Result |
|---|---|
| The planner restarts each such server | Upgrading a controller would switch over 400 clusters at once, and each switchover fails the writes in flight. On a kernel without the hooks it would also need a record of each attempt, to end the loop. |
| `blocked` | That state stops deletions, halts rollouts and pages. |
| **`degraded`, as the planner's last reason** | Chosen for upgraded fleets. No step waits for it, and `--wait` and rollouts complete. The operator runs `ackctl restart`. |

An adoption is an operator's command for one cluster, so it stores the restart in the same transaction as the cluster's record. `--defer-restart` omits it, for a maintenance window.
At first the restart was unconditional. Adopting three servers with K=2 on a fleet of three hosts then ended `blocked`, and `--wait` failed. It now needs a spare acker or host.

**Tests.** `tests/protocol/test_unguarded_servers.py`, `test_adoption_ends_with_a_restart_of_each_server`, and the upgrade in `tests/upgrade/test_running_fleet.py`.
