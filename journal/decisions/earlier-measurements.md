# Earlier measurements

These are the runs of release 0.2.0 (c770966), the single runs made while 0.3.0 was built, and [later ones](#release-030), with their misses. Other entries
compare with them. [docs/performance.md](../../docs/performance.md) has the current figures.

## One machine

T is the time to clone one copy at the donor's cap. Unless a row says otherwise, the simulator takes 20,000
single-row writes/s (`--set workload=single_row --set write_rate=20000`) and T is 20 s.
The history checker found no lost or under-replicated write in any run of ackctl.
fleet.md has the figures for 400 clusters, and mysql.md those for MySQL on separate
machines.

### The main job

`python -m benchmarks resize` grows from 2 replicas at K=1 to 5 at K=2, replaces one, and shrinks to 2. The table
shows the scale-up in each of three runs. The ratios are to the p99 of the 10 s before it.

| System | Storage | p99 before, ms | p99, ms | p99 ratio | Worst 5 s ratio | Longest stall, ms | Failed writes | Time / T |
|---|---|---|---|---|---|---|---|---|
| ackctl | tmpfs | 3.8, 3.5, 3.4 | 3.9, 3.9, 3.6 | 1.05, 1.11, 1.06 | 1.16, 1.25, 1.14 | 3, 3, 4 | 0 | 2.13 |
| ackctl | disk | 5.2, 5.0, 5.2 | 6.3, 5.5, 5.6 | 1.21, 1.10, 1.09 | 1.31, 1.21, 1.24 | 5, 35, 5 | 0 | 2.15, 2.14, 2.14 |
| Tag `baseline` | tmpfs | 3.8, 3.8, 3.2 | 4.7, 4.4, 3.9 | 1.25, 1.14, 1.20 | 1.54, 1.70, 1.55 | 11, 4, 3 | 0 | 2.29, 2.28, 2.14 |
| Tag `baseline` | disk | 5.7, 6.3, 9.7\* | 6.7, 7.4, 15.4\* | 1.17, 1.18, 1.58\* | 1.27, 1.33, 3.72\* | 7, 6, 11 | 0 | 2.17, 2.32, 2.44\* |
| Runbook | tmpfs | 9.1, 4.0, 3.8 | infinite | infinite | infinite | 39, 31, 54 | 380,311 to 398,376 | 1.55 |
| Fair runbook | tmpfs | 8.7, 3.9, 3.9 | infinite | infinite | infinite | 62, 44, 33 | 345,161 to 394,895 | 1.55, 1.57, 1.55 |
| Capped runbook | tmpfs | 8.2, 3.6, 3.7 | 7.4, 5.2, 4.9 | 0.90, 1.44, 1.30 | 4.42, 8.37, 1.91 | 14, 11, 5 | 0 | 3.03, 3.02, 3.02 |

\* The hypervisor withheld 28 CPU-seconds during that run, against under 1 in the other runs of ackctl and the tag. The
runbooks ran three at a time on a noisier machine (B), with 3 to 23 CPU-seconds withheld.

The tag `baseline` already has clone waves and a throttle. In ackctl's runs the replacement took 1.07 to 1.09 T at a p99
ratio of at most 1.25, except one on disk with **1.28 T and 1.46**. The shrink took 0.09 to 0.20 s. Stalls reached 81 ms
on disk and 3 ms on tmpfs, and no write failed.

The *runbook* raises K first, clones from the primary without a throttle and one replica at a time, checks a
position before a removal, and keeps the default ack timeout. The *fair* variant raises K last. Both clone at the
link's speed, which is twice the cap. That delays each commit by 100 ms, so the clients' 400 connections fall
behind and writes time out. The *capped* variant also limits each clone to the cap.

### Targets

Three runs of each case on tmpfs, and one of `large`, on machine B. Three cases also ran on the quieter machine A.
Bold values miss a target. No write failed. *Steal* is the CPU time that the hypervisor withheld in each run.

| Case | Machine | p99 before, ms | p99, ms | p99 ratio | Worst 5 s ratio | Longest stall, ms | Time / T | Steal, s |
|---|---|---|---|---|---|---|---|---|
| Target | | | | 1.25 | 2 | 100 | | |
| `single-steps`: add one (at most 1.2 T) | A | 4.2, 4.1, 4.3 | 3.8, 3.7, 10.5 | 0.91, 0.91, **2.42** | 0.98, 1.00, **3.14** | 8 | 1.07, 1.07, 1.12 | 0, 0, 9 |
| | B | 4.9, 5.7, 6.5 | 18.0, 6.5, 4.8 | **3.68**, 1.14, 0.74 | **4.48**, 1.36, 1.00 | 12 | **1.48**, 1.08, 1.08 | 34, 4, 4 |
| `grow-to-8` (at most 2.4 T) | A | 4.0, 3.6, 4.2 | 4.0, 4.0, 5.1 | 1.02, 1.11, 1.20 | 1.11, 1.32, 1.64 | 4 | 2.14 | 0, 0, 3 |
| | B | 15.0, 8.3, 3.7 | 15.5, 9.9, 5.6 | 1.03, 1.20, **1.53** | 1.33, 1.84, **2.13** | 12 | 2.19, 2.39, 2.16 | 4, 1, 2 |
| `large`: add one, T = 200 s | B | 4.4 | 5.5 | **1.26** | **2.07** | 10 | 1.01 | 15 |
| `no-spare-acker`: 2 to 4 at K=2 | B | 4.5, 8.2, 7.7 | 6.3, 5.6, 5.6 | 1.39, 0.68, 0.73 | 1.61, 0.87, 0.99 | 10 | 1.09, 1.08, 1.12 | 3, 2, 1 |
| `full-link`: the same, with cap = link | B | 4.2, 4.7, 4.6 | 5.6, 6.5, 5.5 | 1.35, 1.41, 1.19 | 1.42, 1.71, 1.27 | 8 | 1.22, 1.23, 1.24 | 1, 2, 0 |
| `burst`: the same, from 5,000 to 20,000/s | B | 2.8, 7.1, 5.4 | 4.2, 5.8, 7.3 | 1.52, 0.82, 1.35 | 1.72, 1.10, **2.02** | 6 | 1.32, 1.45, 1.44 | 0, 3, 1 |

The last three cases have no target for the p99 ratio, and `burst` is compared with the same burst without a resize.
A ratio well below 1 means a noisy baseline.

| Measure | Target | Measured |
|---|---|---|
| Growing to 8, against the bound of 6 T for one donor | 2.5 times faster | A: 2.8 times; B: 2.5 to 2.8. The capped runbook took 6.3 to 6.4 T on B, with 110 s of steal. |
| Change K; remove a replica: command to `ready` | 1 s | At most 0.13 s; 0.14 s |
| `saturation`, 4 replicas at K=2: p99 at 20,000 writes/s | 10 ms | A: 5.0, 5.3, 4.6 ms. B: **61** (23 s of steal), 7.7, 8.3 ms |
| The same: saturation | 40,000/s | A: 57,900, 66,200, 68,700/s. B: 43,300, **37,100**, 44,600/s |
| Memory with ten times the data | No growth | Controller 52 MiB and largest agent 60 MiB at both sizes |
| `plan`'s estimate of a scale-up | Within 25% | 83 to 100% of the actual time; **69%** in the run with 34 s of steal |

The case `mysql` grows MySQL on one machine, where p99 varies too much to show a ratio of 1.25.

### Stalls

Longest time without a successful write, at default settings with 2 replicas at K=1, on tmpfs.

| Case | Event | Target | Events | Shortest | Longest | Most failed writes in one event |
|---|---|---|---|---|---|---|
| `switchover` | Planned switchover | 300 ms | 30 | 56 ms | 119 ms | 128 |
| `primary-killed` | The primary's process is killed | 2 s | 30 | 109 ms | 173 ms | 400 |
| `acker-killed` | A spare acker and its agent are killed | 50 ms | 30 | 3 ms | 19 ms | 0 |

`python -m benchmarks.outages` measures the faults below at 200 writes/s: those of the primary with 3 replicas at K=1,
and those of an acker with 2 replicas at K=2 and a floor of 1. Each figure is one run on a heavily loaded 32-core machine.

| Case | Target | Simulator | MySQL 8.4 |
|---|---|---|---|
| `primary-disk-hangs` | 15 s | 8.1 s | 8.3 s |
| `primary-agent-exits`, until `/primary` answers 200 | 15 s | 12.8 s | 12.9 s |
| `primary-host-pauses` | 3 s | 2.7 s | 2.8 s |
| `acker-host-exits` | 3 s | 1.8 s | 1.9 s |
| `acker-host-pauses` | 3 s | 1.2 s | 1.3 s |
| `acker-disk-hangs`, on MySQL with `sync_relay_log = 500` | 10 s | 1.1 s | 1.1 s |
| `acker-link-flaps` | 10 s | 1.2 s | 1.3 s |
| `acker-link-is-slow` | 10 s | 1.2 s | 1.2 s |

`overload` runs 4 busy processes per core for 10 minutes, without a fault. No failover occurred and the longest
stall was 93 ms, while the starved processes committed only 41% of the offered writes (one run, 8 cores).

### Rejoining

`python -m benchmarks.rejoin` fails the primary 100 times, with 2 replicas at K=1. It compares the table checksums of all
copies each time. Times run from the promotion, which ends the fault, until `ready`, and include crash recovery. Each
column is one run with little data, on a 32-core machine with a load average of 50 to 90. No failure needed a clone.

| Failure, 25 of each | Simulator, 1,000 writes/s: cuts | Median, maximum | MySQL 8.4, 300 writes/s: cuts | Median, maximum |
|---|---|---|---|---|
| Process crash | 16 | 1.2 s, 1.5 s | 11 | 6.8 s, 13.2 s |
| Isolation | 25 | 1.4 s, 2.3 s | 25 | 6.9 s, 12.4 s |
| Power loss | 0 | 2.0 s, 2.7 s | 15 | 8.5 s, 15.0 s |
| Paused host | 25 | 1.5 s, 2.1 s | 23 | 6.9 s, 14.2 s |

The target is 10 s plus crash recovery. On MySQL 80 of 100 took at most 10 s with the recovery, and 67 of 100 in a second
run at a load average of 100, again without a clone (maximum 17.0 s). Only a third run, of 24 failures, timed the recovery.
All of those met the target, with at most 8.7 s.

### Rollouts

`python -m benchmarks.fleet.rollout` grows 400 simulator clusters from 2 to 3 replicas at 2,000 writes/s, with clones of 4 s,
a budget of 40, three controllers and etcd. In one run on an idle 32-core virtual machine, the history checker found no violation.

| Rollout | Result |
|---|---|
| The replicas of the canary are paused | It halted after 1.4 s and changed no other cluster. |
| With a deadline and a revert, while controllers are killed 22 times | It was ready 31 s before the deadline, after 120 s against an estimate of 82 s. The revert took 13 s. No write failed. |

### Clients behind HAProxy

`python -m benchmarks.clients` ran MySQL 8.4 with 2 replicas at K=1 on one 32-core AMD EPYC machine. Each case shared the
machine with a second cluster under load.

| Case | Target | Result |
|---|---|---|
| `switchover`: 3 runs of 20, at 300 writes/s | No unknown outcome | None in 28,163 writes |
| The stall in those runs | 100 ms | **Missed:** medians of 114, 128 and 143 ms, and at most 204 ms |
| `warm-up`: a new replica's read p99 in its first 10 s, with 512 MB of rows and a 256 MB pool | Twice its peers' | 2.0 and 1.7 ms, against 2.0 and 1.7 ms (2 samples) |
| `cold`: the same without the warm-up | | 7.0 and 5.9 ms, against 2.3 and 1.6 ms |

With direct connections at the same rate, the stall is 113 to 160 ms. A switchover that closes the gate took 156 to 238 ms.

### Freeing disk space

`python -m benchmarks.disk_release` deletes a file of 3.75 GiB on the ext4 disk of a MySQL cluster at 500 writes/s. In the worst
of three runs on an idle 32-core virtual machine, the paced deletion gave a p99 of 33 ms and a stall of 49 ms, against 43 ms
for both without a deletion. One unlink gave a p99 of 324 ms over 2 s, and a stall of 102 ms. No write failed.

### How the runbook fails

One run each. The checker reports every one.

| Case | Procedure | Result |
|---|---|---|
| `runbook-blocks` | Raise K to 3, then clone the third replica | Commits block for 10 s; then 6,034 commit asynchronously. |
| `runbook-loses` | Check, remove the only acker 50 ms later, lose the primary | 1,037 acknowledged writes are lost. |
| `runbook-async` | No ack arrives for 10 s | 8,179 writes succeed on no replica. |

### Resizing amid maintenance

`python -m benchmarks.mysql_maintenance DIRECTORY` grows a MySQL cluster from 2 to 4 replicas, replaces one and shrinks it
again, with default settings and 200 transfers/s. Meanwhile `pt-table-checksum`, `pt-online-schema-change` and `mysqldump` run
in turn, beside two transactions of 500 MB and one `ALTER TABLE` for 40% of `--duration` (30 minutes). It fails if a write
or a job fails, a replica is rebuilt or a checksum differs. It needs `make tools` and up to 40 GB of disk space.

### MySQL catch-up

```
python -m benchmarks.start_host agent DIR --host db-01 --controller-host ctl-01    # On each machine; one is the controller
python -m benchmarks.mysql_hosts db-0{1..5}:7400 --config DIR/client.toml --rate 5000 --preload 600 \
    --control-duration 0 --warm-up-duration 0 --baseline-duration 15 --timeout 150
```

The cluster grows from 2 replicas at K=1 to 4 at K=2, with 1.2 to 1.6 GiB of data, under single-row inserts on 400 connections.
MySQL 8.4.2 ran with TLS between the servers and default settings, except for a buffer pool and `max_log_size` of 4 GiB. Each instance had an
8-core virtual machine on shared hardware, whose speed varied by a factor of 2, behind a tunnel with a round trip of 2 ms. The commit is 3def8bf.

**The target, ready within 90 s of the copy at 10,000 writes/s, is missed.** The highest rate that converged is 5,000/s. The primary
saturated at 7,800, 11,200 and 13,200/s. Replicas applied mostly 7,000 to 15,000/s during catch-up, but only 5,000 to 7,000/s once they served.
No write failed, and every acknowledged row was read back from every instance. Each resize that is marked "no" finished after the load ended.

| Writes/s | Runs | From the copy to completion, s | To `ready`, s | p99 before, ms | p99, ms | Worst 5 s, ms | Longest stall, ms |
|---|---|---|---|---|---|---|---|
| 4,000 | 3 | 39, **no**, 14 | 39, **no**, 14 | 23, 20, 24 | 25, 23, **308** | 53, 49, 439 | 87 |
| 5,000 | 3 | 17, 12, 14 | **no**, 12, 14 | 34, 27, 26 | 26, 26, 28 | 35, 31, 32 | 38 |
| 6,000 | 1 | **no** | **no** | 26 | 28 | 37 | 33 |
| 10,000 | 1 | **no**, as `plan` warned | **no** | 44 | **3,574** | 3,625 | 48 |

In the first run at 5,000/s an existing replica kept a lag of about 3 s. At 6,000/s both new replicas caught up, and then fell behind again.
At 4,000/s one machine caught up slowly, [for an unknown reason](fast-catch-up.md#what-remains).

With `--workload production --rate 600 --connections 100 --replicas 2 3 --preload 10300`, the same kind of machines copied 15.3 GB. Neither of two
runs discarded a copy or failed a write, and p99 rose from 15 or 16 ms to 18 or 19 ms. At the default cap the copy reached only 70 MB/s, and
the resize took 235 s against a `plan` of **99 s**. At `--clone-rate 50` it took 311 s against 338 s, which is within the target of 25%.

| Phase, at the default cap | 15.3 GB, measured | 2 TB, projected at the same rates |
|---|---|---|
| Setup | 5 s | 5 s |
| File, page and redo copy, at 70 MB/s | 219 s | 8 h, or 2.8 h at the cap |
| Recovery of 156 MB of redo, and start | 9 s | 19 min, if the redo grows with the data |
| Catch-up at 5,800 transactions/s (one sample), and the raise of K | 2 s | 2 min |

### Large MySQL clones

```
.venv/bin/python -m benchmarks.mysql_main_job DIR --data-gb 15 --replicas 1 2 \
    --option innodb_buffer_pool_size=2G --option binlog_transaction_compression=ON
.venv/bin/python -m benchmarks.mysql_main_job DIR --data-gb 1 --clone-mb-per-second 30 --update-rate 1000 \
    --max-log-mb 1700 --warm-up-seconds 65 --min-recovery-seconds 60 --recovery-share 0.04
```

Each figure is from one run on tmpfs, on a shared machine with 32 cores. The first command ran at a load average of 130
to 150, under updates that wrote 15 MB/s of redo. It discarded no copy and failed no write. It took 182 s, and `plan`
estimated 123 s, which misses the target of 25%.

| Phase | 15.5 GB, measured | 2 TB, projected at the same rates |
|---|---|---|
| Setup | 7 s | 7 s |
| File copy, at 161 MB/s | 96 s | 3.5 h |
| Page copy and redo copy | 18 s | 30 min |
| Recovery, at 23 MB/s of redo | 26 s | 20 min |
| Catch-up | 35 s | 27 min |

The second command grows from 2 to 4 replicas and shrinks again with the default server options. It suspends each
recovering server for 96% of the time, so the recoveries took 70 and 76 s. It discarded no copy and failed no write. It
fails its check of the logs: those of the old replicas reached 2.44 GB under a limit of 1.7 GB.

### Regrowth from retained copies

`python -m benchmarks.regrowth --gap-seconds 10 --repeats 1` takes MySQL 8.4 from 5 replicas to 2 and, 10 s later, back.
It has 500 MB, a clone cap of 20 MB/s and 200 writes/s. Three runs on an idle 32-core AMD EPYC virtual machine had no clone
and no failed write, and passed the history checker:

| Shrink, s | Regrowth, s | Of which start, s | p99 before, ms | p99 during regrowth, ms | Longest stall, ms |
|---|---|---|---|---|---|
| 0.22, 0.22, 0.22 | 2.28, 2.23, 2.40 | 0.90, 0.79, 0.92 | 5.5, 6.0, 7.2 | 27.1, 8.5, 12.7 | 28, 10, 17 |

The first run exceeds twice its baseline p99. Each regrowth has about 440 writes, and all instances share one disk.
The catch-up took 1.3 s and kept its fsyncs. On a machine saturated by other work, two regrowths took 13 and 8 s.

### Roofline

| Quantity | Bound | Measured | The difference |
|---|---|---|---|
| Add one replica | 1 T | 1.07 T on an idle machine | The throttle's ramp (about 1.2 s), a restart and catch-up |
| Grow from 2 to 8 | 2 T in waves of 2 and 4; 6 T from one donor | 2.14 T on an idle machine | The same, twice |
| Remove a replica, change K | A few store writes and barriers | 0.02 to 0.06 s on an idle machine | |
| Commit latency on the disk | Two fsyncs in sequence, and up to 1 ms of the load generator's timer | p99 of 5.0 to 5.2 ms; 3.4 to 4.3 ms on tmpfs without steal time | Waiting for the previous commit group, and three Python event loops |
| Silent primary | The replication timeout of 3 s | 3.1 to 4.1 s | Detection, fencing, promotion and the client's search |

### Method

```
make bench                                    # Every default case once
make bench BENCHMARKS="resize --repeats 3"    # The systems alternate; each cell is the worst run
.venv/bin/python -m benchmarks --help         # Cases and options
.venv/bin/python -m benchmarks resize --system ackctl --system runbook --directory /dev/shm --plot latency.png
```

- **Load** is open-loop on Zipf keys, with one write in flight per connection (checker.md). Latency
  runs from the scheduled start, and a failed write counts as infinite.
- **Scale.** 400 MiB of data, a clone cap of 20 MiB/s and a link of 40 MiB/s. A single-row write takes 30 bytes of log, so
  the log grows at 2.8% of the cap. The default load, 2,000 transfers/s, logs about 4% of it.
- **Machines.** One 32-core AMD EPYC virtual machine on a shared host runs every process of a run. A had priority on its
  host, and ran the main job of ackctl and of the tag, alternately. B ran everything else; the runbooks, the stalls and
  `control` ran three at a time. *Disk* is one virtual disk that all instances share; *tmpfs* is `--directory /dev/shm`.
- **Noise.** Without a resize (`control`), machine B gave a p99 ratio of 1.6 to 2.0 and a worst 5 s ratio of 2.2 to
  2.6, with 10 s of steal. It therefore cannot resolve the targets. Each run prints its CPU steal time.
- **Commit.** c770966.

## MySQL on separate machines

In five scale-ups no write failed, no stall reached 100 ms, and no acknowledged row was missing. **One of the five
missed the p99 target, and all missed the time target.**

```sh
python -m benchmarks.mysql_hosts db-0{1..5}:7400 --config client.toml --rounds 5 --switchovers 5 \
    --connections 64 --clone-rate 50 --server-option innodb_redo_log_capacity 1G
```

The figures are from commit c770966. MySQL 8.4.2 ran on five 6-core virtual machines, one instance on each, on
ext4, with a 4 GiB buffer pool and 1 GiB of redo log. The controller and the load ran on a sixth, with 8 cores. The
machines shared their hardware with other jobs. Their network was a tunnel that used their cores, with a round trip
of at least 2 ms, so absolute figures are slower than on dedicated hosts and vary more.

Single-row inserts on 64 connections saturated 2 replicas at K=1 at 3,515 writes/s (one run of 10 s). Every other
run is open-loop at 1,758 writes/s, on the same 64 connections. A run has a 30 s baseline, a 50 s control without a
resize, another 30 s baseline, and the growth to 4 replicas at K=2. It then reads every acknowledged row back from
all five instances. T is the 1.3 to 1.4 GiB of one clone over a cap of 50 MiB/s, 26 to 29 s. Ratios are over the p99 of
the preceding baseline.

| Run | Control: p99, ratio, worst 5 s | Baseline p99 | Resize p99 | Ratio | Worst 5 s | Longest stall | Failed writes | Time | `plan` |
|---|---|---|---|---|---|---|---|---|---|
| Target | | | | 1.25 | under 2 | 100 ms | 0 | 1.2 T | within 25% |
| 1 | 24 ms, 0.34, 0.43 | 27 ms | 21 ms | 0.79 | 1.07 | 33 ms | 0 | **1.53 T** | +16% |
| 2 | 21 ms, 1.25, 3.39 | 18 ms | 23 ms | **1.31** | 1.64 | 22 ms | 0 | **1.66 T** | +10% |
| 3 | 34 ms, 1.28, 1.60 | 48 ms | 41 ms | 0.85 | 1.31 | 66 ms | 0 | **1.66 T** | +20% |
| 4 | 40 ms, 1.09, 1.31 | 40 ms | 41 ms | 1.01 | 1.40 | 40 ms | 0 | **1.82 T** | +11% |
| 5 | 45 ms, 1.22, 1.65 | 37 ms | 38 ms | 1.02 | 1.17 | 34 ms | 0 | **1.67 T** | +19% |

- The controls vary as much as the resizes, so these runs cannot resolve a ratio of 1.25. During resizes 3 to 5 the
  hypervisor took 18 to 20% of the load generator's CPU time, and their baselines are about twice as slow.
- A rotation of the binary log stalls commits for tens of milliseconds, with or without a resize, and can triple the
  p99 of its 5 s window. A larger `max_binlog_size` makes it rarer, and failovers slower.

A scale-up takes 14 to 23 s longer than T, to create the recipient, recover the copy, catch up and raise K. Little of
this depends on T. [The journal](mysql-scale-up.md) has the time of each phase, and the rotations.

| Event, at the same load | Longest stall of each run | Failed writes in each | Missing rows |
|---|---|---|---|
| Switchover (target 1 s) | 393, 337, 371, 437, 465 ms | 5 to 22 | 0 |
| Primary killed (`--rounds 0 --failovers 2`) | 647, 729 ms | 64 | 0 |

A promotion starts a new log file. A replica that is behind the new primary still waits for a scan of the previous
one, which took 7 to 15 ms per MiB here, so a failover can stall up to about 2 s longer than these runs did.
[The journal](mysql-log-scan.md) has the figures before that change.

## Resizing 400 clusters at once

```
.venv/bin/python -m benchmarks.fleet.resize
```

One 32-core AMD EPYC machine runs 2,400 simulator processes, 40 agents, 3 controllers and 3 etcd members, with
every data directory on tmpfs. One cluster takes 20,000 writes/s, and the others 2,000 in all by Zipf's law.
One `apply --all-at-once` grows 80 clusters, shrinks 80 and changes K in 160, and 80 `replace` requests follow it. That makes
240 clones of 10 s under `clones_per_fleet = 24`, a bound of 100 s. Meanwhile one controller is killed, one is
paused beyond its lease, a fourth joins, and the etcd leader is killed.

The hot cluster's instances and the load generator get 13 cores of their own at real-time priority, as separate
machines would give them. That needs root or `ulimit -r`. With `--share-cores` they queue behind the rest of the
fleet, and the p99 ratio was up to 5.6 ([journal](benchmark-method.md)). The figures are from c770966.

| Measure | Target | Three runs |
|---|---|---|
| Clusters finished; broken promises; orphan processes; failed writes | 400; 0; 0; 0 | 400; 0; 0; 0 of 3.6 to 3.7 million, in each |
| Total time over the bound | 1.3 | 1.20, 1.16, 1.20 |
| Hot cluster's p99 before the resize | | 3.4, 13.4, 10.0 ms |
| Its p99 during the resize | | 30.1, 6.9, 8.6 ms |
| Ratio | under 2 | **8.95**, 0.52, 0.86 |
| Its worst 5-second p99; longest stall | | 63.8 ms; 31 ms |
| `ackctl apply` | 2 s | 0.8, 0.9, 1.2 s |
| `ackctl status --json` | 0.5 s | at most 0.43 s |
| A killed controller's clusters are observed again | 5 s | 3.2, 3.4, 3.7 s |
| All controllers, under load without a resize | 1 core, 1 GB | at most 0.58 cores, 213 MiB |

These ratios follow the CPU time that the hypervisor withheld, so they neither show nor refute the target. It took
0.1, 1.6 and 1.2 cores before the resize, and 3.3, 0.7 and 0.7 during it. With all data directories on the
machine's one disk, the hot cluster cannot sustain 20,000 writes/s even before the resize.

## The control plane at 4,000 clusters

```
.venv/bin/python -m benchmarks.fleet.control_plane                        # on one machine
.venv/bin/python -m benchmarks.fleet.control_plane --config client.toml   # on a deployed, empty fleet; no check
```

The controllers, 48 agents and 3 etcd 3.4 members are real processes on one 32-core AMD EPYC machine, with their
files on tmpfs and without TLS. **The 12,000 database instances are in memory**: they have no data and no
clients, replicate at once and never fail. A round is one `apply` that raises K in half of the clusters and
lowers it in the others, timed until all are ready.

After each round the command checks every cluster at its instances, and it exits with 1 unless all of this holds:
the declared K and members are in effect, only one instance has ever been writable, it never was below
`ack_floor`, and no configuration version has fallen.

| Controllers | Resizes/s, each round | Request | Cores of all controllers, busy | Idle | Cores of etcd, busy |
|---|---|---|---|---|---|
| 1 | 128, 121, 113 | 2.9 to 3.2 s | 1.0 | 0.5 | 1.4 |
| 2 | 233, 197, 229 | 2.1 to 3.0 s | 1.9 | 0.7 | 2.4 |
| 4 | 396, 394, 388 | 2.2 to 2.5 s | 3.5 | 0.9 | 4.3 |
| 8 | 582, 572, 566 | 2.5 to 2.8 s | 6.1 | 1.0 | 6.8 |

At c770966, eight controllers create the 4,000 clusters in 45 s. A status request for all of them takes at most
0.8 s, and a controller needs 145 to 230 MiB. A restarted controller serves after 1.4 s, and alone has every
cluster ready after 3.1 s.

One or two controllers are bound by their cores. The next bottleneck is the work that more controllers do not
divide: one controller stores the whole request, which is over a third of a round with eight, and every controller
decodes every record. A resize therefore costs 11 ms of controller time with eight, and 8 ms with one.

## Three zones

The resize of 400 clusters also runs on 59 separate machines, with 8 MySQL
clusters added and 20,000 writes/s on the hot cluster. One fleet at commit bc801e6 was resized twice: once without
zone faults, and once while zones failed. Both times all 408 clusters became ready without an operator, and none of
13.2 million acknowledged writes was lost.

### Setup

| | |
|---|---|
| Machines | Virtual, AMD EPYC. With 2 cores: 42 database hosts, 3 etcd members, 3 controllers and 3 load generators. For the hot cluster: 7 hosts with 4 cores and one slot, and a load generator with 8 cores. Each zone has one member and one controller. |
| Network | Configured round trips of 4 ms (A to B), 6 ms (A to C) and 8 ms (B to C), and an MTU of 60,000 bytes. The load generators are in zone A. |
| Security | Mutual TLS with one certificate per machine, between clients, controllers, agents and etcd's client port. |
| Store | etcd with `--pre-vote`. Its leader did not change. |
| Clusters | 400 simulator and 8 MySQL 8.4 clusters, 2,448 instances. Half have `cross_zone_acks`, the hot one included. `ack_floor = 1`, `replace_after = "45s"`. |
| Change | One request grows the hot cluster from 4 to 6 replicas and K from 1 to 2. Then one `apply` grows, shrinks or changes K in 325 clusters, and 82 `replace` requests follow it. `clones_per_fleet = 24`; a simulator clone takes 10 s. |
| Load | 20,000 writes/s through 2,048 connections on the hot cluster, whose primary starts in zone C. 2,000 by Zipf's law on the other simulator clusters, and 50 on each MySQL cluster. |

The network is tunnelled through the machines' own cores, and their processors differ by up to a factor of 2,
so the latencies are not those of real hardware.

In the first resize, the only fault is that controller A is killed from second 9 to 17. The second has these:

| Seconds after the first request | Fault |
|---|---|
| 11 to 19 | Controller A is killed. |
| 31 to 91 | Zone C is partitioned from A and B. Clients still reach both sides, so an isolated primary receives writes. |
| 116 to 136 | Every machine of zone B loses power: its processes die and its unsynced writes are dropped. |
| 166 to 174 | Controller C is killed. |
| 186 | A host with three MySQL primaries is destroyed, and never returns. |

### Results

| | Target | Without zone faults | With zone faults |
|---|---|---|---|
| Clusters ready | 408 | 408 | 408 |
| Acknowledged writes checked | | 4,376,782 | 8,843,032 |
| Violations | 0 | 0 | 0 |
| Processes or data directories that no status lists; logged tracebacks | 0; 0 | 0; 0 | 0; 0 |
| `apply` request | 2 s | 0.72 s | 0.62 s |
| Clones started, repairs included | | 246 | 537 |
| Last resize complete; the clone budget's bound for those clones | | 121 s; 103 s | 312 s; 224 s |
| Total time over the bound | 1.3 | 1.18 | **1.39** |
| Failovers that promoted a replica | | 0 | 301 |
| Clusters blocked with `failover_unsafe`: partition; power loss | | | 22; 31 |

#### The hot cluster without zone faults

No write failed in these intervals, on any cluster. The hot cluster's own growth took the first 14 s of each resize.

| Interval | p50 | p99 | Worst 5 s p99 | Longest stall | Load generator's CPU steal |
|---|---|---|---|---|---|
| 35 s before the first resize | 36 ms | 100 ms | 130 ms | 24 ms | 33% |
| The first resize, 121 s | 22 ms | 62 ms | 132 ms | 25 ms | 14% |
| 58 s before the second resize | 18 ms | 28.4 ms | 38 ms | 15 ms | 8% |
| The second resize until the partition, 31 s | 20 ms | 29.1 ms | 37 ms | 31 ms | 6% |

The target is a p99 ratio under 2. The second resize has 1.03. The first has 0.62, but its baseline is noisy: against
the second baseline its p99 is **2.2** times as high. Its slow windows fall in the first 31 s, while the hypervisor
withheld about a quarter of the load generator's CPU time.

#### With zone faults

Each phase lasts until the next fault or heal, and the power loss includes the restart. A failed write got an error,
or no reply within 10 s.

| Phase | Hot: p99 | Longest stall | Failed | Other 407: stalled over 1 s | Longest stall | Failed |
|---|---|---|---|---|---|---|
| Partition | 8.1 s | 5.1 s | 2,048 | 113 | 9.2 s | 446 of 144,428 |
| Healed | 23 ms | 21 ms | 0 | 6 | 2.0 s | 14 of 59,743 |
| Power loss | 25 ms | 10 ms | 0 | 241 | 28.8 s | 12,038 of 120,274 |
| Controller C killed | 25 ms | 12 ms | 0 | 0 | | 0 of 47,842 |
| Host destroyed | 28 ms | 17 ms | 0 | 21 | 6.7 s | 116 of 303,415 |

The hot cluster's failed writes are those in flight on its isolated primary, one for each connection. Its clients'
backlog was gone within 18 s of the partition's start. The median stall of a simulator cluster was 4.3 s in the
partition and 5.5 s in the power loss.

### What is checked

The lab's checker needs one clock and the hosts' files, so only part of it runs here. After the load,
the client's history is compared with each instance's answers on its client port:

- The GTID of every acknowledged write is on the primary and on every replica, and no GTID was assigned twice.
- The primary returns every acknowledged row on MySQL, and each key's latest value on the simulator. It holds no
  refused write.
- Exactly one listed instance is a primary that takes writes, with the declared K and replica count.
- No simulator reply names a K below the floor.

**Not checked here:** that K replicas held a write at the moment it succeeded, that MySQL never committed below
the floor, and the timing of deletions and of increases of K. The runs on one machine check those.

### Misses and limits

- **With zone faults, the total time is 1.39 times the bound.** The budget was 97% in use, so the clones were long,
  not late. Clones that the faults stalled added 0.23 of the bound, the others' time above 10 s added 0.13, and unused
  budget 0.04. A stalled clone keeps its budget for `clone_stall_timeout` (60 s), and one whose recipient is
  unreachable until that instance is replaced.
- **A failover in a partition costs rebuilds in the isolated zone.** The isolated primary sends commits that are never
  acknowledged to its zone's replicas, and all of them become errant: 201 instances.
- **A second zone failure during those rebuilds stops writes.** 56 clusters with `cross_zone_acks` stalled for over
  15 s, until zone B returned or a clone finished. The hot cluster did not, because its rebuilds were among the first
  to start and two of them were acking 12 s before the power loss.
- **Without `cross_zone_acks`, the loss of the primary's zone can block a failover** until that zone returns, because
  a replica there may hold the only other copy of a write. Every cluster that was blocked lacked that setting.
- **At the heal, 51 returning replicas were scheduled for replacement**, and 50 of those replacements were cancelled
  again. Each controller keeps the hold on rebuilds for the hosts that it could not reach.
  Controller C had reached zone C's hosts throughout, so it had no hold for them when it got its clusters back. This
  needs a partition that lasts longer than `replace_after`.
- **Replicas placed during a zone outage are not rebalanced.** 7 clusters ended with an uneven spread, such as 3, 2
  and 1 members, and one of them in only two zones.
- **The hot cluster has hosts of its own.** Its latency was not measured on hosts that it shares with other clusters.
  Placement has no host affinity, so the driver steers it with `cordon` and slots.
- Each resize ran once. Later commits change the clone throttle's control law, a simulator donor's burst size, the
  raise of K and adoption, and were not measured here.

## The simulator

`python -m benchmarks.simulator latency --rates 20000 40000 50000 --duration 6` at c770966, on a 32-core AMD EPYC
virtual machine whose host had other load: 4 replicas at K=2 on one disk, open-loop load with one write in flight on each of 400 to 512
connections. Ranges of three runs; no write failed and the history checker passed.

| Writes/s | p50 | p99 |
|---|---|---|
| 20,000 | 3.2 to 3.6 ms | 5.4 to 6.1 ms |
| 40,000 | 3.4 to 28 ms | 6.0 to 371 ms |
| 50,000 | 4.1 to 1,359 ms | 67 to 2,046 ms |

The slowest run saturated at 38,000 to 40,000 writes/s. performance.md has the figures on tmpfs.

A busy primary sends its replies from a second thread with Linux's `io_submit`. Without that call it sends them
from the event loop, which [lowers its saturation rate](simulator-commit-path.md).

`python -m benchmarks.simulator density` initializes, clones and attaches 2,400 instances in 43 s on the same
machine (one run). Idle, they use 0.92 cores in all and 5.1 MiB each (proportional set size).

## Model checking

Measured on one 32-core AMD EPYC virtual machine at commit 462ba07. The code that the model runs is the same in c770966.

| Command | Size | CPU time | Violations |
|---|---|---|---|
| `random --schedules 1000000 --first-seed 90000000` | 1,000,000 schedules | 11,334 s | 0 |
| `exhaustive --faults 1 --writes 1 --delays 0` | 8.9 million states | 997 s | 0 |
| `exhaustive --faults 1 --writes 1 --delays 1` | 145 million states | 17,905 s | 0 |
| `exhaustive --faults 2 --writes 0 --operation lower` | 17.6 million states | 3,251 s | 0 |
| `exhaustive --faults 0 --delays unbounded`, for `raise`, `lower` and `switchover-pair` | 1.7 million states | 518 s | 0 |
| The same with `--writes 0`, for `shrink` and `shrink-and-lower` | 0.9 million states | 235 s | 0 |

A search with faults is split by its first fault, and counts a state once in each part that reaches it.

Of the million, 983,850 end ready, 12,240 ready after accepted data loss, 1,815 with too few zones, 1,224 with the
recovery refused, and 871 with no usable copy.

Each of the 18 mutants in `tests/support/protocol_mutants.py`, at least one for each protocol rule, breaks a
promise with the guard and the invariant check switched off. With the guard on, it must refuse each mutant of the
planner first. `tests/model/test_recovery_mutants.py` has 11 more mutants, of the recovery rules, and
`tests/model/test_rejoin.py` has 4 of rule 15.

## Fault campaigns

Results on 8-core virtual machines, with 8 simulator runs or 5 MySQL runs at a time on each:

| Engine | Commit | Seeds | Faults | Runs that lost a write or did not recover | Runs that passed |
|---|---|---|---|---|---|
| Simulator | `c770966` | 91,000 to 91,299 | 1,974 | 0 | 300 of 300 |
| MySQL 8.4 | `c770966` | 92,000 to 92,059 | 386 | 0 | 60 of 60 |

## Release 0.3.0

### Growing to 8 replicas in 0.3.0

`python -m benchmarks.relay 2-to-8 1-to-8 --set workload=single_row write_rate=20000` runs the simulator on 12 reserved cores, with a cap of
20 MiB/s on links of 40 MiB/s. T is 20 s, the target is 1.1 T, and no write failed.

| Replicas | Time / T | p99 before, ms | Ratio | Worst 5 s ratio | Longest stall, ms |
|---|---|---|---|---|---|
| 2 to 8 | 1.06, 1.07, 1.07 | 3.7, 4.3, 4.0 | 1.11, 1.21, 1.12 | 1.38, 1.41, 1.18 | 5, 4, 4 |
| 1 to 8 | 1.07, 1.07, 1.08 | 44 (steal), 3.9, 3.6 | 0.14, 1.11, 1.22 | 0.30, 1.93, **2.69** | 6, 6, 6 |

In `six-catch-ups`, six simulator replicas catch up at once on a full link, on 11 or 12 reserved cores. p99 was 3.1 to 3.5 ms before, and no write failed.

| Backlog | `--set` | Ratio | Worst 5 s ratio | Longest stall, ms |
|---|---|---|---|---|
| 0.3 s | | 1.23, 1.23 | 1.41, 1.52 | 6, 9 |
| 8 s | `recovery_duration=8 clone_duration=3 baseline_duration=6` | **1.52**, **1.66**, **1.46** | 1.72, 1.88, 1.73 | 7, 11, 7 |
| 12 s | `recovery_duration=12 clone_duration=5 link_bandwidth=25000000 write_rate=1200` | **1.59**, **1.53** | **3.13**, **2.46** | 32, 30 |

With nine MySQL servers on one 8-core machine, that case had ratios of **11 to 30**, before the proxy limited its rate.

At a fixed rate (`--laws fixed`) and T = 120 s, a `dead-recipient` delayed the others by at most 0.05 T and a `slow-recipient` by 0.02 T, in three simulator runs each.
The target is 0.1 T. With pacing on five overloaded cores, whole runs differed by up to 0.05 T (one run) and **0.11 T** (two runs).
Runs without a fault [differ by 0.05 T there](relay-clone.md#where-the-time-goes-after-a-fault).

### Stalls in 0.3.0

`python -m benchmarks.outages --repeats 3` measures the longest time without a successful write, at 200 writes/s on one 8-core machine.
Faults of the primary have 3 replicas at K=1, and those of an acker 2 replicas at K=2 with a floor of 1. The table has the worst
of three runs. At most 8 writes failed in a run.

| Case | Target | Simulator | MySQL 8.4 |
|---|---|---|---|
| `primary-disk-hangs` | 15 s | 8.3 s | 8.8 s |
| `primary-agent-exits`, until `/primary` answers 200 | 15 s | 13.0 s | 13.1 s |
| `primary-host-pauses` | 3 s | 2.4 s | 2.8 s |
| `acker-host-exits` | 3 s | 1.9 s | 2.0 s |
| `acker-host-pauses` | 3 s | 1.2 s | 1.2 s |
| `acker-disk-hangs`, on MySQL with `sync_relay_log = 500` | 10 s | 1.1 s | 1.2 s |
| `acker-link-flaps` | 10 s | 1.2 s | 1.4 s |
| `acker-link-is-slow` | 10 s | 1.1 s | 1.3 s |

`python -m benchmarks.mysql_large_writes` ran once, on three cores of an overloaded machine. A transaction of 400 MB stalled other writes for 7.8 s and
failed none. When the most advanced replica had 4 million row changes to apply, a failover promoted another, and writes stopped for 9.1 s, including a controller's restart.

### Clients behind HAProxy in 0.3.0

`python -m benchmarks.clients switchover` switches MySQL 8.4 over 20 times at 300 writes/s, with 2 replicas. No write failed or had an
unknown outcome. The target for the stall is 100 ms, which all 60 stalls at K=1 met; [earlier series](switchover-clients.md#one-haproxy-thread) each had one above it. The goal of 30 ms is missed.

| Machine | K | Median stall of each run, ms | Maximum, ms |
|---|---|---|---|
| 32 cores | 1 | 67, 69, 59 | 91, 85, 90 |
| 32 cores on a contended host (`switchover-without-spare`) | 2 | **107**, **124** | **130**, **156** |

A contended host lengthens the stall: two traced runs at K=1 had medians of 80 and **151** ms, and maxima of **114** and **260** ms.

These cases ran on 8 cores:

- In three hardware refreshes (`refresh`), no write failed, none of 270 queries of 5 s was ended, and change data capture got every row once.
- The read p99 of six new replicas was at most 1.32 times a peer's (`warm-up`). Without the warm-up it was 2.4 to 4.2 times (`cold`).

### Rejoining in 0.3.0

`python -m benchmarks.rejoin --engine ENGINE --clusters 2` fails the primary 100 times by a crash, isolation, power loss or pause. It has
little data, 300 writes/s and one 8-core machine. Every primary rejoined without a clone, and all checksums agreed. The cluster was `ready`
at most 3.0 s after the promotion on the simulator, and 10.0 s on MySQL. The target is 10 s plus crash recovery.

### Resizing amid maintenance in 0.3.0

`python -m benchmarks.mysql_maintenance DIR` resizes MySQL for 30 minutes beside backups, checksums, schema changes and 500 MB transactions. In one
run on tmpfs and 32 overloaded cores, none of 360,316 writes failed and no replica was rebuilt. The growth coincided with such a transaction, so **p99 rose
from 4.4 ms to 2.1 s**. The longest stall was 5.2 s.

### Regrowth from retained copies in 0.3.0

`python -m benchmarks.regrowth` goes from 5 replicas to 2 and, 20 s later, back, at 200 writes/s on one machine. No run needed a clone,
and the time does not depend on the data size. The target is 5 s.

| Engine | Cores | Data | T, s | Runs | Regrowth, s |
|---|---|---|---|---|---|
| MySQL 8.4 | 32 | 0.5 GB | 25 | 3 | 2.7 to 3.8 |
| MySQL 8.4, at once (`--gap-seconds 0`) | 32 | 0.5 GB | 25 | 3 | 2.1 to 3.1 |
| MySQL 8.4 | 8 | 0.2 to 2.6 GB | 120 to 1,319 | 15 | 4.4 to **12.3** |
| Simulator | 8 | 0.12 and 1.2 GB | 120 and 1,200 | 6 | 0.8 to 1.0 |

On 32 cores no write failed, but **p99 more than doubled in two of the six runs**, from 6 ms to 16 and 40 ms. All six servers shared one disk.

### Freeing disk space in 0.3.0

`python -m benchmarks.disk_release` frees 3.75 GiB on the ext4 disk of two MySQL servers at 500 writes/s, on one 8-core machine. No write failed.

| Method | p99, ms | Longest stall, ms |
|---|---|---|
| Nothing is freed | 133, 70, 35 | 64, 61, 39 |
| ackctl's paced purge | 95, 79, 44 | 53, 47, 48 |
| One `PURGE BINARY LOGS` | 1,209, 1,528, 1,476 | 1,207, 1,513, 1,428 |
| ackctl's paced deletion | 26, 47, 45 | 35, 55, 59 |
| One unlink | 240, 297, 406 | 58, 210, 180 |

### The control plane in 0.3.0

`python -m benchmarks.fleet.control_plane` changes K in 4,000 in-memory clusters. In one run of release 0.3.0 on 32 cores, 1, 2, 4 and 8 controllers did
100, 177, 328 and 434 resizes/s, which is **10 to 25% less than release 0.2.0**. The 48 idle agents used 8 to 10 cores for 12,000 instances.

### Fault campaigns in 0.3.0

The [campaigns](../../docs/development/lab.md#campaigns) ran on 8-core machines. The [model searches](../../docs/development/model-checking.md) do not depend on the machine.

| Command | Size | Result |
|---|---|---|
| `ackctl lab campaign --engine sim` | 68 runs, 577 faults | **One failed.** A new primary lost its disk, and the cluster [blocked](../../docs/limits.md#what-needs-an-operator). |
| `ackctl lab campaign --engine mysql` | 48 runs, 384 faults | **One failed.** An agent logged a traceback, and the cluster became ready. |
| `python -m ackctl.lab.recovery_campaign` | 40 simulator and 9 MySQL runs | All passed. |
| `python -m ackctl.lab.model random` | 90,000 schedules, and 100,000 with `--restores` | No violation. [Earlier searches](model-checking.md) were larger, and what they found was fixed, or corrected in the model. |
| The same with the durations of 2 TB | 80,000 schedules | **One liveness violation, which is open.** Replicas lacked a purged no-op, and their replacements ran out of hosts. |
| `python -m ackctl.lab.model exhaustive --faults 1 --writes 1 --delays 0` | 22.4 million states | No violation. |

None of [these failures](lab-campaigns.md#campaigns-at-32e0300-and-4bb1b36) lost a write. Forcing the blocked failover with `--accept-data-loss`
lost about 300 acknowledged writes that another copy held. That is fixed.

`python -m tests.independent.campaign ENGINE SEED DIRECTORY` checks the promises with its own clients and checker, which a model wrote from
the docs. It found no lost write and no wrong answer in 9 simulator runs (594,979 writes, 265 faults) and 3 MySQL runs (157,468 writes, 73 faults).

## Runs of 0.4.0 on a shared machine

`full-link` on 8 or 10 cores had ratios of 1.39, 1.39 and 1.41 in 1.22 to 1.24 T, against 0.69 (a baseline of 9.9 ms), 2.13 and 1.85 for 0.3.0.

The following ran on 12 reserved cores while another benchmark, and at times the model, used the rest. They looked like a regression, which the alternating runs
in the manual confirmed only for the backlog of 8 s. I did not find the cause of that one.

| Case | p99 before, ms | Ratio |
|---|---|---|
| `2-to-8` | 5.6, 3.6, 4.4 | 1.37, 2.01, 1.81 |
| `1-to-8` | 4.2, 23, 3.7 | 2.02, 0.48, 1.86 |
| `six-catch-ups` | 10, 3.4, 3.6 | 1.10, 4.35, 1.54 |
| With a backlog of 8 s | 7.0, 3.4, 9.6 | 1.53, 3.50, 1.31 |
| With a backlog of 12 s | 15, 4.3, 57 | 0.86, 2.40, 0.12 |

## Growths of 0.4.0

These precede the check of a clone's pages and the pacing by p99, which both slow a resize. The one table with a Tail controller is from a build of 0.5.0.

### Scale-up on a full link

```sh
python -m benchmarks.relay full-link --laws product runbook
python -m benchmarks.relay standing-queue --set write_rate=1000 link_bandwidth=6291456
unshare -rn python -m benchmarks.relay full-link --set engine=mysql write_rate=500
unshare -rn python -m benchmarks.relay.pacer --link 40 --cap 40
```

The cap equals the link, and every donor is on the commit path. All processes, the load included, shared 32 cores in the first case, 8 or 10 in the second, and an 8-core
virtual machine with tmpfs in the third. The first two use the simulator. Each case alternated with release 0.3.0. T is 20 s, and no write failed.

| Case | Version | p99 before, ms | Ratio | Worst 5 s, ms | Longest stall, ms | Time / T |
|---|---|---|---|---|---|---|
| 2 to 4 replicas at K=2, 40 MiB/s, 2,000 writes/s, incompressible | 0.4.0 | 4.0, 4.6, 3.8 | **1.32**, 1.22, **1.33** | 5.5, 5.9, 5.6 | 6, 12, 6 | 1.15, 1.19, 1.15 |
| | 0.3.0 | 4.6, 4.1, 4.3 | 2.02, 1.13, 1.25 | 11, 5.0, 7.1 | 13, 6, 13 | 1.23, 1.19, 1.21 |
| | Manual runbook | 4.0, 3.6, 3.7 | 3.22, 3.76, 4.97 | 14, 15, 20 | 7, 6, 7 | 2.06, 2.07, 2.06 |
| 3 to 6 replicas at K=3, 6 MiB/s, 1,000 writes/s | 0.4.0 | 4.4, 4.5, 4.2 | **1.64**, **1.93**, **1.55** | 12, **32**, 7.1 | 39, 58, 8 | 0.54, 0.48, 0.46 |
| | 0.3.0 | 6.8, 6.6, 8.1 | 0.93, 0.86, 0.65 | 8.4, 8.7, 7.9 | 11, 13, 13 | 1.20, 1.21, 1.20 |
| MySQL, 2 to 4 replicas at K=2, 40 MiB/s, 500 writes/s, random rows | 0.4.0 | 7.1, 6.0, 5.3 | **3.66**, **2.37**, **3.47** | **44**, 25, **36** | 26, 26, 25 | 1.82, 1.51, 1.55 |
| | 0.3.0 | 9.0, 7.2, 5.3 | 2.40, 2.58, 3.43 | 27, 27, 26 | 21, 30, 28 | 2.06, 2.25, 2.11 |

The first case used 91 to 93% of the link. The second ran as a lab scenario whose data compresses three times. Its p99 was 6.5 to 8.7 ms during the growth, against 5.3 to 6.3 ms in 0.3.0, whose baselines
included stalls. With six replicas it stays at 6.1 ms afterwards. The five MySQL servers compete for the cores, and the worst seconds of 0.4.0 come after the copy,
while the new replicas start and catch up. [Separate machines](#mysql-growth-on-separate-machines) have their own figures.

With all simulator instances on one disk of 150 MiB/s (`full-link --set write_rate=200 compression_ratio=3`), p99 rose from 4 or 5 ms to **14 to 18 times** that in three runs,
and no write failed. With a cap at which the recipients use 70% of that disk, the ratio was 1.29 in one run.

Those runs precede the [Tail controller](../../docs/clones.md#pacing), whose effect on a saturated disk is not measured. The same command shows its cost on a 32-core machine with a faster disk.
The two builds of 0.5.0 alternated, p99 was 3.7 to 4.3 ms beforehand, and no write failed.

| Tail controller | Time / T | Ratio | Worst 5 s ratio | Longest stall, ms |
|---|---|---|---|---|
| Without | 0.52, 0.46, 0.46 | **1.86**, **1.46**, **1.52** | 1.98, 1.56, 1.63 | 14, 10, 9 |
| With | **5.18**, 0.63, 0.65 | **1.85**, 1.25, **1.46** | **3.49**, 1.34, 1.85 | 17, 8, 14 |

The slow run had 5.6 s of steal, and the others at most 0.3 s.

### MySQL growth on separate machines

```sh
python -m benchmarks.start_host agent DIR --host db-01 --controller-host ctl-01    # on each machine
python -m benchmarks.mysql_hosts db-0{1..5}:7400 --config DIR/client.toml --workload production --rate 200 --connections 100 \
    --ack-counts 2 2 --preload 2200 --clone-rate 7 --max-log-size 1024 --server-option innodb_buffer_pool_size 256M \
    --warm-up-duration 5 --baseline-duration 25 --control-duration 180 --timeout 700 --cases grow regrow
```

MySQL 8.4.2 grows from 2 replicas at K=2, with TLS and one 3- or 4-core machine for each instance. Each link carries 7 MiB/s, which is the cap. The data is 1.8 to 3.3 GiB, so T is
260 to 480 s, and the buffer pool holds about a tenth of it. The load writes to its own tables. A regrowth follows 10% new rows, updates of old ones, and a purge of the log.
Times run from the command to `ready`. No write failed, and all copies had equal checksums. Release 0.3.0 ran first, not in alternation, on the machines of the fourth growth.

| Case | Target | Time / T | Link bytes / data | p99 before, ms | Ratio | Worst 5 s, ms | Control's worst 5 s, ms |
|---|---|---|---|---|---|---|---|
| 2 to 4, release 0.3.0 | | 1.33, 1.36, 1.30 | 1.04 | 17, 15, 18 | 1.16, 1.18, 0.93 | 41, 50, 37 | |
| 2 to 4 | 0.5 | **0.54**, 0.49, 0.45, 0.43 | 0.33 | 15, 14, 19, 16 | **1.28**, **3.01**\*, 1.18, **2.24**\* | 40, **82**\*, 29, **60**\* | 29, 16, 20, 20 |
| 2 to 8 | 0.5 | 0.49, 0.46, 0.48 | 0.33 | 45, 28, 23 | 0.62, 1.03, **1.26** | 44, 46, 45 | 28 to 254, in earlier runs |
| Regrowth | 0.25 | 0.24, **0.31** | 0.13 | 34, 31 | **1.48**, **1.28** | 80, 55 | 80, 59 |
| `--schema orders`, to which nothing was tuned | 0.5 | **0.60**, **0.64**, **0.75**\* | 0.39 | 18, 16, 14 | **1.32**, **1.32**, **3.29**\* | 44, 41, 79\* | |
| Its regrowth | 0.25 | **0.32**, **0.35** | 0.15 | 17, 20 | 1.14, 1.17 | 31, 52 | |
| `--schema random --encryption` | 1.3 | **1.46**, **1.56**, **1.54** | 1.01 | 21, 25, 19 | 1.25, 1.05, **1.40** | 54, 63, 55 | 31 (one run) |
| The donor's disk reads and writes 14 MiB/s | | 0.57, 1.08\* | 0.33 | 81, 77 | 0.28, 1.18\* | 298, 316\* | |

\* The primary or an acker lost 1 to 2 cores to steal for much of the run.

On other machines, one growth to 4 took 0.47 T at a ratio of 0.95 (31 ms before, 73 ms in the worst 5 s). One encrypted growth with a T of 235 s took 1.21 T, at a ratio of **2.28** (61 ms and **336 ms**).

A growth used **55 to 84%** of the link and a regrowth about half, because pacing yields to jitter too. The donor's relay took 0.5 cores. No stall exceeded 76 ms, except 302 ms on the capped disk, whose baseline stalled as long.
The worst 5 s should stay under twice the control's. Only the growths to 8 ran with the [present start of a catch-up](growth-time.md#the-start-of-the-catch-up), which lowers that window.
`plan` was **-39 to +41%** off for a growth, and **-14 to +292%** for a regrowth, which closely followed its bulk insert.

With `--cases fault`, a machine loses power and its unsynced writes at 80% of a growth to 4. These machines have 2 cores, links of 5 MiB/s, 1.4 GiB of data and 100 writes/s.
Their two undisturbed growths took 0.49 and **0.62** T. The target is at most 15% more link bytes than those, for the same data size.

| Power loss of | More bytes to one recipient, % | More bytes from all donors, % | Ratio | Failed writes |
|---|---|---|---|---|
| The donor | 0, -1, 0 | The same | **7.5**, **2.4**, **1.28** | **100**, **100**, **87** |
| The first recipient, which relays | 0, 0, 0 | 11, 12, 11 | **1.44**, 1.10, **1.50** | 0 |
| The last recipient (two runs) | 1, 1 | 12, **15.4** | 1.08, **1.45** | 0 |

The donor is one of the two ackers, so writes stop for about 2 s until K is lowered. A recipient that retries alone needs a second stream for the rest.

| Phase | Growth of the payments, s | Projected to 2 TB at 200 MB/s, where T is 2.8 h |
|---|---|---|
| Initialization, until the first byte | 5 to 9 | The same |
| Copy | 128 to 189 | 1.1 to 1.4 h, or 3.2 to 4.3 h for encrypted tables. A regrowth needs **1.0 to 2.1 h**, because the [copy's own rate](#the-copy-alone-in-050) limits it. Pages that are written meanwhile are sent again. |
| Recovery | 2 to 4 | 11 to 23 min, if the redo grows with the data as in [copies of 16 GB](fast-catch-up.md#a-resize-with-15-gb) |
| Catch-up | 2 to 7 | It [depends on the load](../../docs/performance.md#mysql-catch-up). |
| Warm-up, after the catch-up | Under 2 | At most `warm_up_timeout`, 10 min. InnoDB loads about 75 MB/s, so a pool above 45 GB can stay partly cold. |
| Barriers | Under 0.5 | The same |

### Growing to 8 replicas

`python -m benchmarks.relay 2-to-8 --set workload=single_row write_rate=20000` runs the simulator with incompressible data on 12 reserved cores, with a cap of
20 MiB/s on links of 40 MiB/s. In `six-catch-ups`, six replicas catch up at once on a full link, on 32 cores. The versions alternated, and no write failed.

| Case | Version | Time / T | p99 before, ms | Ratio | Worst 5 s ratio | Longest stall, ms |
|---|---|---|---|---|---|---|
| `2-to-8`, where the target is 1.1 T | 0.4.0 | 1.06, 1.06, 1.07 | 4.3, 3.5, 4.9 | 1.24, **1.61**, 1.25 | 1.38, 1.94, 1.35 | 3, 5, 4 |
| | 0.3.0 | 1.79, 2.27, 1.08 | 5.2, 3.5, 4.7 | 1.73, 2.46, 1.72 | 2.18, 2.78, 2.10 | 6, 7, 7 |
| `six-catch-ups` | 0.4.0 | 1.40, 1.22, 1.29 | 4.3, 3.9, 3.9 | **1.65**, **1.42**, **1.54** | **2.20**, 1.53, 1.65 | 10, 8, 7 |
| | 0.3.0 | 1.25, 1.36, 1.29 | 4.5, 4.1, 4.3 | 1.90, 1.76, 1.50 | 2.32, 2.10, 1.91 | 20, 8, 12 |
| With `--set recovery_duration=8 clone_duration=3 baseline_duration=6` | 0.4.0 | 7.1, 5.7, 6.8 | 4.2, 4.1, 4.1 | **1.78**, **1.62**, **2.07** | **2.09**, 1.78, **2.51** | 7, 9, 8 |
| | 0.3.0 | 5.8, 5.6, 5.8 | 4.6, 4.2, 4.0 | 1.34, 1.53, 1.50 | 1.54, 1.76, 1.73 | 10, 12, 9 |

T is 3 s in the last case, and 20 s in the others. With its backlog of 8 s, **0.4.0 is worse than 0.3.0**.

### MySQL near saturation

```sh
python -m benchmarks.mysql_hosts db-0{1..5}:7400 --config DIR/client.toml --rate 10000 --connections 800 --preload 300 \
    --control-duration 0 --warm-up-duration 0 --baseline-duration 15 --lag-duration 30 --max-log-size 2048
```

A cluster of up to 2 GiB grows from 2 replicas at K=1 to 4 at K=2, with an 8-core machine for each instance. The primary is on a machine without steal.
These runs had batches on one session. No write failed, and all checksums were equal. The target is a raise of K within 60 s of the new replicas' start, and these times include their warm-up.

| Writes/s | Until K rose, s | Largest lag 30 s later, old; new replicas, s | p99 before, ms | p99, ms | Worst 5 s, ms | Longest stall, ms |
|---|---|---|---|---|---|---|
| 10,000 inserts | 16, 15, 18 | 46, 28, 28; 14, 8, 17 | 58, 144, 56 | **2,502**, **242**, **83** | **2,593**, **297**, 109 | 72 |
| 11,533 inserts, 90% of saturation | 15, 15, 18 | 45, 39, 44; 9, 9, 9 | 73, 54, 38 | 49, **686**, **113** | 103, **756**, **165** | 59 |
| 3,551 production, 90% of saturation on 200 connections | 18, 20, 21 | Under 1 within 3 s | 474, 698, 122 | 366, 841, **170** | 417, 899, 238 | 86 |

So near saturation, two more replicas and K=2 can cost the primary its headroom. Four further runs overloaded the primary before their resize,
and **36 to 41% of their writes failed**, although K rose as fast.

### Resizing amid maintenance in 0.4.0

`python -m benchmarks.mysql_maintenance DIR` resizes MySQL for 30 minutes beside backups, checksums, schema changes and 500 MB transactions. In one
run on tmpfs and 8 cores, none of 360,331 writes failed and no replica was rebuilt. The growth coincided with such a transaction, so **p99 rose
from 8.9 ms to 2.3 s**. The longest stall was 2.6 s.

### Fleets

Every cluster grows, shrinks, replaces a replica or changes K at once. A simulator's clone takes 10 s at its cap, and the *bound* is the
time in which `clones_per_fleet = 24` permits all clones.

#### One machine

```sh
python -m benchmarks.fleet.resize --workload single_row --omit-faults    # 400 clusters; the hot one has reserved cores
python -m benchmarks.fleet.resize --workload single_row --omit-faults --share-cores --other-rate 9000
```

Each command ran twice on 32 cores. The hot cluster takes 20,000 writes/s. A busy cluster takes 50 or more. No write failed in a finished run.

| Measure | Target | 13 or 14 cores busy beforehand | 23 or 24 busy, none reserved |
|---|---|---|---|
| Time / bound | 1.2, in the first column | **1.28, 1.29** | 4.0, 4.3 |
| Longest `status` request, s | 2 | 1.6, **2.2** | **3.1, 2.2** |
| Hot cluster's p99 before, ms; its ratio | 1.5 | 3.5, 3.3; 1.01, 1.06 | **Not measured** |
| Its worst 5 s p99; longest stall, ms | | 4.5, 4.4; 10, 10 | |
| Highest p99 ratio of a busy cluster | 2, in the second column | 1.32, 1.27 | **Not measured** |

On the busy machine [CPU admission](../../docs/placement.md#hosts-that-are-short-of-cpu) ran about 8 clones at a time, and the resize added 0.7 to 1.1 cores.
Both runs there reached their time limit in the final check, which precedes the latencies.

One checked run with `--clusters 150 --other-rate 15000` had 23.6 cores busy. None of 6.7 million writes failed, the longest request took 0.5 s, and the median p99 ratio
of its 59 busy clusters was 1.10. **The hot cluster's p99 rose from 31 to 377 ms, a ratio of 12.** Its worst 5 s p99 was 514 ms, and its longest stall 27 ms.

#### CPU time

`python -m benchmarks.fleet.resize --clusters 60 --hosts 10 --clone-budget 6 --hot-rate 200 --other-rate 300 --baseline-duration 10 --share-cores --omit-faults`
ran alternately with release 0.3.0 on 8 cores. The idle agents had the same fleet without load. The target is half for both.

| Measure | 0.3.0 | Now | Ratio of the medians |
|---|---|---|---|
| Ten idle agents, cores | 0.52, 0.51, 0.53 | 0.43, 0.42, 0.44 | **0.82** |
| The same under load, before the resize | 1.05, 1.07, 1.13 | 0.77, 0.73, 0.73 | 0.68 |
| Agents, controllers and etcd for each clone, s | 2.5, 2.3, 1.9 | 1.3, 1.6, 1.3 | **0.59** |
| The same with the relays, which copy | 4.5, 4.2, 3.7 | 2.7, 3.2, 2.7 | 0.65 |
| Hot cluster's p99 before, ms | 8.5, 8.9, 8.7 | 4.4, 3.6, 3.8 | |
| During the resize | 12.7, 12.0, 12.0 | 6.4, **7.4**, 6.6 | |

The second of these runs missed the p99 ratio of 2.

#### Three zones

[This benchmark](../../docs/development/multi-zone.md) has 400 simulator and 8 MySQL clusters on 47 database hosts with 2 or 3 cores, and 7 other machines.
Round trips are 4 to 8 ms, and a machine can send 100 Mbit/s to each other zone. The hot cluster takes 2,000 writes/s on hosts of its own, the other simulators
2,000 in all, and each MySQL cluster 50. The faults last 86 s in all: one zone is partitioned, and another loses power twice. Each case ran once.

| Measure | Without faults | With faults |
|---|---|---|
| Time until all 408 were ready; target, s | **138**; 133, or 1.3 times the bound | **228**; 219 |
| Clones | 246 | 342 |
| Acknowledged writes checked, all without a violation | 745,627 | 1,148,811 |
| Failed writes | 0 | 3,645 |
| Hot cluster's p99 before and during the resize, ms | 22.3, 29.6 | 15.4, 16.8 until the partition |
| Its worst 5 s p99; longest stall | 33 ms; 24 ms | 44 ms; 33 ms, outside its failover of 5.5 s |
| Longest stall of any cluster | Under 1 s | 28.5 s |

### Regrowth from retained copies in 0.4.0

`python -m benchmarks.regrowth` goes from 5 replicas to 2 and, 20 s later, back, at 200 writes/s on one 32-core machine. The copies apply the log, and need no clone.
The target is 5 s, and no write failed.

| Engine | Data | T, s | Regrowth, s | p99 before, ms | p99, ms |
|---|---|---|---|---|---|
| MySQL 8.4, six servers on one disk | 0.6 GB | 30 | 3.4, 4.2, 3.1 | 8.2 | **14**, **55**, **77** |
| Simulator | 0.4 GB | 20 | 1.4, 1.0, 1.0 | 5.0 | **6.9**, 3.4, 3.2 |

## Growths of 0.5.0

### Scale-up on a shared disk in 0.5.0

These figures are from the scenario `shared-disk` in the benchmarks of 0.5.0. The [reference workload](../../docs/development/reference-workload.md) has replaced it.

MySQL 8.4 grows from 2 to 4 replicas at K=1. The data is 3 GiB of empty pages, which each recipient can write at 256 MiB/s. In the first case, all servers share ext4 on a loop device that the kernel
limits to 200 MiB/s each way. The load's writes take about 80 MiB/s of that. The other cases use tmpfs, and the last has 2 GiB.
They ran side by side on 10, 6 and 8 cores of one 32-core machine, and alternated with a build without the [Tail controller](../../docs/clones.md#pacing).

| Case | Tail | Time, s | p99 before, ms | Ratio | Worst 5 s ratio | Longest stall, ms | Failed writes |
|---|---|---|---|---|---|---|---|
| Saturated disk | With | 127, 159, 132 | 35, 22, 56 | **72**, **206**, **117** | **77**, **228**, **124** | 391, 602, 492 | 0 |
| | Without | 84, 84, 88 | 86, 35, 26 | **114**, **infinite**, **infinite** | **115**, **infinite**, **infinite** | 593, 513, 491 | 0, **510**, **190** |
| No disk limit | With | 27, 29, 29 | 4.3, 4.8, 4.6 | **1.68**, **1.36**, **1.30** | **2.04**, 1.75, 1.69 | 11, 12, 9 | 0 |
| | Without | 29, 21, 23 | 5.3, 4.4, 4.8 | **1.82**, **1.36**, **1.43** | **2.20**, 1.49, 1.60 | 16, 9, 15 | 0 |
| Emulated steal of 15% | With | 23, 22, 20 | 24, 22, 21 | **1.46**, **1.85**, **1.43** | 1.92, **2.83**, **2.21** | 57, 49, 74 | 0 |
| | Without | 26, 18, 20 | 27, 31, 42 | 0.92, 0.80, **25** | 1.33, 0.99, **28** | 36, 35, 130 | 0 |

**A clone that can saturate the primary's disk breaks the bound of twice the baseline.** With Tail, p99 exceeded 1 s for 9 to 23 s of the copy, and reached 2.8 to 7.0 s.
It then returned to about its baseline, except for probes of up to 0.9 s. Without Tail, p99 rose to 10 s and stayed high until the copy ended.
In one of three further runs with Tail, on a busier machine, **769 writes failed**.

### Scale-up on a full link in 0.5.0

```sh
python -m benchmarks.relay full-link six-catch-ups
python -m benchmarks.relay standing-queue --set write_rate=1000 link_bandwidth=6291456
unshare -rn python -m benchmarks.relay full-link --set engine=mysql write_rate=500
unshare -rn python -m benchmarks.relay.pacer --link 40 --cap 40
```

The cap equals the link, every donor is on the commit path, and T is 20 s. All processes, the load included, shared 8 cores of a busy 32-core machine, on tmpfs.
No write failed in a finished run. Each simulator case ran three times, amid steal, and **one run of each did not end within 80 s**, including its setup.

| Case | p99 before, ms | Ratio | Worst 5 s ratio | Longest stall, ms | Time / T | Share of the link, % |
|---|---|---|---|---|---|---|
| MySQL, 2 to 4 replicas at K=2, 40 MiB/s, 500 writes/s, random rows | 5.7, 5.7, 5.6 | **1.45**, **1.34**, 1.15 | 1.81, 1.70, 1.34 | 13, 11, 21 | 1.28, 1.32, 1.21 | 90, 85, 90 |
| Simulator, the same with 2,000 writes/s | 10.3, 4.1 | 0.81, 1.16 | 0.99, 1.24 | 15, 9 | 1.61, 1.41 | **65**, **75** |
| Simulator, 3 to 6 replicas at K=3, 6 MiB/s, 1,000 writes/s | 4.7, 5.0 | **1.33**, 1.21 | **2.29**, 1.48 | 42, 10 | 1.84, 1.27 | **56**, 85 |
| Simulator, 2 to 8 replicas at K=2, 40 MiB/s, 2,000 writes/s | 3.6, 3.6 | 1.20, 1.12 | 1.30, 1.62 | 8, 7 | 1.55, 2.10 | **68**, **49** |

Growths on separate machines, near a primary's saturation, from retained copies, and of whole fleets have not been measured with this pacing. [Release 0.4.0](#growths-of-040) missed the bound in several of those.

On an 8-core machine, the sender alone uses 91 to 96% of a kernel queue of 6 or 40 MB/s, and the p99 of that queue is at most 2.0 ms. Beside 8 or 16 processes
that never sleep (`--busy-processes 8 --background`), a relay's low priority leaves it 13 to 15% or 7 to 8% of a cap of 200 MB/s.

### The copy alone in 0.5.0

`python -m benchmarks.relay.copy_rate DIR grow:1 regrow:1 --gigabytes 4` copies a payments schema from an idle MySQL 8.4, with TLS and a cap of 200 MB/s,
on the disk of one 32-core machine. The regrowth's basis lacks 10% of the payments. It runs no pacing and no check of the pages. All checksums were equal. A cell has the range of three runs, and the two series were over an hour apart.

| Case | Target | Time / T, first series | Second series | Data / link bytes | CPU of the donor's relay, s/GB | Largest relay, MiB |
|---|---|---|---|---|---|---|
| Growth | 0.4 | 0.39 to **0.44** | 0.35 to 0.38 | 3.1 | 3.8 to 5.2 | 56 |
| Regrowth | 0.25 | **0.47 to 0.75** | **0.37 to 0.42** | 6.9 | 2.7 to 4.0 | 115 |

In these runs, [one thread](copy-rate.md#roofline) of each relay limited the rate.

## Builds of 0.6.0

### Growth on a shared disk at bfb3634a

```sh
python -m benchmarks.reference throttle-recipient --set io_capacity=200 warm_up_duration=18 baseline_duration=20 timeout=230
```

The recipients share disks of 100 MB/s, a limit that ackctl is not told, with a neighbor's primary and only acker. The versions alternated on an idle machine with 32 cores, and no write failed.
0.5.0 ran with `--product d77f6bb0` and `timeout=120`, which ended each run during the copy, so its figures omit the later phases. The third pair had 0.5 (bfb3634a) and 2.0 cores of steal.

| | Target | bfb3634a | 0.5.0, first 120 s |
|---|---|---|---|
| Time to `ready`, s | | 190, 191, 189 | Unfinished |
| The copy's share of the spare bandwidth, % | | 85, 85, 84 | 23, 52, 31 |
| The neighbor's p99 before, ms | | 8.4, 7.6, 9.0 | 8.9, 8.8, 16.1 |
| Its p99 during the growth, ms | | 10.6, 9.8, 16.8 | 76, 84, 57 |
| Its ratio | 1.25 | **1.27, 1.29, 1.87** | **8.5, 9.6, 3.5** |
| Its worst 5 s | 2 | **24.5, 21.9, 18.9** | **10.5, 19.1, 5.5** |
| Its longest stall, ms | | 237, 216, 207 | 97, 105, 98 |
| Ratio of the growing cluster | 1.25 | 1.09, 1.15, **1.94** | **1.53**, 1.00, **2.12** |
| `plan`'s estimate, s | Within 30% | **54** | **37, 38, 38** |

The worst 5 s at bfb3634a are one stall as the copy ends. [Its fix](flat-latency.md#the-end-of-a-copy) lowered the longest commit from 191 ms to 20 and 26 ms at the small size.

### Commits during a verification

`python -m benchmarks.row_verification latency --size 150` ran with all servers on 4 cores of a machine that had other load, when a comparison could take 90% of the cores.
At 500 writes/s, p99 rose from about 8 ms to between 19 and 63 ms during a verification of 5 s, with no failed write.

### The simulator's resize at f4a025af

[This series](../../docs/performance.md#the-baseline-commit-and-the-manual-procedure) supersedes the rows of 0.2.0 and of the runbook in [the main job](#the-main-job).
Its runs also replaced a replica and shrank the cluster. No write of ackctl failed in these phases, and its longest stall was 9 ms.

| System | Replacement: time / T | Its p99 ratio | Shrink, s | Its p99 ratio |
|---|---|---|---|---|
| 0.6.0 (f4a025af) | 1.08, 1.07, 1.07 | 2.13, 1.24, 1.06 | 0.37, 0.30, 0.25 | 1.85, 1.30, 0.94 |
| 0.5.0 (d77f6bb0), second and third run | 1.49, 1.07 | 1.17, 1.32 | 0.26, 0.22 | 1.36, 1.18 |
| Runbook | 0.55 | Infinite: 9,363 to 11,098 writes failed | 0.26, 0.22, 0.25 | 11, 313, 259 |

The series began with the run of 0.5.0 that timed out. Nothing checked whether its processes had all exited before the first runs of 0.6.0 and of the runbook, which were the worst of each.
