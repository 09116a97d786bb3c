# Simulator processes and evidence

## 2,400 processes on one machine

An instance has 22 MB resident, nearly all of it the interpreter and imports: about 53 GB for 2,400 if little
were shared. Each instance also starts three times, to initialize, to receive a clone and to serve.

- **Fork from the agent.** Rejected without a test: the agent has threads and a running event loop, and must not
  import the simulator.
- **One fork server for each agent**, with `gc.freeze()` after its imports. Chosen. 2,400 instances were
  initialized, cloned and attached in 32 s through a single fork server, and use 5.3 MiB each (PSS) and 0.38
  cores in all when idle, which is the replication heartbeat. One run on an idle 32-core machine.

The cost: an instance keeps the fork server's command line and is not the agent's child. So liveness is a lock on
the PID file, taken before the fork, which a reused PID cannot imitate, and the driver waits on a pidfd.

## Evidence for the checker

The checker must know how many replicas held a write when it succeeded. The log has the receipt time of each
group, but purging, deletion and simulated power loss destroy it, and those are the cases to check. Disabling
purging in tests would change the behavior under test. So each run can copy its records to a second file outside
the data directory, before it acks: one unbuffered write for each group, without an fsync. The benchmark figures
include that write.

## Catch-up on the shared link

A replica that is behind has one frame in the link's queue, of 32 KiB or twice what was logged during the last
frame. A clone may fill 100 ms of the queue. This is a modelling choice, not a measurement of MySQL: catch-up
delays live replication less than an unthrottled clone does, for ackctl and for the runbook alike.
