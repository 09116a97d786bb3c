# Disk space

## Problem

In 0.2.0 only the primary purged its log, through MySQL's automatic purge. Replicas grew by about 500 GiB a day at peak.
The end of a hold purged hundreds of files in one step, and a lost replica without a spare host held the log forever.
Nothing measured free space, and a copy was deleted with one `rmtree`. The simulator hid the first fault, because it
started with purging on.

## Who purges

| Option | Result |
|---|---|
| Switch the automatic purge on in every role | Not built. It has no size limit, purges all due files at once, and ignores what a replica's peers need after a failover. |
| Store the released GTID set in each configuration | Not built. Each update would be a store write, and would void the primary's barrier. |
| The agent purges, and asks the controller for a released set when a file is due | Chosen. The answer is days ahead of the oldest file, so about one message is needed in each retention period. A lost message only keeps more log. |

`protocol/log/retention.py` intersects the applied sets of the instances that need the log. To keep the log for a stopped
copy, add its set to that intersection. Disk pressure then bounds that hold like any other.

A second size limit for held log was rejected: a clone that outlasts it is discarded although the disk has room. So was
`max_log_size` as a limit for relay logs, which would stop every acker during the same long `ALTER`.

## One versioned hold

In 0.3.0 a log was held by a flag in the role and by a released set without a version. The purge was decided amid the agent's I/O,
so the model never ran it. A `LogHold` now has the version of the record that it came from, and any later configuration voids
it: a promotion or an admission changes who needs the log. The cost is one more request after each configuration, when a file is due.

A test had been changed to write smaller bursts, because a burst of 2.5% of the disk crossed from "purge what is released" to "end the
hold" between two scans. The agent then purged held log without having asked what the members need. It now waits up to 3 s for a newer hold.
At peak that is 19 MB of log, against 200 GB that are free at this level on a disk of 8 TB. The original bursts are a test again, beside the
smaller ones, and must end no hold.

A connected replica held the log without a limit, and a replica whose applier has failed stays connected. With no host for its replacement,
the logs of all members would grow to critical pressure, which first costs the retained copies and then every other hold. Its hold now
ends when it is being replaced and no longer acks.

The decision to delete a recipient's bases was still made amid I/O, and is now in `eviction.py`. Which missing or changed files make a copy `wiped` is
still decided in the supervisor, so the model does not run it.

The model treats each transaction as one file. Its check is independent of the hold: below critical pressure, no purge may take what an
intact member or clone lacks. Mutants that ignore the hold, release received instead of applied transactions, purge errant transactions or
evict without pressure are caught.

## Pacing

`python -m benchmarks.disk_release` frees 30 files of 128 MiB under 500 writes/s, with two MySQL 8.4 servers on one ext4
disk. Three runs on an otherwise idle 32-core virtual machine, with no failed write:

| Method | p99, ms | Longest stall, ms |
|---|---|---|
| Nothing | 30, 43, 22 | 43, 38, 31 |
| One `PURGE` on the primary | 20, 42, 57 | 21, 31, 29 |
| Paced purge on both members | 47, 38, 46 | 42, 42, 59 |
| Unlink one file of the same total size | 324, 257, 260 | 86, 102, 59 |
| Paced deletion of that file | 27, 31, 33 | 49, 26, 33 |

The unpaced intervals last 2 to 3 s and the others about 10 s, so their p99 values are only roughly comparable.

The guess that a large purge stalls commits by itself was wrong. It holds the lock on the log index, which a commit needs
only when the log rotates. At peak that happens every 22 s, so the benchmark now rotates once during each purge. Three runs of
that version on 8-core virtual machines that ran nothing else, with no failed write:

| Method | p99, ms | Longest stall, ms |
|---|---|---|
| Nothing | 133, 70, 35 | 64, 61, 39 |
| One `PURGE` on the primary | 1,209, 1,528, 1,476 | 1,207, 1,513, 1,428 |
| Paced purge on both members | 95, 79, 44 | 53, 47, 48 |
| Unlink one file of the same total size | 240, 297, 406 | 58, 210, 180 |
| Paced deletion of that file | 26, 47, 45 | 35, 55, 59 |

The agent keeps a log file open during the `PURGE`, so the blocks are freed after MySQL has released its lock. The gain of
that alone was not measured. Purged files are not truncated, since a backup that still reads one would get a short copy.

## Reservations

Every controller has every record and every host's report, so reservations are derived and nothing new is stored. Two
controllers could still give the last space of a host to two clusters. Where space is scarce, both therefore claim the
lowest free slot instead of a random one, and one transaction fails. They can still differ if a slot was freed between
their two views; the reserve and the pressure levels are then the only protection.

A fixed reserve of 10% would put a developer's nearly full disk under pressure, and would have needed a setting for the lab.
Scaling it with the size of the instances gives 10% on a database host and 256 MiB in a small local fleet.

## Zones

Rule 9 tolerates the loss of K - 1 ackers with the primary, so even spreading blocked failovers at K = 1. Placement now
avoids the K-th acker in the primary's zone. It does not refuse it when no other zone has room, because that would also
refuse repairs and two-zone fleets. A later switchover can still move the primary into a fuller zone.

## Constants at 2 TB and 20,000 writes/s

The log then grows by 6.2 MB/s, one file of 128 MiB every 22 s. The examples assume a disk of 8 TB.

| Constant | Value | Why it holds |
|---|---|---|
| `DEFAULT_MAX_LOG_SIZE` | 1 TiB | Two days at peak cover a daily backup and one missed. Below 34 GiB a day, MySQL's 30 days apply as before. |
| Hold of an unhealthy replica | `replace_after` | It matters only for log beyond the size limit, so a replica that returns within two days still attaches. A healthy clone holds for as long as it runs: 67 GB in 3 hours. |
| Reserve and pressure levels | 10, 5, 2.5, 1.25% | 800 GB are 36 hours of one hot log. The last level leaves 4.5 hours, or one hour with four hot instances. |
| `MIN_RESERVE` | 256 MiB | It applies only below 1 GiB of instances. |
| `MIN_FILE_COUNT` | 2 | At least 22 s of log, against a reconnect of 3 s. |
| `DELETION_RATE` | 512 MiB/s | Above two clones at 200 MB/s plus four hot logs. 2 TB take 62 minutes, and 500 log files 2 minutes, plus the time of the calls. |
| `DELETION_STEP_SIZE` | 32 MiB | It bounds one call, whatever the size of the file. |
| `RETRY_DELAY` | 5 s | A failed deletion continues where it stopped. |
| `OPERATION_TIMEOUT` | 10 s | It covers one file or one listing, on a session of its own. A timeout only causes a retry. |
| `BUSY_SCAN_INTERVAL`, `IDLE_SCAN_INTERVAL`, `BUSY_LOG_RATE` | 1 s, 5 s, 10 kB/s | Less than one file is written between scans. |
| `SCANNED_FILES_PER_SECOND` | 1,000 | The 8,192 files of 1 TiB are listed every 8 s. |
| `POLL_INTERVAL`, `REPORT_INTERVAL` | 0.5 s, 5 s | Two clones write 2 GB between reports, which their reservations cover. A change of pressure is reported at once. |
| `GROWTH_WINDOW` | 300 s | 14 files. A clone that is planned when idle and runs at peak lacks 134 GB in its reservation, a sixth of the reserve. |
| Backlog estimate | Log rate x copy time | 67 GB. The log rate stands in for the redo rate, which was not measured. MySQL archives redo only after the file copy, so the whole duration leaves a margin. |
| Scarcity factor | 3 | The largest reservation is three times the data. |
| `NOTICE_INTERVAL` | 1 h | One event an hour for each instance and kind, instead of one for each file. |

## Why 0.3.0 kept these limits

| Limit | Why |
|---|---|
| Only the disk bounds relay logs | A receiver stops at an eighth of the reserve. A long `ALTER` holds every applier at once, so a lower bound would stop all acks, and so all writes, while the disks have room. |
