# Relay clones or waves

## Problem

T is the time to clone one copy at the donor's cap. Waves double the donors, so 2 to 8 replicas need 2 T. If each
recipient forwards data while it still receives, the roofline is 1 T for any number of recipients.

**The product keeps waves.** A relay reaches the roofline on the simulator. On MySQL it gains 2 to 10% when it
stages at the cap, and needs a second copy on the donor's disk.

## The prototype

`python -m benchmarks.relay` drives the engines directly, with a fixed rate of 20 MiB/s for both designs.

1. A donor stages a consistent copy. On the simulator that is two hard links. On MySQL it is `CLONE LOCAL`, which
   rewrites pages in files that it has already copied, so forwarding starts only when it has finished.
2. One process for each recipient stores the stream and serves the next recipient from its disk. If its upstream
   fails, it resumes at its offset from the one before.
3. A recipient starts once its SHA-256 equals the donor's and its downstream has finished. It catches up, then acks.

## Results

2 to 8 replicas at K = 1. All nine instances and the load share one 8-core VM. The simulator takes 10,000 writes/s
(a log rate of about 2% of the cap) and MySQL 8.4 takes 500. The designs alternate, three runs each. The checker
passed in every run, and no write failed. Latencies are ranges in ms.

| Engine, T | Design | Time / T | Baseline p99 | p99 | Worst 5 s | Longest stall |
|---|---|---|---|---|---|---|
| Simulator, 20 s | Waves | 2.05 2.05 2.05 | 6-14 | 11-16 | 12-21 | 16 |
| | Relay | 1.08 1.07 1.07 | 6-9 | 14-19 | 16-21 | 13 |
| MySQL, 21-25 s | Waves | 2.90 2.74 2.74 | 4-5 | 7-12 | 13-87 | 105 |
| | Relay, staging at the cap | 2.64 2.69 2.48 | 4-34 | 10-33 | 31-82 | 119 |
| | Relay, staging unpaced | 1.81 1.71 1.59 | 4-6 | 18-41 | 33-61 | 45 |

The MySQL rows are from three VMs, in rotated order, on tmpfs. Staging took 21 to 23 s at the cap and 2 to 3 s
unpaced. Two earlier rounds on one shared disk ranked the designs almost alike (waves 3.14 and 2.98, relay 3.26 and 2.70,
unpaced 1.99 and 1.75), with p99 from 72 to 520 ms. The latencies say little about either design, because nine
instances compete for eight cores. The relay's are higher, presumably because six copies run at once instead of four.

On MySQL both designs miss their roofline by 0.5 to 0.9 T. That is process starts, recovery and catch-up, which I
did not time separately. Waves also initialize and start an empty server first; the relay does not.

With a fault in the second recipient, on the simulator, T = 10 s, the worst of three runs:

| Fault | Design | Times at which the six replicas ack, over T |
|---|---|---|
| Its link runs at a quarter of the cap | Waves | 1.04 2.07 2.08 3.05 3.05 4.07 |
| | Relay | all at 4.22 |
| It is killed at T/2 and starts again | Waves | 1.04 1.55 2.02 2.02 2.55 2.55 |
| | Relay | 1.07 1.07 1.07 1.07 1.58 1.59 |

I had expected a failed hop to be the relay's weakness. Resuming by offset makes it as cheap as in waves. A slow hop
is the weakness: it delays every recipient after it, and the one before it, which must keep its files unchanged.

## Costs of the relay

| | Waves | Relay on MySQL |
|---|---|---|
| Donor's disk space | None | A whole copy (428 to 504 MiB here), so a donor that is over half full cannot stage |
| Donor's disk traffic | One read for each clone | Read, write, and read again. Unpaced, that competes with its relay log. |
| One new replica, the usual case | 1 T | Staging plus 1 T, so waves would have to stay as a second path |
| First new acker | 1.2-1.6 T | 2.4-2.6 T with staging at the cap. That matters for a repair. |
| Pacing | Each clone has its own rate | One congested link sets the rate of the rest of the chain |
| Integrity | The engine's protocol and its compatibility checks | Ours: a digest, fsyncs, and checks of version, platform and keyring. One bad staged copy reaches all recipients, and the digest is known only at the end. |
| Security | The engine's account and TLS | Agents serve raw data files, with password hashes, and write paths that a peer names |
| Restart of an agent | The clone continues | The chain has to be repaired |

The prototype has no TLS, no path validation, no directory fsync and no feedback throttle, and it does not resume its
own partial copy. Its first MySQL run failed because the manifest listed only files, and the server does not start
without the empty `mysql/` directory: copying files makes the engine's layout our concern.

## Decision

A cluster has at most 8 replicas, so waves need at most 3 T, and 2 T from two replicas. The simulator's gain of 1 T comes
from staging that costs nothing, which MySQL does not offer. Unpaced staging gains about 1 T there, but it copied from
memory to memory here; at full size it is the disk load that the cap exists to prevent.

The relay becomes the better design if staging is nearly free, as with a file system snapshot or a backup in object
storage, or if the donor's disk is many times faster than its link and is less than half full.
