# A rotation or release closes the gate on a slow link without a spare acker

**Open.** Found by an independent test of recent fixes (a model).

**How it showed.** With 2 replicas, K=2, floor 1 and a round trip of 70 ms, `rotate-passwords` closed the gate twice.
Each closure ended every session: 8 writes of 4 clients failed, the longest stall was 1.7 s, and K was 1 for 3 s.
`release` closed it too. No write was lost. A third replica, or a link without delay, avoids it.

**Cause.** Both commands make each replica reconnect, which takes about 15 round trips. The gate closes after 0.5 s with
fewer than K ackers. Unlike `restart`, neither command requires a spare acker.

**Attempt.** The first closure detaches the first replica, so `plan_reconnection` does not wait for it, and the only
remaining acker reconnects at once. A version that waited until the first replica acks again closed the gate 1, 2 and 2
times in three rotations on MySQL 8.4. K is restored at about the moment when that wait ends, so the second replica is
again no spare. Those rotations took 7 to 9 s instead of 5 s, and two lowered K twice. The change was dropped.

**Not tried.**

- Lowering K for the reconnections weakens the declared durability without a fault, and is impossible at `ack_floor`.
- Blocking without a spare acker would refuse rotations that fail no write on fast links.
- Adding a temporary replica would work, at the cost of a host and a clone. An operator can do that with `resize`.

**Test.** `tests/protocol/test_known_issues.py`, expected to fail. It shows the order to reconnect, not the closure.
