# The controller's CPU time with large GTID sets

**Problem.** One controller should carry 400 clusters on half a core, also with 2,000 UUIDs in each GTID set. Twelve such clusters
used 0.2 cores: each instance reports three sets every second while its cluster commits, and the controller decoded all their entries.
No poll interval or timeout may become longer.

## Method

Real controller, agents and etcd with the in-memory instances of `benchmarks.fleet.control_plane`. A temporary wrapper of that engine added
2,000 UUIDs, different for each cluster, to every set, and let each primary commit once a second. The machine was overloaded, so the
figures are the controller's CPU-seconds, and they are upper bounds. The variants ran side by side, three times, with 12 clusters of 3 instances.

| Variant | Creation | 15 s of commits | 10 status requests | Memory, MiB |
|---|---|---|---|---|
| Before | 5.9 to 6.6 | 3.0 to 3.4 | 0.62 to 0.80 | 232 to 236 |
| All changes but the patches | 3.0 to 4.7 | 3.4 to 3.6 | 0.19 to 0.32 | 144 to 155 |
| All changes but the interning | 4.1 to 4.9 | 0.48 to 0.50 | 0.45 to 0.47 | 210 to 227 |
| All changes | 2.2 to 2.8 | 0.32 to 0.35 | 0.12 to 0.13 | 145 to 148 |

- **Patches.** A report has only the entries that differ from the same field of the previous observation on that connection. A set whose number
  of origins has changed is sent completely, so a patch needs no insertions or deletions. The controller requests patches in `Subscribe`,
  which keeps release 0.5.0 working in both directions.
- **Interning.** Reported sets and the stored checkpoint share equal entries. A comparison of two sets then compares pointers.
  With patches alone, the subtraction of the checkpoint from each reported set took a third of the samples of a creation.
- **Smaller changes, not measured alone.** The guard formatted complete sets for the messages of two checks that had passed (8% of those samples).
  Status and progress counted all entries to find a difference (8%). The report filter listed the gaps of all origins, although it had already compared them.
