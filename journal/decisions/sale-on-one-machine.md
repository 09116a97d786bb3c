# The night before a sale on one machine

**Problem.** No growth of 400 clusters had finished under faults, and [the earlier attempts](where-the-time-goes.md#the-fleet) had lost their output to a timeout.
`benchmarks.fleet.resize` now runs the whole scenario through a rollout with a deadline, and prints each figure when it has it.
[Performance](../../docs/performance.md#a-fleet-on-one-machine) has the method and the targets, and [another entry](multi-zone.md#where-the-time-went) the separate machines.

## Where the time went

Each column is one run on an otherwise idle machine with 32 cores. Triples are the times at which 50%, 90% and all of the clusters had ended a phase.

| | 400 simulator clusters, 40 hosts (744eb8d2) | 24 MySQL clusters, 12 hosts (e957f757) |
|---|---|---|
| Growth; limit, s | 285; 222 | 350; 60 |
| Queue, s | 159, 247, 275 | 121, 251, 262 |
| Clone, s | 168, 259, 284 | 148, 285, 339 |
| Catch-up, s | 169, 259, 285 | 150, 287, 347 |
| Admission and the raise of K, s | 169, 259, 285 | 151, 288, 350 |
| Clones, with repairs; their mean duration; that of a copy at the cap, s | 842; 11.3; 11.1 | 57; 35.8; 15 |
| Clone budget in use | 84% | 50% |
| A write of the hot cluster: median; p99, ms | 1.4; 2.8 | 7.6; 67 |
| A whole-fleet `status` request: median; p99, s | 0.25; 3.1 | 0.05; 0.11 |
| Cores computing before; during the growth | 9.7; 17.4 | 16.2; 24.1 |
| Of those: databases, agents, relays, controllers and etcd | 4.9, 6.9, 2.6, 1.5 | 15.5, 4.3, 3.4, 0.3 |
| Of those: the network stack's interrupts | 1.0 | 0.3 |
| Cores waiting for a disk | None, on tmpfs | None, on tmpfs |
| A cluster waits for `clones_per_host`; its turn in the rollout; CPU admission | 60%; 24%; off | 37%; 16%; 9% |
| It copies at the cap; paced by the link; with no reported limit | 11%; under 1%; 2% | Under 1%; 15%; 14% |

The last two rows are shares of the clusters' time until `ready`, from a poll every 2 s. They and the cores cover the whole growth, not only its first 90%.

**The limit** stands in for links and disks, which loopback and tmpfs do not have. Each host sends or receives `clones_per_host = 2` streams at `max_clone_rate` without a pause.
A clone has two ends, so the limit is the sum of every copy's measured link bytes over its cap, divided by the number of hosts. It omits the canary, the lost host and its repairs.

**The last simulator clusters** waited for others. They had the mean size, and 4 of the 40 had an instance on the lost host, as had 45 of all 400.
Repairs and each clone's fixed costs add 16 s to the limit. The other 47 s are unused budget, mostly during the canary and the last wave.

**The last MySQL cluster** was the hot one, which is the largest and is last in the order of names. After the others had finished, it spent 68% of its time in a copy that was paced by the link.

## What the runs changed

| Run of 400 simulator clusters | Growth, s | Budget in use | Resumes | Longest stall in the growth, ms |
|---|---|---|---|---|
| ef49c158, with CPU admission | 346 | 70% | 1 | 147 |
| e957f757 and 744eb8d2, `--ignore-cpu`, with both fixes below | 303, 285 | 79%, 84% | 0 | 44, 46 |

- **The lost host halted the rollout.** Any failover of a changed cluster did, so a growth with a deadline needed an operator where one without a deadline needed none.
  [A growth now continues](rollouts.md#halts).
- **CPU admission** was the suspect for the earlier timeouts, since all agents of one machine share one limit. It explains only a part: clusters waited for it for 8% of their time,
  and the runs without it were 39 to 61 s faster. I first took 8% for negligible, but those are exactly the clusters whose budgets are free. The earlier runs had 7 instances for each cluster and were not repeated, so their cause is unconfirmed.
- **The load process paused.** One process wrote to all clusters, and every cluster had nearly the same longest stall. It now runs no full garbage collection, and the hot cluster has its own process.
  The two were not measured apart. The p99 of the other process's send delay is still 10 to 11 ms, which is about the p99 of its clusters, so their ratios say little about the product.

## What stands in the way

- **The whole machine pauses in the shrink.** In all four runs every simulator cluster stalled for up to 0.9 s. In one of them, three unrelated real-time processes that only slept recorded two simultaneous pauses of 0.26 and 0.30 s.
  So the kernel or the hypervisor stopped, in the period in which 800 processes exit. The cause is not known, and the shrink's ratios measure this machine.
- **Fixed costs hold a MySQL clone's budget.** About half of a clone had no reported limit, presumably the recipient's initialization and the relays' start. At 2 TB that is negligible.
- **The link's pacing slows copies on loopback.** It steers by the round-trip time, which I presume rises here because relays wait for a core. I did not trace or change it, because a wrong control law costs latency on real links.
- **The machine is too small for 24 MySQL clusters.** They need 116 GiB. After the growth, with no clone running, the hot cluster's p99 was still 59 ms against 10 ms before it. With 12 clusters it was 13 against 8 ms.
- **`status` exceeds 1 s a few times in each run.** The usual longest request of about 3 s equals the client's probe of a suspended controller plus a peer's wait for it. One took 10.6 s, about as long as the suspension. I did not record when they occurred.
- **Planning is slow.** The dry run of the growth took 41 and 45 s, and at 744eb8d2 21 s, or 39 s under steal. The command itself took 19 to 30 s.

## Failed runs

- The first run of 24 MySQL clusters, at ef49c158, had finished 21 of them at its timeout of 300 s, after two resumes. The checker passed. 7,311 writes failed outside the lost host's clusters, none of them in the growth.
  The second run counted by phase, and all of its 8,176 were in the set-up, where the preload runs unpaced beside the load.
- `benchmarks.fleet.zone_faults --clusters 400 --hosts 12` at 744eb8d2 did not get past its set-up: the first controller did not serve within 270 s, on an idle machine. Its log was not kept, so the cause is unknown.
