# Fault injection without privileges

## Problem

Fault tests must partition hosts one way or both, delay and hold connections, skew clocks and fill disks, for the
simulator and for MySQL, in CI and on a developer's machine, with several fleets at once and without root.

## Network

| Option | Why not, or why |
|---|---|
| Network namespaces with `tc` and `nftables` | The most faithful, but needs root or user namespaces. Not built. |
| Switches inside the simulator and the agent | Cannot reach MySQL's replication or clone connections, and puts test code on product paths. Not built. |
| One proxy port per target | The proxy cannot tell who connects, so it has no one-way or pairwise faults. Not built. |
| One proxy address per (source, target) pair | Chosen. All of 127.0.0.0/8 is local on Linux, so `127.F.S.T` names fleet, source and target, and the port stays. The product needs only `peer_host_map`, which also serves NAT. |

The cost is a listening socket for each pair and port: 8 hosts and 2 controllers with 13 ports per host take 936.
That is why a proxied fleet has 4 slots per host, and why fleets without network faults skip the proxy.

A partition holds bytes and delivers them on healing, as TCP retransmission does. Dropping the connection would be
the easier fault: both sides learn of it at once, and no stale configuration or ack ever arrives. The proxy works on
bytes, so its one-way partition lets data flow in the other direction for as long as it lasts, whereas real TCP
stops once its window is unacknowledged. That is the harsher case for a failure detector.

Clients bypass the proxy. An isolated primary that still has clients is the case that loses writes.

## Targets come from the agents' files

Asking the controller who the primary is fails exactly when a scenario has killed the controller. The lab reads the
configuration that each agent has fsynced, and takes the primary role with the highest version.

## Clocks

`libfaketime` would be one more system package. A launcher replaces `time.time` with the real clock plus an offset
in a mapped file, so the offset changes at run time. Database processes keep the real clock.

## Full disks

A small file system needs a mount. `prlimit` with a file size limit of zero works on any own process. It gives EFBIG
or SIGXFSZ rather than ENOSPC, so MySQL's own wait-and-retry on ENOSPC is not covered.

## Power loss on MySQL

The lab cannot drop the page cache of one process, so it truncates the file that MySQL does not fsync before it
acks: the last relay log, to half its size. The first version also cut a 158-byte relay log that held only its
header, after which the applier never started. `strace` of `FLUSH RELAY LOGS` on 8.4.2 shows an `fdatasync` directly
after the header's `write`, so no power loss produces that file. The second version kept the first 4 KiB,
which spared every transaction in a short log. The fault now keeps exactly the two header events. MySQL recovers
from a cut in the middle of a later event by itself.
