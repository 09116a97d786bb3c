# One task for each instance

## Problem

The agent applies configurations, guards the write gate and reports observations that must be causal: the sets
are read after the confirmed version took effect. Waiting commits can block an engine call, and 2,400 idle
instances must fit on one machine.

## Decisions

- **One task reads, applies, decides on the gate and reports.** A separate watchdog would close the gate sooner
  behind a blocked call, but every report would need a lock. Closing late delays an error and loses nothing. Only
  markers, the fsync of a version and the 2 s `unresponsive` timer run beside the task. The first version skipped
  the gate while a configuration kept failing; the failure path now checks it too.
- **Apply the difference to a fresh status.** Most versions only request a barrier, and cost one file replacement,
  a status read and a marker. The same comparison confirms a version and detects drift.
- **Store the guarantee before the gate opens:** K and the engine's fallback counter. An agent that was down can
  then see that semi-sync was off meanwhile, and that a graceful shutdown had clients. Deriving this from the stored
  configuration fails, since a raised K that is not applied yet looks like a lowered one.
- **Exposures and releases carry the accepted version.** It is at least the confirmed one and survives a restart.
  The cost is at most one more barrier.
- **Listen only after every instance is examined.** Otherwise a restarted agent would report a healthy primary as
  `down`, and cause a failover.
- **Heartbeats every 5 s, and only when idle.** Each one is an fsync and an observation on every member. A lost ack
  needs no periodic heartbeat: a marker follows 0.1 s after commits stop completing.
- **Poll at a tenth of the elapsed wait.** A switchover's waits are seen within 3 ms, and a catch-up of hours costs
  nothing extra.
- **Wait 0.5 s before a missing acker closes the gate.** Closing at once would fail writes for a receiver restart,
  which takes 7 ms on MySQL.

## Measured

One agent with 40 idle clusters of 6 simulator instances: 0.18 cores, 61 MiB and 48 observations/s (one 30 s
sample, busy machine). That extrapolates to 1.8 cores for 2,400 instances. No alternative was built.
