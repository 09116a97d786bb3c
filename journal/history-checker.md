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

## The load and the evidence

| Property | Behavior |
|---|---|
| Schedule | Open loop: Poisson arrivals, whatever the replies. One process for each 5,000 writes/s (2,000 on MySQL). |
| Keys | 10,000, Zipf exponent 0.99. Transfers on MySQL use such a range for each 100 writes/s, so the busiest row has about 10 updates/s. A total rate is split over clusters by the same law. |
| Connections | One for each 50 writes/s, from 8 to 512 (400 on MySQL), or `connection_count`. Each has one write in flight. |
| Retries | None. A write fails if it is refused, loses its connection, or waits 10 s in the queue or for its reply. |
| Finding the primary | After a failure, or 250 ms of silence, the client sends a probe write to each instance, every 10 to 100 ms. Scheduled writes queue until one commits. |
| Record | Each write's scheduled, sent and finished times, address, outcome, and GTID or error. Probes are checked too. |

| `workload` | MySQL | Simulator |
|---|---|---|
| `production` (default) | A transfer: one transaction inserts an entry into `app.ackctl_entry` and updates two balances in `app.ackctl_account`. | Three pipelined `COMMIT` commands, which are not atomic: two accounts, and an entry in a ring of 2,048 keys. |
| `single_row` | One insert of about 30 bytes into `app.ackctl_load`. | `COMMIT key id`. |

An entry has 100 B to 4 kB, 380 B on average. The production workload also sends one read for each four writes,
spread over the primary and all replicas, and records each answer. Each load process has one reading connection to
each instance, so a slow instance gets fewer reads. On MySQL a write's GTID comes from `session_track_gtids`.

Latency runs from the scheduled start, and a failed write counts as infinite. The *longest stall* is the
longest time during which a write was due and none succeeded.

| Fact | Simulator | MySQL |
|---|---|---|
| When an instance received a write | Exact, from the copy of its log in `ACKCTL_SIM_EVIDENCE_DIRECTORY` | Its received and executed GTID sets, sampled every 50 ms |
| K at commit | The reply, and the primary's record of its settings | The same samples |
| When data was deleted | The data directory, polled every 20 ms (less often on a large fleet) | The same |
| Final state | `INFO` on each instance, and `MGET` of every key on the primary | A last sample, and every row on the primary |
| Checksums, once a copy has applied all that the primary holds | Of the rows in its files | `CHECKSUM TABLE` of every table in the load's database |

The scenario supplies the declared specs and the injected faults.
