# A reconnection of the only acker stalled commits for 1 s

**Found by** CI, in which `test_release_fails_no_write` failed 6 writes with one replica.

**How it showed.** In 14 of 22 releases with one replica the longest stall was 1.00 to 1.04 s. `commit_timeout` is 1 s, so a few such stalls close the gate.
A repetition under load logged that closure, with 8 failed writes. A password rotation and a short loss of the link reconnect in the same way.

**Cause.** MySQL's ack receiver drops a socket that has ended, and polls the others with a timeout of 1 s. It adds a new connection only after that poll.
With a second acker, the ack of the agent's next marker ends the poll. With one, nothing does.

**Fix.** While commits wait and none has completed since a new dump connection appeared, the agent ends the poll with SIGALRM at each status read, unless the thread is reading.

That left the stall in 12 of 42 releases, some with two ackers. The release became final before the last acker had acked on its new connection, and a released server's agent writes no marker and sends no signal.
The release now waits for a barrier after the last reconnection too.

**Cost.** One more barrier in a release. Commits still wait for the agent's next two polls. Without an agent, the stall is MySQL's 1 s, and no gate closes.

**Tests.** `tests/conformance/test_mysql_reconnected_acker.py`, and `test_release_is_final_only_after_a_commit_that_follows_the_last_reconnection`.
