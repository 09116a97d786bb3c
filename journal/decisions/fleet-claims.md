# Claims on slots and clone budgets

Several controllers place instances and start clones at once. A limit must hold across them and across
crashes, and no claim may leak. The options were compared by reasoning; only the chosen one was built.

| Option | Why not |
|---|---|
| A counter key per pool, compared and swapped with the record | Every clone start in the fleet conflicts on one key, so starts are serialized across controllers. |
| One elected scheduler | A second ownership mechanism, and its safety would depend on a lease. |
| Claims under a lease | A clone outlives its controller, so the claim has to as well. |
| **Numbered keys, `claims/<pool>/<index>`, created if absent** | Chosen. |

The index is random and below the limit, so two controllers conflict only when they draw the same one. The
claims that a record needs are a function of the record, and the record's transaction creates and deletes the
difference. There is no release step to forget or to lose in a crash.

The queue is stored with each cluster, so every controller can compute positions. Strict FIFO would let one
clone that waits for a busy host idle the whole fleet budget, so planned clones are only *woken* in order.
Repairs reserve capacity: their hosts always, and zone and fleet budgets only once their hosts are free.

Known cost: a clone whose recipient's host dies holds its claims until the instance is replaced.
