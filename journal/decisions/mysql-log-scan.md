# MySQL on separate machines: the log scan

[The record of measurements](earlier-measurements.md#mysql-on-separate-machines) has the method and all runs of `benchmarks/mysql_hosts.py`.

## A switchover stalled for 2 to 5 s

Local tests had measured 0.2 to 0.5 s, on new clusters. After a million writes, five switchovers stalled for
4,341, 4,801, 3,267, 2,248 and 4,468 ms. The promotion came within 90 ms of closing the gate, and a replica
connected about 0.1 s later, but the gate stayed closed with two ackers connected.

With GTID auto-positioning, a dump thread opens the newest log file whose predecessors the replica holds, and
reads it from its start, skipping what the replica has. The current file had about 300 MiB, which gives 7 to
15 ms per MiB. MySQL's default allows 1 GiB. I inferred the cause from these timings and did not profile it.

A replica that starts acking restarts its receiver, and so pays for the same scan. In three resizes, K rose 1.0,
3.7 and 9.9 s after the last replica began to ack, while the current file grew.

| Option | Result |
|---|---|
| Rotate the log at promotion (chosen) | Semi-sync is still off, so no waiting commit can block it. It does not help a replica that is behind the new primary. |
| `max_binlog_size = 128M` (chosen) | Bounds every scan. Two rotations fell into measured intervals, whose longest stalls were 40 and 67 ms; the other baselines, controls and resizes stayed at or below 48 ms. |
| 16 MiB files | Not tried. MySQL 8.4 stops waiting for acks after file 999999, and 6 MiB/s would reach that in a month. With 128 MiB it takes eight months. |
| Rotate before a replica starts acking | Not tried. On a writable primary, a pending rotation behind a waiting commit blocks the heartbeats too. |

With both changes, five switchovers stalled for 266 to 339 ms, and a resize ended 1.1 to 1.3 s after its last
replica began to ack. I did not measure either change alone. The files had at most 32 MiB at those switchovers.

## What remains

The p99 ratio of a scale-up was 0.97, 2.21 and 0.83 before the change, and 2.28, 1.85 and 0.84 after it. No
rotation fell into the two later misses. Controls without a resize gave 0.49 to 2.32.

Both later misses had one replica that needed more than 20 s to catch up. One untested explanation is the
primary's cost of two more dump threads, on four cores of which the hypervisor took up to 11%. The clone
throttle cannot lower that cost. Dedicated machines are needed to separate it from the noise.

The resize did not get shorter: 2.03 to 2.27 T before, and 2.19 to 2.57 T after, with slower catch-up. About
13 s of it initialize, start and restart the recipient, whatever the size of the data, so I left that alone.
