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

## Timeouts on a saturated machine

With 5,100 tests, a run had about one failure, each time in another test. Two partial runs logged the share of its timeout that each wait used.
Other work took about 40% of the 32 cores in both, so the durations below are upper bounds.

| Cause | Evidence | Change |
|---|---|---|
| All workers and their commands were in one session, and so in one autogroup, beside hundreds of servers with one each. | A worker waited 0.93 ms per wakeup, and an agent 0.35 ms. | Each worker calls `setsid`. Under a higher load: 1.07 and 0.79 ms. |
| The batch worker had 4 s for its start, as for each report. | It was killed about 20 times in one test. A busy host could never apply batches. | The start has 30 s. |
| The memory test scanned the objects of every collected test. | Five samples exceeded 60 s, and the controller's leases expired. | `gc.freeze` after the collection. |
| The longest tests, and later all MySQL scenarios, ran at once. One uses 1.4 cores at 200 writes/s, nearly all for its workload. | A load average of 290. | Each directory is spread over the run. A replay of the durations has at most 11 MySQL scenarios at once, not 24. |
| The load's readers keep a former primary for all of `drain_timeout`. | 60 s of waits of 97 to 167 s, with a timeout of 180 s. | 10 s in the tests that do not examine the drain. |
| A clone yields to all other processes by design, also to those of other tests. | At a load average of 430, relays waited 21 times as long as they ran. | The lab's waits have 270 s. |
| Load generators and polls have fixed rates, so a delayed fleet also uses more CPU time. | At that load, a test of 39 s exceeded 180 s. | A slow test starts only below 1.5 runnable threads per core, or after 120 s. |

Not adopted: test fleets whose agents keep the normal priority and assume idle cores. In one simultaneous run of each, a primary's replacement took
126 s unchanged, 110 s without the nice value, and 95 s with both changes. But the longest commit rose from 0.20 to 0.31 s, and no fault would meet a paced clone.
An agent's start takes 1.2 s of CPU time, about half of the agents' total, in 1,000 modules of which none dominates.

With these changes, two complete runs on 32 idle cores of an Intel Xeon passed, in 20.6 and 18.2 minutes. The load average stayed near 60. Apart from two waits that are meant to expire, none of the logged ones used over 56% of its timeout.
The changes were not measured singly. The partial runs were slow because of the other work: that this machine was slower was a wrong guess.
