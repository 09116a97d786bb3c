# A store that is slow but commits

## Problem

An etcd that committed in 1.5 to 3.4 s blocked every failover. Each member got a third of `request_timeout_seconds`, so that a hung one
would leave time for the others. A timeout also closed the connection, and the next TLS handshake had to fit the same 1.67 s.

## Options

| Option | Verdict |
|---|---|
| The whole timeout for each member | A hung member would cost 5 s, more than a controller's lease. |
| Send the request to a second member too | A repeated transaction reports its own write as a conflict. |
| Probe with a read | By my understanding of etcd, reads also wait for a slow disk, so noise would decide. Not tried. |
| **Probe with `cluster/member/list` (chosen)** | The member is probed after 0.5 s, and the others 1 s later. The request moves only if another answers first, which equal slowness does not cause. |

A member whose disk alone hangs answers probes. It now costs one request its whole timeout, instead of a third.

Three more waits were of the same kind:

- The lease's grant, its key and its first renewal shared a limit of 3 s. Renewals now start with the grant, and overlap.
- A watch delivered no event while its probe was outstanding.
- A pass holds one of 24 permits through its commit, so failovers would have queued behind resizes. They now have 200 more.

## Result

| Fleet | Store | Stalls after a silent loss of a host |
|---|---|---|
| 9 simulator clusters in namespaces | Round trip of 500 ms | 8.0 and 9.5 s; before, no failover in 45 s |
| 30 simulator clusters in the lab | Every answer after 3 s | 14.2 to 14.4 s in 6 clusters |

Each is one run. The 14 s are 2 s of detection and four commits in sequence. The first of them precedes the start of the failover, so there may be 3 s to gain.

## A hung disk

With the fsyncs of etcd's leader suspended by `strace` and a host lost at the same time, writes stopped for 5.9 and 18.7 s in two runs, and for
3.2 s in one run of 0.5.0. With a follower's disk it was 3.9 s. The cores were saturated, and each controller orders the members at random.
After the election, reads timed out on healthy members too. Each timeout costs 5 s and selects the next member, which can be the hung one.
Sending a repeatable request to a second member would shorten that, but adds load to a slow store. Not tried.
