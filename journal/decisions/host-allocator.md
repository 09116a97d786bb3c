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
