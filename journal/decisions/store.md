# The store: one key-value contract on SQLite and etcd

**Problem.** Several controllers share state by compare-and-swap, and any of them can be killed or
stopped at any instruction.

## Who holds SQLite's write lock

| Option | Outcome |
|---|---|
| The event loop | Rejected without building: each fsync stalls every cluster's task. |
| A thread | Rejected without building: SIGSTOP inside a transaction blocks every other controller until SIGCONT, and the thread needs the GIL again after each statement while it holds the lock. |
| A child process per controller | Chosen. It costs one interpreter start. A test stops a continuously writing client 30 times, and another client commits each time. |

The child commits whatever has arrived on its pipe with one fsync. 4,000 concurrent transactions of 4 kB
took 0.55 s in all (one run, shared 32-core machine). Reads stay on the event loop, since WAL readers wait
for no writer.

## Waking watches

Polling `PRAGMA data_version` trades latency for idle CPU, inotify exists only on Linux, and Unix socket
paths are limited to 108 bytes, which test directories exceed. Each open store therefore has a FIFO, and a
0.5 s poll covers a writer that dies between its commit and its notification.

## A wrong guess about the gateway

The first client read a prefix in one request. etcd 3.4's gateway refuses responses above 4 MiB, so
controllers could not start with about 400 clusters. Reads are now paged at the first page's revision, with
a page size that halves on that error, and watches request fragments and join them.

## Restores

A restored store reuses revision numbers, so "the revision went down" misses a restore that is followed
by new writes. SQLite stores a random token with each revision; a watch whose (revision, token) is missing
takes a new snapshot, which covers compaction with the same check. etcd has no such token, but a restore
restarts its members, so its watches never resume: each reconnect costs one prefix read.

A paused etcd member closes no connection. An idle watch probes its member once a second with a
linearizable read.

## What resizes leave behind

Records and events hold GTID sets, which gain an entry with each promotion, so limits on the number of events and of etcd
revisions bounded nothing: 1,463 resizes took a controller from 50 to 226 MiB and etcd to 627 MiB. Both limits now count
bytes. Compacting by etcd's own size was rejected, because other programs' data would trigger it.

In 21 minutes with 883 resizes and about 750 instances, the agents reported 53 or 54 instances from the third minute on.
The controllers grew from 64 MiB to 94 and 128 MiB. That run was too short to show where their memory levels off.

## What a controller reads and writes

| Data | When it is read |
|---|---|
| Clusters, hosts, limits, rollouts and leases | From one snapshot, before the controller serves; then from the watch. |
| Events | In the background after each snapshot. Only a request for events waits for that, for up to 10 s. |
| Idempotency keys | By the request that carries the key. One controller scans for keys older than 24 hours and deletes them. |
| Claims | Never: each cluster's record lists its own, and transactions compare them. |

The commits that a controller makes in one iteration of its event loop share transactions of up to 128 keys and
512 KiB of values. If such a transaction conflicts, each of its commits is tried alone. A single commit waits
for no other.

Each controller starts one child process that makes its writes with group commit and exits with it.
Only those children take the file's write lock, so a stopped controller blocks no other. Commits wake the
other controllers through FIFOs in `<path>-watchers/`. Stop all controllers before you replace the file.

## Limits that 0.3.0 removed

| Limit | Options | Choice |
|---|---|---|
| A compaction drops other programs' history in etcd | A setting; a check for foreign keys | The check, before each compaction. |
