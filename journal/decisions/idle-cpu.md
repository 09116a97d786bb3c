# The agent's idle CPU time

**Problem.** In `python -m benchmarks.fleet.control_plane`, 48 idle agents with 12,000 in-memory instances used 15 to 17 cores, and 7 with
release 0.2.0. That starved the controllers of the same machine. No poll interval or timeout may become longer.

## Causes and gains

Every pair of agents exchanged leases by four HTTP requests a second: 9,000 requests/s in that benchmark. Each poll also created up to two
tasks, ended its wait by a cancellation, and woke the process alone.

Six fleets of 150 clusters on 10 agents ran at the same time on the same 6 cores of an overloaded machine, so only the ratios are
meaningful. Each row has one change, and three consecutive samples of 12 s.

| Change | Cores of the agents | Gain |
|---|---|---|
| None | 0.95, 0.97, 0.96 | |
| One WebSocket for each peer, with grantors indexed by address and replies limited to the requested primaries | 0.73, 0.75, 0.78 | 21% |
| Timers instead of tasks and cancellations, and shortcuts for equal or empty GTID sets | 0.89, 0.88, 0.91 | 7% |
| Polls end on a tick of 50 ms, by shortening their intervals | 0.90, 0.93, 0.92 | 4% |
| `gc.freeze()` and a higher threshold of the young generation | 0.95, 0.96, 0.99 | None |
| All four, where the exchanges use the ticks too | 0.52, 0.54, 0.56 | 44% |

I expected more from the ticks and from the garbage collector. The collector's settings stay because they keep the modules out of full
collections, which pause the event loop. That effect was not measured.

The benchmark then ran once on an idle 32-core AMD EPYC virtual machine, at 3fc529c. The other columns are earlier runs on the same machine type.

| Controllers | Resizes/s | Before | Release 0.2.0 | Cores of the idle agents | Before |
|---|---|---|---|---|---|
| 1 | 100 | 88 | 113 to 128 | 8.3 | 15.4 |
| 2 | 177 | 164 | 197 to 233 | 9.9 | 16.1 |
| 4 | 328 | 304 | 388 to 396 | 9.2 | 16.9 |
| 8 | 434 | 295 | 566 to 582 | 9.3 | 16.4 |

## What remains

- **The controller is still 10 to 25% slower than in 0.2.0.** Its profile is flat. With 4,000 idle clusters it uses 0.45 cores, mostly for
  periodic passes and reports. The periodic pass also samples the latency history, so I did not make it rarer.
- **An idle MySQL instance** cost its agent 18 ms and mysqld 26 ms each second, on the overloaded machine and with only two instances for each
  agent. The seven maintenance checks took 37% of the agent's samples, and the status read 14%. Their interval bounds how long a problem lasts, so it is unchanged.
- **A relay at 200 kB/s** woke 400 times a second and used 0.12 cores, mostly for chunks of 1 KiB. Such chunks are now limited to a full link.
  The gain of that was not measured alone. A relay's start costs 0.2 s of CPU, and its 40 reports a second remain.
- The imports of an agent take 0.57 s, and took 0.55 s in 0.2.0.
