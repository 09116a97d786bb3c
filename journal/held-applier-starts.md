# The agent started the applier of a held replica

**Found by** an independent test of the clients (a model).

**How it showed.** A backup ran `STOP REPLICA` on a held replica, or stopped only the applier and the link to the primary then failed for 8 s.
The replica applied 700 to 1,400 rows under the backup, whose data no longer matched its recorded position. The status still said `held`.

**Cause.** Only the repair of a stopped applier knew of the hold. Every restart of the receiver went through `set_source`, which also starts the applier.

**Fix.** On a held replica the agent restarts only the receiver, as long as the source is the same and the server has not restarted.
That alone still failed in the partition. The planner detached the disconnected acker, which fences it as a failover does, and the catch-up's proxy is a change of the source.
A held acker now stays attached while its agent answers and commits do not need its replacement, and gets no new proxy.

**Cost.** The receiver of a held replica is not paced.

**What remains.** MySQL deletes the relay log if the source changes under a stopped applier. A replica that was already in a paced catch-up when its hold began
therefore starts its applier when it leaves the proxy.

**Test.** `test_restart_of_the_receiver_leaves_the_applier_stopped` in `tests/agent/test_mysql_hold.py`, and `tests/protocol/test_held_acker.py`
