# The duration of the test suite

The aim is 10 minutes on 32 idle cores. One profiled run of 2,869 tests took 960 s with 14 workers, on 32 cores that other work
kept at a load of 24 to 74. The tests took 12,250 s in sum: the scenarios 6,540 s, conformance 1,380 s and the independent checks 1,240 s.
Fixtures took 320 s of that. The longest test took 134 s.

| Processes | CPU time, sampled about twice a second |
|---|---|
| Running MySQL servers | 4,700 s |
| Agents and controllers | 2,900 s |
| pytest's workers | 1,700 s |
| 691 runs of `mysqld --initialize` | 1,000 s |
| Relays, simulators, load generators and proxies | 1,600 s |

So a test uses about one core, not the two that the Makefile had assumed, and half the machine was idle.

## Schedules

These are replays of the measured durations through a model of each xdist scheduler, not runs. The model gave 941 s for the
profiled run, whose tests took about 940 s after their collection.

| Schedule | 16 workers | 24 | 32 |
|---|---|---|---|
| `worksteal`, as before | 816 s | 585 s | 441 s |
| One queue | 794 s | 546 s | 447 s |
| One queue, MySQL tests first | 797 s | 548 s | 423 s |
| **One queue, quick directories last** | 773 s | **533 s** | 439 s |
| Both orders | 775 s | 520 s | 394 s |
| No idle worker | 766 s | 511 s | 383 s |

32 workers would leave no core for peaks, and both orders would run MySQL in every worker at once. Lint adds up to 25 s, and collection about 20 s.

## Not done

- **A cached `mysqld --initialize`** would save at most 8% of the CPU time. Each initialization has its cluster's passwords, keyring and log
  directories, so a cache would need a wrapper around `mysqld`. The conformance and takeover tests already copy a template.
- **Fixed waits.** An empty scenario has none that matters: it starts in 6 s on the simulator and 17 s on MySQL, and ends in 1 s. The lab's check
  for a listening port reads the kernel's whole socket table, which took 0.13 s a call beside 19,000 sockets.
- **Parallel lint.** Only mypy takes more than a second, and only without its cache.
