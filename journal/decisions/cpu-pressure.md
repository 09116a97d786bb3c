# A mass resize on machines that are short of CPU

**Problem.** With 23 of 32 cores busy, a resize of 400 clusters at release 0.3.0 took all the rest: 29% of the hot cluster's writes timed out in the
worst phase, and `status` took 20 s. `benchmarks.fleet.resize` now prints the cores of each kind of process, before and during the resize.

## Where the CPU time went

These are single runs of 60 clusters on 10 agents, on one 8-core virtual machine, with `--clone-budget 9 --hot-rate 200 --other-rate 300 --share-cores
--omit-faults`. A clone copies 2 MiB in 10 s. The CPU time of a clone is what agents, relays, controllers and etcd use beyond their use before the resize.

| Cumulative changes | Agents before, cores | CPU s for each clone | Time / bound | Hot p99 before; during, ms |
|---|---|---|---|---|
| Release 0.3.0 | 1.16 | 3.89 | 1.49 | 9.0; 13.5 |
| Batched polls, skipped passes, and the 0.4.0 relay with fewer polls of a clone | 0.67 | 3.32 | 1.47 | 3.0; 11.9 |
| Relays at nice 10, with one control law | 0.66 | 2.72 | 1.31 | 3.0; 8.1 |
| Relays from a fork server | 0.90 | 3.18 | 1.50 | 4.8; 8.8 |

In the last run only the relays' share is comparable: they used 0.90 cores instead of 1.17. I blamed the machine for the agents' rise, but log volumes had
arrived meanwhile, with an unaligned timer and eight `stat` calls a second for each instance. An idle agent was back at 0.9 of release 0.3.0 until that was fixed.
The changes within a row were not measured separately.

- **Polls.** An agent's polls with one interval now run in one batch, and a busy replica is polled twice a second instead of four times. The
  baseline p99 fell from 9 to 3 ms with this row, which makes every ratio worse although no write is slower.
- **Passes.** A cluster that waits in the queue, or for its clone, ran a planning pass for each new position. It now counts as steady, like a ready one.
- **A clone's polls.** The recipient's agent read the engine and its relay 10 times a second, and the donor's agent listed its relays 20 times. They now do so
  when the share changes, near the start and the end of the copy, and otherwise once or twice a second.
- **Relay starts.** Each one spent 0.2 to 0.3 s on imports, and 0.6 s passed on a loaded machine. Clones start in waves, so a dozen interpreters took every core at once.
  I expected nice 10 to hide that. It only helped in part; the likely reason is that a waking database waits for the end of the running slice, with a tick of 4 ms.

| Way to start a relay | Decision |
|---|---|
| Fewer imports | Rejected: `asyncio` and `ssl` are most of them. |
| A spare interpreter | Rejected: it hides the delay, but uses the same CPU time. |
| A fork server that answers with the PID | Rejected: the agent would block for the first start, or every caller would need a lock. |
| A fork server that gets the locked PID file | Chosen. The lock travels with the descriptor, so a relay counts as running from the request on, and as killed if the server dies. |

At full size a relay's start is nothing against three hours. The price is one idle process for each agent that has cloned.

## Admission

Priority alone cannot protect writes, because most of a resize's CPU time is in agents and new replicas, which must not be starved.
Above 70% utilization a machine therefore admits two ends of planned clones for each idle core, and always one.
With 23.3 of 32 cores busy, about 8 of 24 clones ran, the resize added 1.1 cores, and it took 4.0 times its bound.
A higher factor would suit the simulator, whose clone costs 0.16 cores, but not MySQL at 200 MB/s. `SCHED_IDLE` would starve a repair on a saturated host.

## Where the time of a clone goes

One traced clone of 10 s at its cap took 11.44 s before the fork server:

| Part | Seconds |
|---|---|
| The order, initialization and the recipient's start, of which the simulator imposes 0.1 | 0.27 |
| The relays' start | 0.55 |
| The copy, including the ramp from half the cap | 10.29 |
| The restart, of which the simulator imposes 0.3 | 0.33 |

The last wave also leaves the budget half idle for about one clone's duration, which is 6% of this benchmark.
Releasing a clone's fleet and zone claims at the end of its copy, before its recovery, would gain 3% here and 7 to 13% at 2 TB. It needs a stored step, and was not built.

## The idle agent

A third of an idle agent's time is its status polls, half of that in the kernel's send. The event loop has a sixth, and leases a tenth. The rest is flat.
Halving it again needs rarer polls of idle replicas, which would delay the detection of a lost primary. That was not done.

## Results at 400 clusters

[Performance](earlier-measurements.md#fleets) has the runs. Release 0.3.0 grew all 400 clusters in 1.33 times the bound (`--grow-all --other-rate 500`), while the hot
cluster's p99 rose from 7.5 to 17.9 ms, with a worst 5 s p99 of 149 ms and a stall of 137 ms. That case was not repeated.

Before the fork server, one run with the control plane's faults took 1.30 times its bound, with a median clone of 11.4 s, 2.46 cores of relays, a hot p99 ratio of 1.11
and a longest request of 2.5 s. With it and without those faults, the median is 11.0 s and the relays use 1.8 cores. The mean stayed above 12 s:
the remaining excess is in a minority of clones that take up to 22 s. Pacing on hosts with a busy cluster is the likely cause, but they were not traced.

With three quarters of the cores busy, the one checked run (150 clusters) protected most clusters, but the hot one had a p99 ratio of 12. Its median rose
only from 8.0 to 10.6 ms, its longest stall was 27 ms, and its p99 at the new size was 27 ms. So a backlog built up for part of the resize. The primary is one thread that
needs most of a core, and its own growth or the first seconds of the resize may have taken it below the offered rate. No trace was taken, so this is open.

## Wrong turns

- A shell with `PYTHONDONTWRITEBYTECODE` and no cached bytecode makes each process compile ackctl. Benchmarks must run without it.
- Two runs with three quarters of the cores busy hit their limits of 640 and 880 s during the final check, so they have no latencies. A resize of over 400 s
  leaves about 14 million writes to check, and I underestimated that twice.
- A status request that reaches a paused controller's peer waits 2 s for it. A shorter timeout would show a busy controller's clusters as unobserved, so it stays.
