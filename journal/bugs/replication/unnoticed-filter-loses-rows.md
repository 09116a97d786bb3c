# A filter that no agent saw lost rows

**Found by** an independent test of suspected faults (a model).

**Symptoms.** While a replica's agent was down, a filter skipped 100 rows. It was then replaced by another rule, or ended with a restart. A switchover lost the rows.

**Cause.** The agent judged a filter afterward, by a counter that a new rule resets and a restart removes.

| Option | Result |
|---|---|
| Count every filter as a defect | Not built. It misses the restart. |
| Compare empty transactions with the source | Not built. A partly filtered transaction is not empty. |
| Keep the applier from running | **Chosen.** |

**Fix.** A filter can be set only while the applier is stopped, and each start runs `init_replica`. The agent sets that to a statement that fails
if a filter exists, and clears it at a release. The earlier detection stays, and its three tests now clear the variable first.

**Cost.** Such a replica applies nothing until its agent has removed the filter. An administrator who also overwrites `init_replica` can still cause the loss.

**Test.** `test_mysql_filter_guard.py`.
