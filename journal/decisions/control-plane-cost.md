# The controller's CPU time with large GTID sets

**Problem.** One controller should carry 400 clusters on half a core, also with 2,000 UUIDs in each GTID set. Twelve such clusters
used 0.2 cores: each instance reports three sets every second while its cluster commits, and the controller decoded all their entries.
No poll interval or timeout may become longer.

## Reports and passes

Real controller, agents and etcd with the in-memory instances of `benchmarks.fleet.control_plane`. A temporary wrapper of that engine added
2,000 UUIDs, different for each cluster, to every set, and let each primary commit once a second. The machine was overloaded, so the
figures are the controller's CPU-seconds, and they are upper bounds. The variants ran side by side, three times, with 12 clusters of 3 instances.

| Variant | Creation | 15 s of commits | 10 status requests | Memory, MiB |
|---|---|---|---|---|
| Before | 5.2 to 6.6 | 3.0 to 3.4 | 0.62 to 0.80 | 226 to 236 |
| All changes but the patches | 3.0 to 4.7 | 3.4 to 3.6 | 0.19 to 0.32 | 144 to 155 |
| All changes but the interning | 3.6 to 4.9 | 0.45 to 0.50 | 0.45 to 0.47 | 210 to 227 |
| All changes | 2.2 to 2.8 | 0.32 to 0.35 | 0.12 to 0.13 | 145 to 148 |

- **Patches.** A report has only the entries that differ from the same field of the previous observation on that connection. A set whose number
  of origins has changed is sent completely, so a patch needs no insertions or deletions. The controller requests patches in `Subscribe`,
  which keeps release 0.5.0 working in both directions.
- **Interning.** Reported sets and the stored checkpoint share equal entries. A comparison of two sets then compares pointers.
  With patches alone, the subtraction of the checkpoint from each reported set took a third of the samples of a creation of 40 clusters.
- **Smaller changes, not measured alone.** The guard formatted complete sets for the messages of two checks that had passed (8% of those samples).
  Status and progress counted all entries to find a difference (8%). The report filter listed the gaps of all origins, although it had already compared them.

## The agent's polls

Microbenchmarks on one set of 2,000 UUIDs, in CPU time. The gain for a whole agent was not measured.

| Change | Before | After |
|---|---|---|
| An unchanged `gtid_executed` or `gtid_purged` is not parsed again | 740 to 910 µs | 27 µs |
| Failover marks are found by bisection, twice in each poll | 280 µs | 2 µs |
| A set caches its length, which each meter reads | 210 to 270 µs for each call | The same, once |

## What remains

Each row is a single run on the same machine. Clones of in-memory instances take no time.

| Fleet | Controller | CPU time of one status request |
|---|---|---|
| 400 clusters of 3 with small sets, each committing | 0.21 cores | 0.25 s |
| 100 clusters of 3 with 2,000 UUIDs, each committing | 0.12 cores, 410 MiB | 0.12 s |
| 400 clusters with small sets grow from 3 to 5 instances, before these changes | 40 CPU-seconds in 72 s | 0.24 s afterward |

- **400 clusters with 2,000 UUIDs were not run.** The linear projection is 0.46 cores, which leaves no margin, and more with larger clusters.
- **Each stored step still writes the complete checkpoint.** A creation of 40 such clusters with 64 clones for each host, on saturated cores, had not
  finished after 100 s, before the changes or with patches alone. In the latter run the store was reported unavailable and the fleet's directory had 2 GB.
  I suspect that barriers expired and were repeated. With all changes and 2 clones for each host, 100 clusters took 68 s.
- **I expected the controller to limit a fleet-wide growth, and found no such cost.** Its profile is flat: a third is the planner, and zone loss
  is 5% of a status request. Queued clusters are steady, so their commits start no pass.
  In `benchmarks.fleet.resize --grow-all` with 14 clusters on busy cores, the controllers used 0.14 cores while mostly 2 of 10 possible clones ran.
  The probable cause is [admission by CPU](cpu-pressure.md), because all agents of that benchmark share one machine's limit.
- **An idle MySQL instance still misses its target of 1% of a core.** Agents with two instances used 4.6 to 5.7%, their own base included.
  Each guard used 0.1 to 0.2%, and each mysqld 2.1 to 3.5%. The periodic checks took a third of the agent's samples, none over 6%, and the status read a fifth.
  Sharing one round trip among the checks would gain most, but a blocked statement would then delay them all.
