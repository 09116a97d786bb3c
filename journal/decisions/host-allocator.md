# Control at each resource, on each host

## Problem

Release 0.5.0 paced each transfer by the commit latency of a distant primary, in windows of 0.1 to 5 s ([the laws](one-pacing-law.md)).
They found a capacity by exceeding it, nothing added up a host's load, and latency with another cause could slow a clone to 1/256 of its cap.
No law left the databases idle cores.

## Design

`allocate_resources` is a pure function from the host's load and each job's demand to a grant. The agent calls it four times a second while it has a job.

| Resource | Signal | Where it acts |
|---|---|---|
| CPU | Idle time of the cores in the agent's affinity, and each job's CPU seconds for each byte | A rate for a transfer, cores for workers and codecs, a duty cycle for a process |
| Link | The round trips of each hop; with `link_bandwidth`, the interface's counters | The sender of each hop; the TCP window of a catch-up |
| Disk | The device's counters | The device's limiter, which the grant only turns off |

- **The CPU budget is enforced as a rate.** A donor's clone thread runs inside its database, where no priority or counter separates it. A rate limits it too,
  and the idle time closes the loop. The model in `test_allocator.py` settles within 5 s with half of a job's cost unmeasured.
- **A grant expires after 10 s**, to between 2 and 32 MB/s. So a suspension cannot outlive its agent, and neither can an exemption.
- **Only one fact still comes from the primary:** whether writes wait for the job. A catch-up also reads the commit rate, which it must exceed.
  The route keeps its old name, so that both releases learn of an outage from each other. An agent of 0.5.0 reads the answer as an idle primary,
  and runs at its cap under the link's law. Without an answer it would hold a catch-up at 3 MB/s, which may never finish.
- **The catch-up needs no law.** Its window holds the delivered rate for 1.25 round trips and 1 ms. With room on the link that grows geometrically, and on a full link the queue stays at 1 ms.
- **A link's capacity is not stored.** It belongs to a path, and the law finds it again in under a second.

The three laws were last in commit 14d7cd3a.

## Measurements

The machine was shared, with load averages of 75 to 110, and each figure is from one run.

`unshare -rn python -m benchmarks.relay.catch_up --duration 4` measures the catch-up's window alone. The proxy's own limit is 98 MB/s.

| Link, MB/s | Proxy | Share of the limit | p99 of the queue, ms |
|---|---|---|---|
| 20 | No | 99% | 99.7 |
| 3 | Yes | 95% | 1.4 |
| 20 | Yes | 95% | 1.2 |
| 60 | Yes | 88% | 0.6 |
| 1,250 | Yes | 81% | 0.2 |

**No latency target has been measured.** `benchmarks.reference link-recipient --size small` puts five hosts on four cores, so the CPU limited it and not the link.
With the rates lowered to 30 and 50 transactions/s, two runs had p99 ratios of 2.0 to 4.8, also for the cluster whose links were not limited, and used 24 and 36% of the link.
They preceded the last three corrections below. One run after those, beside other work on the same cores, started its recipients in 10 s instead of 19 to 25, but had ratios of 3.4 and 4.2 and used 16% of the link. One run of `cpu-recipient`, on cores that other work saturated, was still cloning after 75 s.

## What failed

A trace of the grants in the second of those runs showed the last three.

1. **A reserve on every host** slowed a recipient that had nothing to protect, and suspended starts on any busy machine. It now needs 5 writes/s on the host.
2. **An equal division of the surplus** gave half of the budget to a member that only waited for its recipient's start, which then took 19 to 25 s. The surplus now scales what jobs request.
3. **A duty cycle equal to the granted cores** assumed that a process computes whenever it runs. It now uses the process's measured CPU time.
4. **A prior of 0.05 cores at 100 MB/s** outweighed a relay that really sent 8 MB/s for each core, and granted twice its budget. The weight is now 0.01 cores.
   The same relay's waits for a CPU counted as waits for the link, so the status named the wrong resource. Only requested sleeps count now.

## Open

- Deletion keeps its own fixed rate, and is no job of the allocator.
- A replica that acks or serves reads catches up unpaced, because a proxy would make its commits and readers depend on the agent.
- The budget ignores a database that only serves reads, and the databases of another agent on the same cores unless this agent has a busy one too.
- A comparison's step reads for up to 50 ms between two permits of the disk's limiter.

## Small chunks under a CPU budget

On recipients with 2 cores, a reference copy ran at 14 MB/s of data and 3.5 MB/s on the link, limited by the CPU. A member used 0.47 cores, or 33 s/GB against the codec's 4.
Two thirds were its event loop, which handled chunks of 4 KiB: a lower grant made smaller chunks, which lowered the next grant.
A chunk now has up to 4 ms of the rate, or 32 KiB, while the link does not limit it. In one run each of `benchmarks.relay.pacer`:

| Link, cap, MB/s | Sender's cores before, after | Queue's p99 before, after, ms |
|---|---|---|
| 200, 10 | 0.32, 0.18 | 0.01, 0.01 |
| 40, 40 | 0.43, 0.44 | 0.03, 0.22 |
