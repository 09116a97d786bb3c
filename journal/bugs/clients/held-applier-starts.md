# The agent started the applier of a held replica

**Found by** an independent test of the clients (a model).

**How it showed.** A backup ran `STOP REPLICA` on a held replica, or stopped only the applier and the link to the primary then failed for 8 s.
The replica applied 700 to 1,400 rows under the backup, whose data no longer matched its recorded position. The status still said `held`.

**Cause.** Only the repair of a stopped applier knew of the hold. Every restart of the receiver went through `set_source`, which also starts the applier.

**Fix.** On a held replica the agent restarts only the receiver, as long as the source is the same and the server has not restarted.
That alone still failed in the partition. The planner detached the disconnected acker, which fences it as a failover does, and the catch-up's proxy is a change of the source.
A held acker now stays attached while its agent answers and commits do not need its replacement, and gets no new proxy.

**Cost.** The receiver of a held replica is not paced.

## Starts that cannot be avoided

**Found by** a later independent test of the clients (a model).

**How it showed.** A held replica hung for 6 s, or lost its link while K needed it. The planner detached it, and it applied about 1,000 rows while the status said `held`.
A hold that began in a paced catch-up did the same when it left the proxy, because MySQL deletes the relay log if the source changes under a stopped applier.

**Fix.** A replica leaves the proxy and its batches before it confirms a hold. Every other start of a stopped applier passes `set_source` or is a new process.
There the agent first stores and reports `is_hold_ended` (event `hold_ended`), and the planner then drops the hold.

**Rejected.** A fenced replica could keep its applier stopped until a failover ends the hold. Its agent cannot tell a detachment from a failover, and a controller of 0.4 ends no hold,
so a failover could wait for hours. Ending every hold at a detachment would let a removal interrupt a backup that never stopped the applier.

**Cost.** A hold ends the pacing of a catch-up, and a restart of the server ends a hold.
A `STOP REPLICA` that completes between the agent's check and its change of the source is still undone without the event.

**Tests.** `tests/agent/test_mysql_hold.py` and `tests/protocol/test_held_acker.py`. [Strict holds](../../decisions/strict-holds.md) later removed most of these starts.
