# The readers of a promoted replica locked writers out

**Found by** an independent test of the clients (a model).

**Symptom.** The idle readers of a switchover's target used all of `max_connections`. The cluster was `ready`, but every writer still got error 1203 after 22 s.

**Cause.** A switchover keeps the target's readers, and nothing ever closed them.

**Fix.** A primary at its connection limit closes the sessions from its time as a replica, between two statements. It spares administrators, log readers,
lock holders and write transactions. The highest such session ID is stored with the limits, for the next agent.

**Rejected.** The planner could refuse a full target. That blocks a restart if all replicas are full, and misses a nearly full target.
Closing the readers at every promotion would fail reads in each healthy switchover.

**Cost.** Those readers reconnect. Logins are refused until the next check of the limit, which runs every 0.5 s. Readers from the last 0.5 s before the promotion stay.

**Regression.** A review (a model) found that after a switchover away and back, the writers' pool counted as readers too. It lost open transactions and a
`GET_LOCK`. A session is now spared if it has ever logged a write or holds a user lock. One of a writers' pool that has done neither is still closed.

**Tests.** `test_promoted_replica_closes_its_readers_at_the_connection_limit` and `test_promoted_replica_keeps_a_writer_at_the_connection_limit`.
