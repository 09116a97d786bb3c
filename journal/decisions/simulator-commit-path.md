# The simulator's commit path

## Problem

The target is a p99 of 10 ms at 20,000 writes/s and saturation at 40,000, with 4 replicas at K=2. The first
version had group commit and one frame for each group, and on a busy development machine it saturated near
25,000. Two py-spy profiles of the primary disagreed, because the clients differed:

| Client | Largest share of wall time |
|---|---|
| 16 connections, 16 pipelined writes each | `fdatasync`, 49% (52% on a replica) |
| 512 connections, one write in flight each (after the padding below) | The `write` of each reply, 43%; `epoll` and `read`, 19% |

My first guess was that parsing RESP in Python would dominate. It was about 10% of the first profile.

Roofline for one thread without pipelining: a write costs one `read` and one `write` on loopback TCP, which was
22 µs of system time beside 13 µs of user time on the busy machine. With no Python at all that is 45,000/s, so a
faster parser could not be enough. A commit also needs two fsyncs in sequence, of 0.2 to 0.6 ms each when alone.

## Options

`python -m benchmarks.simulator latency` on an idle 32-core AMD EPYC, three alternating runs of 5 or 6 s:

| Version | p99 at 20,000/s, ms | Committed of 50,000/s offered | Primary's main thread at 20,000/s |
|---|---|---|---|
| Append and fdatasync (319cd85) | 10.6, 10.0, 6.9 | 39,783; 44,085; 46,961 | 0.79 to 0.84 cores |
| Zero padding ahead of the log | 6.2, 7.8, 5.2 | 42,348; 39,578; 37,129 | 0.82 to 0.83 |
| Padding and the batch writer (ebcdbd6) | 6.2, 5.6, 6.7 | All, in each run | 0.73 |

- **Padding.** An append changes the file size, so its fdatasync commits the ext4 journal, which five instances
  and any clone share. Alone, an append and fdatasync took 551 µs and an overwrite 347 µs. Padding improves
  latency. It does not improve saturation, and may have lowered it: the ranges overlap.
- **Batch writer.** A second thread passes the replies of a group to `io_submit`, one system call without the
  GIL. It does nothing for latency at 20,000/s on an idle machine, but raises saturation above 50,000/s (the
  highest rate offered). On the busy machine it raised saturation from 18,000-20,000 to 29,000-31,000. It costs
  a second descriptor for each busy connection and 200 lines. The row without it is the same commit with
  `replies.MIN_BATCH_SIZE` set to 10**9.
- **`O_DIRECT | O_DSYNC`** took 313 µs against 347 µs. Not worth aligned writes.
- **Not built: sending before the primary's fsync.** It would overlap the two fsyncs, but a replica could then
  hold what a restarted primary has lost, which MySQL with `sync_binlog=1` does not allow.
- **hiredis as the server's parser** rejects inline commands, which `redis-benchmark` sends, and has no limit
  on an array's length: the 12 bytes `*200000000\r\n` took 0.6 s. The simulator has its own bounded parser.

The first version already reached about 40,000/s on an idle machine, which I learned only after both changes.
They stay for the margin: the fleet benchmarks share the machine with the hot cluster.

## History does not cost

Six consecutive millions of pipelined writes to 10,000 keys, with one replica and `log_retention` at 16 MiB, took
5.62, 5.45, 5.60, 5.48, 5.61 and 5.48 CPU seconds on the primary. Its private memory stayed at 9 to 10 MiB and its
data directory at 17 to 20 MiB.

Without `io_submit`, the event loop sends the replies itself, and the primary saturated at 37,000 to 42,000 writes/s.

## The resulting design

- **Commit.** The writes of one event loop turn form a group: one log record, one fsync, one frame to each
  replica. After K acks the group is applied and answered.
- **Storage.** Recovery loads the snapshot and replays the log. Snapshots are written while commits continue,
  at intervals that grow with the table, so neither memory nor the cost of a write depends on history.
- **Replication.** A replica logs in with its own account and GTID set. The source reads from disk, one frame
  at a time, until the replica has caught up, and then forwards each group.
- **Link.** Clones, replication and acks share one FIFO queue. Each sender can queue 100 ms of the bandwidth
  (at most 8 MiB), so an unthrottled clone delays its donor's acks by that much. The instance's
  relay sends through the same queue. Client replies bypass it.
- **Clone.** The donor sends the preloaded data and then a fresh snapshot, at a rate that can change at any time.
  The recipient exits when the copy is complete, and its next run installs it. A clone has no log history.
- **Processes.** Each agent has one fork server, which exits with the agent. Instances are forked from it and
  outlive both. They keep its command line, so find one by `sim.pid` in its runtime directory, which also holds
  the option file `sim.json` and the error log `sim.log`. `python -m ackctl.sim --help` runs one by hand.
