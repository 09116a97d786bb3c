# A switchover lost the writes of a stored procedure

**Found by** independent tests of failovers and of clients (models).

**Symptom.** An application called a procedure that root had created, during `ackctl switchover`. Some calls succeeded on the
former primary and never reached the new one. The command exited with 0.

**Cause.** `super_read_only` rejects account statements, so the driver lifted it for each: the allow list, the preparation of a
promotion, password rotation, the donor's privilege, the keyring's repair and adoption. `read_only` checks the definer, and does not
apply to root. Semi-sync was off at those times.

| Option | Outcome |
|---|---|
| Close the gate for each account change | Rejected without building. It ends every session in each switchover and rotation, and does not stop root. |
| Enable semi-sync meanwhile | Rejected without building. The write gets no success, but it is logged, so each switchover under such a load rebuilds a copy. |
| Hold a global read lock meanwhile | Rejected without building. Its owner cannot write either. |
| Run the statements in an applier, which is exempt from `super_read_only` | Chosen. |

**Fix.** `open_local_writer` collects the statements, and runs them as `init_replica` of a temporary channel without a source. The default
channel's applier is no longer paused. Each new connection removes a channel that a crash has left, and restores the two variables.

The first attempt failed with error 1782, because an applier starts without `gtid_next = AUTOMATIC`. With 32 workers the channel's
start took 200 to 530 ms, so it gets one.

Every account can read `init_replica`, so the statements are encrypted, with the channel's password as the key. An account that may read
`mysql.slave_master_info` or other sessions' user variables could still see a password while the channel exists.

Batches still lift `super_read_only`, behind a closed gate on a copy that serves nobody. Only an administrator can log in there.

**Cost.** 17 to 30 ms for each account change on a read-only server, on tmpfs with 8.4 and 9.x, on a busy machine. A switchover has
one such change in its stall, and two without a spare acker. The stall was not measured again.

**Test.** `tests/conformance/test_mysql_read_only.py`.

**Measured stall.** `python -m benchmarks.clients switchover switchover-without-spare` alternated between 82f6450 and 0b4e067 on an idle 32-core machine.
The second commit has the other fixes of the switchover too. No write failed. Each cell has the medians of three runs of 20 switchovers.

| K | 82f6450, ms | 0b4e067, ms |
|---|---|---|
| 1 | 93, 66, 89 | 123, 125, 132 |
| 2 | 116, 115, 135 | 174, 204, 179 |
