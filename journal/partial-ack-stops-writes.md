# A link that failed inside an ack stopped all writes

**Found by** [reading MySQL's source](mysql-ack-receiver.md), and reproduced by an independent test (a model).

**How it showed.** At K=1 with two ackers, a proxy delivered only a part of one ack's TLS record. No write committed for 1.2 s, the gate closed, and 4 writes failed, in 4 of 4 runs.

**Cause.** One thread reads the acks of all replicas, and waits for the rest of that record.

**Fix.** If commits have made no progress for 0.2 s and that thread is reading, the agent sends it SIGALRM until the read fails. MySQL then stops polling that socket.
The longest stall was 0.2 and 0.3 s in two runs, and no write failed.

**Regression.** MySQL then ignored that replica's acks until any acker connected or left. A review (a model) delayed one ack of each replica, 10 s apart, and writes stopped for 60 s.
After each interrupt the agent now starts and closes a semi-sync dump of its own, which makes MySQL poll every acker again. That dump sends no ack, and its start position precedes every commit.
No further interrupt happens before it. Ending a replica's session would have the same effect, but the server does not show which socket it reads, so that could end the only working acker.

**Cost.** The error log shows that dump. The agent interrupts only while it has a spare acker.

**Tests.** `test_partial_ack_does_not_block_the_acks_of_another` and `test_replica_whose_ack_was_interrupted_replaces_an_acker_that_hangs` in `tests/conformance/test_mysql_ack_receiver.py`
