# The control plane at 400 and 4,000 clusters

The plan was in-memory instances for the large run. A simulator process needs about 5 MiB, so 12,000 real ones
on 16 machines were less work than a second engine. Current figures are in docs/fleet.md.

## Failures that appeared only at scale

**etcd's JSON gateway refuses responses above 4 MiB.** A controller could not start once the store held about
400 clusters. Reads are now paged at one revision, and watches are fragmented.

**A metastable livelock.** With 8 and 4 controllers, 4,000 changes of K finished in 12 to 20 s. With 2 they had
not finished after 10 minutes, at a steady 450 transactions/s and with no warning in any log. My first guess
was flapping leases, which was wrong. Diffing stored records showed 1,515 clusters requesting a new barrier
every 5 s. The planner bounds lag by the time from a barrier's request to its evidence, and that time includes
the controller's own queue. Once the queue exceeded `max_replica_lag`, every cluster missed, requested again
and so kept the queue long. Three changes, measured only together:

- Passes are ordered by urgency, then by most recent transaction, with one first-come turn in 16.
- The etcd watch handled one response per three iterations of the event loop, so a busy controller fell behind
  for good (3 MB in the socket). It now handles all that have arrived.
- A `wait` rebuilt 4,000 statuses in a loop. It now polls a sample of 32.

Afterward one controller, started on the livelocked store, had every cluster ready in 24 s, and two do 141 to
209 resizes/s. Four did 209 to 281 before and 216 to 234 after. Raising `max_replica_lag` would only have moved
the threshold. `tests/controller/test_overload.py` reproduces the livelock with the real scheduler and planner on
a simulated clock: of 40 changes of K, none finishes in first-come order, and all do with the new order alone.

## What did not help

- Spreading controllers over the etcd members: 342 and 343 resizes/s before, 313 to 374 after, with 8
  controllers. It stays, because it moves watch traffic off one member that reached 5.9 of 8 cores.
- Profiling one controller: the profile is flat, with the planner at 8% and the etcd request at 7%.

## One machine

On one disk, 2,400 instances' fsyncs left the hot cluster with a p50 of 4.2 s before any resize (179,521 failed
writes, none lost), so the benchmark uses tmpfs. Two earlier tmpfs runs had p99 ratios of 3.42 and 1.71. I
guessed that the cluster's new size (6 replicas, K=2) explained the rise. It does not: p99 returns to 5 ms.

## Not tried

Forwarding each part of a large request to the clusters' owners, and keeping events and idempotency keys out of
the watch that every controller follows.
