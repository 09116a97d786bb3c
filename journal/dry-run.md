# Dry runs

**Problem.** `plan` must show what the real planner will do, and how long it takes, for up to 400 clusters
that compete for slots and clone budgets. The planner returns one step and then waits for evidence.

**Options.** A formula (waves times size over rate) would be a second planner and would drift; I did not build
it. The dry run instead drives `advance_record`, placement and the clone queue in virtual time, against agents
that obey at once. Failed instances stay failed.

**Accuracy.** One run each, on the shared development machine at a load average of 20 to 50.

| Case | Estimate | Actual |
|---|---|---|
| Simulator, idle, 2 to 5 replicas | 17 s | 17.3 s |
| Simulator, 2,000 writes/s, 2 to 3 | 20.5 s | 21.5 s |
| Simulator, 2,000 writes/s, 2 to 5 | 40.9 s | 42.9 s |
| Simulator, 2,000 writes/s, 3 to 5, throttled by other load on the machine (two runs) | 49 s | 63 s |
| MySQL, 420 MiB at 20 MiB/s, 2 to 3 | 28.2 s | 26.6 s |
| MySQL, the same, 2 to 5 | 56.5 s | 55.1 s |
| MySQL, 196 MiB at 8 MiB/s, 2 to 3, with the first constant | 34.7 s | 19.0 s |
| Shrinks on either engine | 0.1 to 0.2 s | 0.1 to 0.4 s |

I guessed 10 s for creating a MySQL instance and set it to 7 s after a separate run at 20 MiB/s. The constant
does not explain the miss at 8 MiB/s: the clone plugin copied 54 and 86 MiB within single 1.5 s samples, far
above its limit. Throttling and catch-up are not modeled, since both depend on future traffic.

**Cost.** A mixed resize of 400 clusters (about 500 clones) takes 4.4 s of CPU, and creating 400 takes 8 to
10 s; over 80% is the planner and the guard. The first version ran in a thread of the controller, where it
competes for the GIL with failovers and lease renewal. It now runs in a child process. I did not measure the
thread's effect.

**Budgets held outside the plan.** Clones of other clusters never end in virtual time, so a plan that needs
their budget would stall. It doubles the budgets instead and warns that the estimate excludes that wait.
