# What clients see of planned work

**Problem.** A switchover closed the write gate, and `offline_mode` closes every socket. A client cannot tell whether a write
on a closed connection has run, so every pooled connection produced an unknown outcome. The promotion also reset "caught up"
for all replicas, which closed their gates. Writes stalled for 156 to 238 ms.

## Refusing writes

| Option | Outcome |
|---|---|
| Wait for running commits, then close the gate | Rejected without building. The next write on an idle pooled connection still gets "lost connection". |
| A proxy of our own that holds clients | Rejected without building. It puts ackctl on the commit path. |
| `super_read_only` with semi-sync still on | Chosen. MySQL completes the running commits with their acks, and refuses later ones with error 1290. |

The cost is that an open connection to the former primary reads a replica's data afterward. MySQL cannot refuse one session's
reads without closing it. A failover still closes the gate.

The final barrier was removed. The guard never used it: it requires a read-only primary whose whole set the target has applied.

The target keeps its readers too. Opening it for writes as soon as K ackers connect would have needed a second rule for the
lease. Instead `read_only` without `super_read_only` stands in for the closed gate, markers pass it, and the gate opens by the
same rule as before.

## The stall

Medians of 20 switchovers through HAProxy were 114, 128 and 143 ms, of which 20 to 25 ms precede the stored promotion. The
target is 100 ms. The changes were measured only together:

- One round trip less, without the final barrier.
- The target creates locked accounts and rotates its log beforehand. In one trace, creating accounts took 45 ms and unlocking 3 ms.
- The former primary is admitted after the gate opens. Its admission was a second version, which took 82 ms in that trace.
- The agent answers a waiting health check at once. A check every 100 ms would add 50 ms on average.

A later trace, of the slowest of six switchovers on a busy machine, shows what remains:

| Phase | ms | Largest parts |
|---|---|---|
| Read-only, and the target's evidence | 39 | Three status reads and one store write |
| The target becomes the primary | 72 | State fsync 12, `STOP REPLICA` 19, `ALTER USER` 6 |
| The controller stores the replicas' source | 30 | |
| A replica attaches | 87 | State fsync 26, `STOP REPLICA` 15, `CHANGE REPLICATION SOURCE` 20 |
| The marker commits, and the gate opens | 58 | Commit 45 |

The second and fourth phases could overlap, which would remove about 40% of the stall. That is not built: a receiver that is
refused retries only after 1 s, so its agent would need a signal from the target's agent. A stall of 30 ms would also need the
agents to hand over without the store.

## Waits

A timeout that ends a three-hour `ALTER` is the original fault with a delay, so a switchover gives up instead. A removal goes on
at its timeout, because a query can be repeated elsewhere.

The warm-up needs no transfer between agents, because a clone copies `ib_buffer_pool`. No instance had a useful file, since the
agent ends servers with SIGKILL. Periodic dumps lowered a new replica's p99 from 3.0 and 3.6 times its peers' to 1.0 times.

## Wrong guesses

- A demoted primary drained its readers at once, because its agent counted the time as primary as time without a source.
- A log reader without autocommit looked like a backup, and blocked the switchover.
- The model counted a demoted primary as caught up only after a transaction that followed its attachment. It holds the whole
  history at that point, so the model now counts it at the demotion.
