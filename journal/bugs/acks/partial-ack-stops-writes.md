# A link that failed inside an ack stopped all writes

**Found by** [reading MySQL's source](../../decisions/mysql-ack-receiver.md), and reproduced by an independent test (a model).

**How it showed.** At K=1 with two ackers, a proxy delivered only a part of one ack's TLS record. No write committed for 1.2 s, the gate closed, and 4 writes failed, in 4 of 4 runs.

**Cause.** One thread reads the acks of all replicas, and waits for the rest of that record.

**Fix.** If commits have made no progress for 0.2 s and that thread is reading, the agent sends it SIGALRM until the read fails. MySQL then stops polling that socket.
The longest stall was 0.2 and 0.3 s in two runs, and no write failed.

**Regression.** MySQL then ignored that replica's acks until any acker connected or left. A review (a model) delayed one ack of each replica, 10 s apart, and writes stopped for 60 s.
After each interrupt the agent now starts and closes a semi-sync dump of its own, which makes MySQL poll every acker again. That dump sends no ack, and its start position precedes every commit.
No further interrupt happens before its login. Ending a replica's session would have the same effect, but the server does not show which socket it reads, so that could end the only working acker.

**Second regression.** A link that delayed the end of every ack by 0.3 s blocked the thread again after each refresh. An independent test (a model) measured 25 instead of 272 writes/s.
The agent now refreshes at most every 3 s, or as soon as commits stall. It logs in for that refresh at once, because an account statement that waits for acks would block a later login.

**Failed attempt.** Refreshing at each stall before the next interrupt kept the loop alive in 4 of 8 runs. The dump exits only at a later commit, and that exit undid the interrupt.
A stall in a read is now interrupted first, and only a stall that outlasts the interrupt causes a refresh.

**Third regression.** An agent that was killed before its deferred refresh left MySQL ignoring the replica, so writes stopped once another acker hung. The agent now creates `ack-read-interrupted`
in the runtime directory before an interrupt, and each later connection to that instance refreshes if semi-sync is on. If the volume refuses or delays that file, the interrupt happens anyway.
A refresh at every connection would need no file, but its dump counts among MySQL's semi-sync clients until the next commit, which every restart of an agent would then risk.

**Cost.** Such a link still stalls commits for 0.3 s once or twice every 3 s: the rate fell from 290 to 194 and from 310 to 247 writes/s.
The error log shows the dump. The agent interrupts only while it has a spare acker.

**Tests.** `test_partial_ack_does_not_block_the_acks_of_another`, `test_acker_that_blocks_reads_repeatedly_is_ignored_until_commits_need_it` and `test_replica_whose_ack_was_interrupted_replaces_an_acker_that_hangs` in `tests/conformance/test_mysql_ack_receiver.py`,
which also covers the killed agent. `test_partial_ack_delays_no_commit` shows the remaining stall, and is expected to fail.
