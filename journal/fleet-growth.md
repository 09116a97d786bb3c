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
