# A workload with updates that the checker can still decide

**Problem.** The load inserted 30-byte rows and read nothing. It took no row lock, cost replicas little to apply, and
could show neither a stale read nor a copy whose rows differ although its GTID set is right.

**Updates.** An overwritten value does not say whether an earlier write with an unknown outcome committed. A transfer
therefore inserts an entry in the transaction that changes two balances. The stored entries decide every write, and the
balances must be their sum. Amount, payee and payload are functions of the write's ID, so the history's record did not change.

**Skew.** With Zipf's law over 10,000 keys the first key gets 10% of the writes, and MySQL holds its lock until the commit
is acknowledged. At 5 ms for a commit that caps a cluster at 2,000 writes/s (computed), and the benchmark would measure one lock.

| Option | Result |
|---|---|
| A flatter distribution | Not built. Tests at 200 writes/s would have no contention at all. |
| One Zipf range for each 100 writes/s | Chosen. The busiest row has about 10 updates/s at every rate. |

**The simulator** has one row in a transaction. A new multi-row command would not work on the processes of 0.2.0 during an
upgrade, so a transfer is three pipelined writes, and each row is checked as a register. Entries reuse 2,048 keys: at 2,000
writes/s unique keys would add 0.8 MB/s to a table that campaigns clone at 2 MiB/s. The benchmarks' links are a tenth of full
size, so their default rate is a tenth too: 2,000 transfers/s.

**Reads** are judged only by what is certain: the value must come from a write to that key that was sent and not refused,
and a primary must not return one that had finished before a later successful write was sent. The first run found that an
isolated primary answered a read after its successor had committed.

**Cost.** On a machine with a load average of 45 on 32 cores, the load processes used 280 µs of CPU for a single-row MySQL
write and 830 µs for a transfer with its reads. The server was the limit in both runs, at 5,000 and 1,700 writes/s.

**The latency verdict** said "kept" whenever no limit was given. Judging until the next declaration was wrong too, because a
long quiet period after a slow scale-up dilutes its p99. The interval now ends when the new replicas have caught up. Failing
every run that misses the bound was rejected: on that loaded machine the baseline's own p99 was 154 ms, against 22 ms just before.

## The maintenance run before 0.3.0

`python -m benchmarks.mysql_maintenance` ran for 30 minutes on a memory file system, on 32 cores that it shared with the test suite (load
average up to 140). It grew, replaced and shrank. None of 360,316 writes failed, no replica was rebuilt, and all checksums agreed. The
ALTER took 682 s on the primary. The growth coincided with a 500 MB transaction, and its p99 was 2.1 s against a baseline of 4.4 ms, so the
latency bound was missed. The longest stall was 5.2 s, in the phase of the second such transaction.
