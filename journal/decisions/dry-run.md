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

## Estimates from earlier clones

Under load on separate machines, the estimate for MySQL was 37 to 50% too low (32.9, 33.4 and 33.7 s against 53.4,
66.9 and 53.9 s). The copy ran at its cap. The rest was the recipient's restart and catch-up, which depend on the
hardware and the traffic, so no constant fits: the same restart took about 4 s when idle and 10 to 13 s under load.

| Option | Result |
|---|---|
| A larger constant | Not built. It would fit one benchmark, and be wrong for an idle cluster. |
| Timing in the cluster record | Not built. It would outlive removed replicas, but needs steps that only record statistics. |
| Each agent times its own clone and reports it (chosen) | Every replica was once a clone, so a cluster has timings from its own hosts. |

`CloneTiming` has the setup, the restart, the copy rate and the apply rate during catch-up. Catch-up is the restart
times w / (a - w), for a commit rate w and an apply rate a. Without a measured a, the model assumes 2 w; I saw
about 1.4 to 4 w.

A cluster's first replicas are cloned when it is idle, so their restart has no recovery. The estimate therefore adds
the donor's redo log since its checkpoint (`recovery_size`), at 20 MiB/s. That is the one hardware constant left.
It rests on two restarts: 77 and 81 MiB made InnoDB's start 6.2 to 6.5 s, against 1.8 s without redo, which is
17 MiB/s. A clone that was timed under load replaces it.

| Case, MySQL on six machines | Estimate | Actual |
|---|---|---|
| Catch-up at 2 w and the default timings, without `recovery_size` | 35.9, 36.4 s | 56.0, 56.0 s |
| With timings from an idle cluster and `recovery_size` | 38.4, 42.3, 47.8 s | 43.2, 43.5, 61.9 s |
| The same at a cap of 12 MiB/s | 137.6 s | 158.1 s |

The first row is a different cluster, with its primary on tmpfs and 18% more load, so the rows do not isolate the
two inputs. [The record of measurements](earlier-measurements.md#mysql-on-separate-machines) has the later runs. `python -m benchmarks mysql` gave 105%
of the actual time in one run, at a load average of 50. A throttle that slows a clone for the first time is still
not predicted.

## A cluster's first clone under load

`plan` gave 46 s for a reference growth of 86 s. The only timings were those of the empty clones that had created the cluster. Three terms now stand in until a clone of the data has been timed.

| Term | Input | Constant | Measured |
|---|---|---|---|
| Recovery of pages | The members' dirty bytes | 120 MB/s, or half of the recipient's disk | 115 to 200 MB/s with [small doublewrite batches](after-the-copy.md#the-flush-of-encrypted-pages) |
| Warm-up, less the catch-up beside it | The members' cached bytes | 200 MB/s, or the recipient's disk | About 200 MB/s on 4 cores, and 110 on shared ones |
| Copy | The average CPU budget that each agent reports | 85 MB/s for each core | 78 to 91 MB/s at a low rate, and about 135 at 215 MB/s |

On 6 cores that five hosts share, the estimate rose only from 23 to 28 s, for growths of 50 to 58 s. Each agent counts those cores as its own.
I did not extrapolate the donor's checkpoint age, which rises only on a server that has just started, as in the benchmark.
