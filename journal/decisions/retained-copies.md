# Retained copies

## Problem

A regrowth cloned beside the data that the shrink had just retained. With about 400 MB at 20 MB/s, going from 5 replicas
to 2 and back took 46 to 64 s.

## The same name or a new one

A new name would keep lifecycles one-way, but needs a rename that is atomic with two state files. With the same name the
existing version check already rejects a delayed stop or deletion, a recovery's new epoch does so across stores, and
rule 3 treats the start as any restart. The copy keeps `has_data`, so it is never deleted without a proof.

## What a cheap check proves of 2 TB

| Option | Result |
|---|---|
| GTID sets alone | They show an old or foreign copy, but not one restored table file or an unlogged write. |
| Hash all content at the reuse | Not built. 2 TB take over half an hour at 1 GB/s. |
| Hash a sample | Not built. A sample of 1 GB finds one bad page in 2 TB once in 2,000 times. |
| Digest of inodes and change times | Chosen. It shows every change through the file system, for one `stat` of each file. |
| Scrub at rest | Not built. Running replicas have the same unread pages, so a scrub belongs to all copies. |

The files are synced before the seal, since a power loss changes content without changing inodes.

## Where the time went

`python -m benchmarks.regrowth --gap-seconds 10 --repeats 1`, MySQL 8.4, 500 MB, three alternating runs on an idle machine:

| Variant | Start, s | Catch-up, s | Regrowth, s |
|---|---|---|---|
| Stop by SIGKILL, catch-up without fsyncs | 2.06, 1.79, 1.92 | 2.36, 1.27, 1.45 | 4.53, 3.17, 3.50 |
| Clean shutdown, catch-up with fsyncs | 0.90, 0.79, 0.92 | 1.29, 1.32, 1.34 | 2.28, 2.23, 2.40 |

- The clean shutdown saves 1 s of crash recovery. The shrink does not wait for it, but an immediate regrowth does.
- Omitting fsyncs gains nothing for 2,000 transactions, and its flush once cost a second. Keeping them up to a lag of
  60 s was a mistake, though: on a saturated machine (load average about 100) the regrowth of 250 MB then took 58, 24 and 24 s.
  A reused copy now keeps them for its first 2 s only, which took 13 and 8 s there. These runs did not alternate.
- On that machine the simulator regrew 120 MB in 1.03, 1.18 and 0.93 s, and 1,200 MB in 1.08, 1.34 and 0.86 s. A clone
  would have copied either for 120 s.
- On the simulator, a regrowth 3 s after the shrink took 3.8 s, of which 3.0 s lay between the catch-up and the first ack.
  The primary's agent had counted the downtime as a late report. It now starts afresh for each incarnation.

Later changes, with `--data-mb 300 --repeats 1` on MySQL 8.4:

| Change | Machine | Before, s | After, s |
|---|---|---|---|
| No fsyncs from the start if the backlog exceeds 2,000 transactions. Regrowth after 20 s, alternating runs | 32 cores | 4.07, 3.84, 3.90 | 3.29, 3.06, 3.16 |
| The same for any backlog, which was rejected. Regrowth at once | 8 cores | 4.61, 4.55 | 5.49, 4.84 |
| Idle sessions end before the shutdown. Time until the last copy is sealed | 8 cores | 2.98, 2.36, 3.27, 3.40, 2.81 | 1.19, 0.94, 1.29, 0.99, 1.01, 1.03 |
| No pacing of the catch-up, which was rejected. Regrowth after 20 s | 8 cores | 5.84, 6.15 | 6.17, 6.49 |

## Results

`python -m benchmarks.regrowth --data-mb 300 --repeats 1`: MySQL 8.4 with about 500 MB at 200 writes/s, T = 25 s, on an idle
32-core virtual machine. No run needed a clone or failed a write. The target is 5 s and the goal 3 s.

| `--gap-seconds` | Shrink, s | Regrowth, s | p99 before, ms | p99 during the regrowth, ms |
|---|---|---|---|---|
| 0 | 0.44, 0.39, 0.55 | 2.83, 2.14, 3.06 | 5.7, 6.0, 24.9 | **40.3**, **15.9**, 29.8 |
| 20 | 0.56, 0.44, 0.50 | 3.80, 3.33, 2.72 | 21.7, 6.0, 7.3 | 27.7, 9.0, 12.1 |

Each p99 is of 400 to 830 writes, and all six servers share one disk.

## Data size and backlog

`python -m benchmarks.regrowth`, 20 s after the shrink, at 200 writes/s. Each line ran on an 8-core virtual machine, on which six
MySQL servers compete for the CPUs. No run needed a clone, and the checker passed.

| Engine | Data, MB | T, s | Regrowth, s |
|---|---|---|---|
| Simulator | 120 | 120 | 0.91, 1.02, 0.88 |
| | 1,200 | 1,200 | 0.85, 0.83, 0.83 |
| MySQL, first machine | 239 | 120 | 7.72, 7.53, 6.63 |
| | 2,627 | 1,313 | 4.37, 4.73, 8.58 |
| | 238 | 119 | 4.48, 5.51, 5.05 |
| | 512 | 128 | 9.44, 12.30, 10.71 |
| MySQL, second machine | 242 | 121 | 9.65, 8.19, 9.59 |
| | 2,638 | 1,319 | 9.25, 9.91, 9.83 |

With `--data-mb 50 --clone-mb-per-second 200 --write-rate 500 --gap-seconds 120`, MySQL cloned all three replicas, in 18.1 and 21.8 s.
The reason of the first run was "a clone takes about 20.9s, applying its backlog of 60,200 transactions about 1m48s".

## Wrong guesses

- The simulator had MySQL's default apply rate. A backlog that it applies in 0.2 s was estimated at 20 s, and at T = 20 s one of three
  regrowths cloned, which took 40.8 s. It now has its own default.
- InnoDB was expected to refuse to start on damaged table files. It does in a crash recovery, but after a clean shutdown
  it logs an error and skips them. The test for damage below the file system showed this. Such an error now ends the reuse.
- The first estimate took a clone's restart time for the start. That includes the redo of the copy, and so predicted 29 hours
  for a backlog of 30,000 transactions under a low cap.

## A healthy copy that was not reused

After a shrink from 4 replicas to 2, one regrowth in 15 cloned beside a healthy copy. That run's cause was not recorded, but the planner
reproduces the symptom. A regrowth that also raises K refused the copy in the primary's zone, because at the old K it would have been the K-th acker there.
That risk ends with the raise. A copy is now refused only if its zone is worse at both values of K, and that replica stands by until K has risen.

| Check | Before | After |
|---|---|---|
| Regrowths with a clone, of 105 planned ones (five zone layouts, 3 to 5 replicas, K of 1 or 2) | 16 | 0 |
| Regrowths with a clone on MySQL 8.4, of 15 (4 to 2 replicas and back after 10 s, 200 writes/s) | Not repeated | 0 |

## Estimate and fallback

The backlog is counted in transactions, since no report has its size in bytes. A migration in the backlog is therefore
underestimated, and the fallback bounds that mistake by measuring the catch-up over a tenth of a clone's duration.
The log hold uses the estimate for an idle cluster, because a purge during a short peak could not be undone.

## Faults in the [trial](lab-campaigns.md#operating-030-from-its-manual) of 0.3.0

| # | Fault and cause | Fix | Repeated |
|---|---|---|---|
| 4 | A large transaction stopped the count of applied transactions on all replicas, so a clone seemed faster. | A catch-up is not judged while the donors lag too. | See below. |

For fault 4, the repetition updated all 600,000 rows just before the growth. The two copies were kept for about 90 s
instead of 20 s. They then still trailed the donors by a growing backlog for a whole sample, and clones replaced them in 30 s.
That is the fallback's purpose, but it remains an estimate: the remaining duration of one transaction is unknown.
