# Replicas served old rows after a switchover

**Found by** independent tests of the clients' history and of clients (models).

**Symptom.** A replica served rows that were 30 to 55 s old. It was isolated together with the old primary, or had no agent.

**Cause.** A switchover fences no acker, so the isolated replica kept renewing the old primary's lease, and took that lease as proof that it
was current. A replica without an agent is never attached to the new primary, and nothing ended its readers' sessions.

**Fix.** Grants no longer renew the lease of a primary that has been read-only for 5 s, when the switchover has either finished or been rolled back.
The manifest also lists the unhealthy replicas that the primary does not admit, and its agent closes their gates over the network after 3 s.
The first version listed the former primary too, which is unhealthy until it has attached, and so ended the sessions of every switchover.

**What stays.** The isolated pair serves for about 9 s. An agent that fails just after a
promotion is covered only when that replica is denied. The closure needs the account `ackctl_fence`, which an adopted replica lacks until it has been a primary.

**Cost.** Replicas refuse readers while the primary stays read-only for long: without a controller in the middle of a switchover, or in `awaiting_floor`.

**Later.** They now [keep serving while a controller answers](../../decisions/closed-gate.md).

**Test.** `tests/agent/test_stale_readers.py`. A test in `test_gate_policy.py` required the endless lease, and now requires its end.
