# A copy rejoined with a repeated transaction in the wrong order

**Found by** an independent test of the fixes of replicas (a model).

**Symptom.** The primary's host failed during a replay, with one foreign GTID only in its log. The application updated that row on the successor, and
the operator repeated the replay. The former primary then rejoined with the two updates in the other order, and a switchover lost the later one.

**Cause.** A returning copy was compared with the primary's present set. A client can commit a GTID again, so equal sets do not show an equal order.

**Fix.** A failover stores the successor's set as each other copy's `failover_checkpoint`. Until the copy attaches, all that it holds beyond that set is
errant, also after further failovers. The guard checks the field.

**Failed attempt.** The first version set the field before the deposed primary's fence, which cleared it. The guard refused that in random model schedules.

**Cost.** One GTID set in the record for each detached copy. Such a copy is rebuilt even if the order made no difference.

**Three more paths**, each reproduced in the model:

| Path | Fix |
|---|---|
| A recovery of the store forgot the field. | Manifests carry it, and the guard checks that a recovery keeps it. |
| A clone whose end the controller had not seen at the failover had none. | Recipients get it too. It ends once their donors have attached, so a clone that spans two changes of the primary still joins. Until then, a retry waits for the agent to end the previous attempt. |
| After a recovery, any GTID of the primary's UUID counted as proof that a copy was attached, also one of an earlier term. A deposed primary's tail then counted as history. | The copy's position must exceed that of the field. |

Letting every retry wait for the end of the previous attempt delayed clones that no failover concerns, so it was dropped.

**Tests.** `tests/model/test_repeated_gtids.py`.

The first version took any GTID of the primary's UUID as proof that a copy had followed it. An independent test (a model) lost the write again after earlier switchovers,
which keep the UUID. The copy's position must now exceed that of the failover.
