# An agent's restart reset the lag of a stopped applier

**Found by** an independent test of the clients (a model).

**How it showed.** A held replica's applier had been stopped for 55 s when its agent restarted. The status gave a lag of 0.35 s, and the replica served rows
that were over 70 s old beside a replica with a lag of 20 s.

**Cause.** With no transaction in progress, the lag counted from the agent's first sight of the backlog, which was only in memory.

**Fix.** It counts from the later of the applier's last transaction and the agent's last read without a backlog, or else from the server's start.
The commit time of the next transaction would be exact, but only the relay log has it, which can be encrypted.

**Cost.** If the cluster was idle before the stop, a restarted agent adds that idle time to the lag, until the applier runs again.

**Test.** `test_lag_continues_after_a_restart_of_the_agent` in `tests/agent/test_mysql_hold.py`
