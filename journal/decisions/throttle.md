# Steering a resize, and estimating it

**Problem.** An operator could slow a clone only by declaring another `max_clone_rate`, which starts a generation and never expires. Nothing said why a clone was slow.

## The throttle

An option without a figure was decided by reasoning.

| Question | Option | Result |
|---|---|---|
| How to suspend | Fail the clone, and retry with its pages as a basis | The donor reads all of its data again, which takes hours for a terabyte. |
| | Stop the stream | MySQL's network timeouts and the relays' reconnection would all need a suspended state, also in relays of older releases. |
| | Keep the pacing's lowest rate of 512 kB/s | Built first. A MySQL clone of compressible data still copied 4.6 MB/s, and 86% of its 112 MB in 21 s. |
| | **Keep 16 kB/s** | No connection is idle. The planner still skips the stall and idle checks, because MySQL counts in megabytes. |
| A lower rate | In the clone's order | Only a controller could end it, also when writes wait for the clone. |
| | **An override that the agent ends** | The order changes only for a rate above the cap. |
| Which instances | All | It would suspend the catch-up of a returning acker, and give the primary a new barrier. |
| | **Those that join**, and for `--unpaced` their donors | |

The agent already ignored an override while its own cluster's writes wait. Reading the clone queue showed a second way to delay a repair: a suspended clone keeps its budgets, and nothing
preempts a running clone. It also keeps the members' logs and the donor's redo archive. The planner therefore exempts a cluster while an urgent clone needs one of its exhausted budgets, or
a member's disk is low. That repair still waits for the resumed clone to finish, as it would without a throttle.

A suspended catch-up first showed as `catch_up_diverging`, with the advice to reduce the write load. It now has its own reason.

A throttled clone reports no copy rate, because a suspension of an hour would otherwise multiply every later estimate.

## Placement

The count of other clusters that need a host for each commit ranks below the zone rules, the bases and the clone queues, and above the used slots. Above the queues, a fleet's growth
would wait at the few hosts without a primary. A new cluster ignores it, since its clones copy almost nothing. Its effect on latency has not been measured.

## Estimates

A growth on a limited link had a status error of 56 times its duration. The formula divided the backlog by the applier's momentary surplus over the commit rate, which passes through 0 while a
catch-up starts. It now uses the mean since the start of the catch-up, and weighs the predicted rate like 5 s of measurement. With 10 s, a modeled catch-up at 4.5 times the predicted surplus was still 22% off
after a quarter. The setup, the recovery and the warm-up now count down, and the copy is bounded by the declared or learned capacities of the chain's hosts.

`python -m benchmarks.reference grow --size small`, once, with five hosts on four cores of a machine at a load average of 110, still misses both targets:

| Phase | Predicted, s | Measured, s |
|---|---|---|
| Start | 11 | 26 |
| Copy | 4 | 23 |
| Page check and recovery | 7 | 14 |
| Catch-up | 0.6 | 6 |
| Total | 23 | 71 |

The status was 53% low at a quarter, which fell into the start, and that was its worst error. The predictions come from the clones that created the cluster, before any load. No capacity was declared, and the model has no
term for a shortage of CPU. I changed no constant to fit that run.
