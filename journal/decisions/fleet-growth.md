# Growing a whole fleet with uneven zones

**Problem.** 400 clusters grow from 4 to 6 replicas, and K from 1 to 2, on 40 hosts in zones of 20, 12 and 8. With the default
`clones_per_host = 2`, each of the 800 clones of 10 s occupies two of 80 host budgets, so the bound is 200 s. The target is 1.15
times that. The planner's dry run needed 397 s: after 110 s the large zone was idle, and the small one had most of the queue.

## Options

The figures are from dry runs, which use the real planner and budgets in virtual time. A clone takes about 10.4 s there, so 1.04
is their best result. Each row includes the chosen rows above it.

| Change | Time | Over the bound | Recipients on each host of the three zones | Clusters with 3, 3 and 1 members |
|---|---|---|---|---|
| Before | 397 s | 1.99 | 10, 23, 40 | 400 |
| A planned clone waits for a donor whose host has the fewest waiting recipients | 301 s | 1.50 | 10, 23, 40 | 400 |
| The same, with a tolerance of one clone duration (chosen) | 290 s | 1.45 | 10, 23, 40 | 400 |
| The same, with two | 311 s | 1.56 | 10, 23, 40 | 400 |
| A growth that raises K may use the primary's zone (chosen) | 258 s | 1.29 | 14, 22, 32 | 42 |
| A zone's queue is compared with its hosts' budgets too (chosen) | 236 s | 1.18 | 20, 20, 20 | 30 |

With three equal zones, 200 clusters took 118 s before and after.

- **Donors.** A recipient's host is fixed when it is placed, but a donor is a choice. Taking the first free one spent 30 of the
  small zone's 70 budget uses for each host on donors. Repairs still take any donor.
- **The primary's zone.** Placement kept the K-th acker out of it for the present K as well as the declared one. At K=1 that
  excluded the zone, and half of the primaries are in the large one. A new replica there now stands by until K has risen if the
  cluster has a spare acker, so only the declared K matters in that case.
- **Zone queues.** They were measured against `clones_per_zone = 64`, which a zone of 8 hosts can never use. That gave each zone about
  the same number of recipients.

I first expected fragmentation, since a chain of two needs both budgets of its middle host. Only 6 to 10% of the recipients
are in such a chain, and a chain uses as many budgets as two single clones, so that costs nothing.

## On real processes

`python -m benchmarks.fleet.resize --grow-all` ran on one idle 32-core AMD EPYC virtual machine, with the production workload, 10 reserved cores and
the faults of the control plane. **The target is missed**, and the dry run is too optimistic. Release 0.2.0 was not run, and each row is a single run.

| Commit | Transfers/s on the other clusters | Cores of the 40 agents before the resize | Result |
|---|---|---|---|
| 21ff227 | 2,000 (the default) | 11.7 | Not finished when the whole command had run for 540 s. |
| 2ad376a | 500 | 7.2 | 410 s, **2.05** times the bound. |

In the second run the mean clone took 12.5 s, which explains 1.25. The rest is unused budget: 61% was in use, and between 18 and 32 of 40 clones ran for
most of the time. The cause is not known. Unlike the dry run, three controllers place the recipients at once, each without the others' latest
placements, and a queued clone is woken only for the budgets of its first donor. The 22 shared cores were also nearly all busy.

That run reached its time limit before the history check and the latency report, so **the hot cluster's p99 ratio was not measured**.

## Why the budget was idle

Real controllers and agents with in-memory instances, whose clones I delayed to 10.3 s, reproduced it without overload: 373 s, with 57% of
the budget in use. A chart of each host's claims showed the small zone always busy and the others mostly idle.

The dry run had placed all primaries first. Real clusters are created a few at a time, so about 80% had their primary in the large zone and
two replicas in each other zone, and the small zone ran out of slots. It then got almost no recipients, its hosts had the shortest queues,
and the donor rule sent nearly every clone there: 52 to 68 for each host. The rule that had helped the dry run was the cause.

These dry runs create 8 or all 400 clusters at a time, and a clone takes 10.4 s ± 1 s. A cell has the time over the bound for each seed.
All rows but the first wake a queued clone for any of its donors.

| Donor rule | Created 8 at a time | Created at once |
|---|---|---|
| The fewest waiting recipients, woken only for the first donor (before) | not run | 1.25, 1.20, 1.24 |
| The fewest waiting recipients | 1.69 | 1.15, 1.12, 1.14 |
| No more than on the recipient's host | 1.39 | 1.15, 1.11, 1.12 |
| Any donor | 1.29 | 1.15 |
| Any donor, and the longest queues first | 1.25, 1.31 | 1.13, 1.14 |
| Any host whose recipients do not outlast the fleet's clones (chosen) | 1.16, 1.16 | 1.14, 1.15 |
| The same, and the longest queues first | 1.17, 1.18 | 1.13 |

A host's recipients outlast the fleet's clones if they exceed twice the mean, because each clone uses two budgets. A factor of 1.75 gave 1.22.
The alternative donors are kept only in the owner's memory, so a change of them needs no transaction.

My first guess was that concurrent passes all choose the same hosts. In a dry run whose placements lag by 72 clusters, one host got 69
recipients and the growth took 2.3 times the bound. Placement now counts a controller's transactions in flight, but the in-memory run above already had
that change and the new wake-ups. Its gain alone on real processes is unknown.

| Single runs with all changes | Time | Over the bound | Mean clone | Budget in use |
|---|---|---|---|---|
| In-memory instances | 244 s | 1.22 | 10.6 s | 87% |
| `--grow-all --other-rate 500 --baseline-duration 15`, idle 32-core machine | 266 s | **1.33** | 12.1 s | 91% |

The second run also has the [cheaper agent](idle-cpu.md), whose 40 processes used 4.7 cores before the resize. Its clones alone explain 1.21:
they include the starts of the relays and the instance, and the throttle. The hot cluster's p99 rose from 7.5 to 17.9 ms, with 149 ms in the worst
5 s and a stall of 137 ms. I did not find the cause; the machine used 21 of 32 cores, of which 10 are reserved.

## Limits that 0.3.0 removed

| Limit | Options | Choice |
|---|---|---|
| Growth puts the K-th acker in the primary's zone | Block the growth; `cross_zone_acks` by default; the new replica stands by | It stands by while there is another spare acker. Blocking fails every fleet with full zones, and the default would change all commit latencies. A cluster's only spare still acks there, and `plan` warns. |
