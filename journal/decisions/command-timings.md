# The time of every command at 400 and 4,000 clusters

An outside run saw a command for a hundred clusters take 30 s on a saturated machine. `benchmarks.fleet.commands` now times each command, and probes
every controller's `/healthz` each 20 ms meanwhile. The slowest probe is the *block*: how long a failover or a lease renewal would have waited.
[Performance](../../docs/performance.md#commands) has the current table. All figures here are from a machine with a load average of 100 to 400 on 32 cores.

## Real agents did not fit

The first version used the in-memory agents of `control_plane.py`. For 400 clusters on 3 busy cores, 48 agents took 2.8 cores and starved the controllers, and 12 took 2.25.
One process now answers for 600 hosts with the dry run's model. It omits heartbeat and disk reports, so an idle controller has less work than in production.
Its clones take a second, so a resize saturates the controllers, which real clones would not. It stalled for more than `host_timeout` at several restarts of the controllers and twice in the growth of 4,000 clusters.

## Changes

Old and new ran alternately, three times each.

| Change | Measure | Old | New |
|---|---|---|---|
| Yield every 50 ms | Block during `/metrics`, 4,000 clusters on 3 controllers | 1.57, 1.31, 1.29 s | 0.30, 0.38, 0.47 s |
| | Its wall time | 1.56, 1.25, 1.26 s | 1.51, 1.81, 3.22 s |
| | Block during `status` | 0.54, 0.51, 0.56 s | 0.20, 0.21, 0.22 s |
| | Block during `pause '*'`, with concurrent `status` | 1.54, 0.92, 1.14 s | 0.57, 0.91, 0.67 s |
| End a refused scan of the clone queue | CPU for the last of 7,000 queued clones | 36, 36, 36 ms | 0.9, 0.9, 0.7 ms |
| Rank hosts lazily | CPU for one placement among 600 hosts | 2.8, 3.6, 3.4 ms | 1.7, 1.7, 1.2 ms |
| | Among 6,000 hosts | 53, 50, 51 ms | 20, 20, 23 ms |
| Compute a rollout's plan beside its estimate | `resize '*' --ready-by --dry-run` of 60 clusters, API | 7.4, 7.9, 7.1 s | 6.1, 7.5, 4.3 s |
| | CLI | 11.1, 11.3, 8.3 s | 4.7, 7.9, 3.6 s |

- A block of 1.5 s makes a controller distrust its observations, and one of 3 s ends its lease. A scrape of 1,333 clusters was at the first limit.
  Slices cost wall time on a busy controller, because each waits for an iteration of the event loop.
- A status also planned a changing cluster a second time if another cluster awaited its first report. That fix was not measured alone.
- Every pass of a queued cluster scanned the queue once for each donor, which is quadratic in clusters. A dry run hides this, because all its clones are queued at the same moment.
- Old and new gave equal rankings in 300 random cases with zones, labels, cordons and uncommitted claims, and equal plans for 100 clusters on 600 hosts.
- A rollout's dry run now takes three cores instead of two, for the same CPU time.

## What remains

- **`status` during a resize of all 400 clusters** has a median of 0.8 to 1.6 s and a maximum of 2.1 to 4.4 s in six resizes. The old code had 0.7 to 1.8 s and 3.0 to 4.8 s, under a different load, so no gain is shown.
  Three quarters of its CPU time is the plan of each cluster whose pass is pending. Answering from the last pass would be fast, but would call a changed cluster `ready`.
- **A dry run** takes about 50 ms for each changed cluster. The profile is flat over the planner's operations, and a higher threshold for the garbage collector gained nothing measurable.
  Placement is still linear in hosts: a quarter of a dry run of 1,200 clusters on 1,800 hosts.
- **A growth of 4,000 clusters** on 3 controllers, beside a dry run of the same, cost one controller its lease once. After 5 minutes, 3,948 clusters had finished, with no failover.
  `rebalance`, the division of a request into a rollout, and the pickling for a dry run do not yield.
- **`backups` and `restore`** list every segment, to find gaps: 604,800 for 35 days. The local store of obstore needs 15 µs for each, and `os.walk` 0.7 µs.
  The latter was not adopted, because a hung mount would then occupy the threads that the rest of the process shares.
