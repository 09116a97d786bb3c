# How the checker knows who held a write

**Problem.** A check of the final data misses most broken promises. A write that succeeded on too few
replicas reaches the others a millisecond later, and a purge, clone or deletion then removes the logs that
could show it. In the runbook's fallback to async, for example, no write is lost.

| Option | Result |
|---|---|
| Trust the K in the commit reply | Rejected without building it. The engine's count is what can be wrong (stale acks, Bug #109829), and MySQL's reply has none. |
| Read the data directories at the end | Rejected without building it. Removed instances have no logs, and a clone has no receipt times. |
| Each simulator run appends what it logs, with the time, outside its data directory | Chosen for the simulator. Exact, for one more `write` per commit group. |
| Sample each instance's GTID sets | Chosen for MySQL, which does not log receipt times. A sample that starts after a success must contain the write, so a violation is a proof, but one shorter than the 50 ms interval can be missed. |

Both give the same receipts `(time, origin, first, last)`, so there is one set of checks, on arrays with
one element per write.

**The GTID of a MySQL write** comes from `session_track_gtids` in the OK packet. Parsing binary logs would
have needed copies of logs that are purged or deleted during the run. A second query would have doubled the
load.

**Finding the primary.** The client sends real writes to every instance instead of asking for roles. That
works on both engines without a controller or admin rights, and an instance that wrongly accepts a write
then appears in the history.

**Wrong guesses.** The first seeded fault campaign and a review found three:

- A loss was excused once more than K holders had been destroyed at any time. Two destroyed disks a minute
  apart thus excused any loss at K=1. Now a scenario must set `allows_loss`.
- An instance restored from an old disk counted as destroyed forever, although it catches up again, so a
  later deletion was reported as unsafe. Copies are now counted by run.
- Writes were compared with the lowest floor ever declared. A raised floor now binds once K has reached it.
