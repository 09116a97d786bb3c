# A link that failed inside an ack stopped all writes

**Found by** [reading MySQL's source](mysql-ack-receiver.md), and reproduced by an independent test (a model).

**How it showed.** At K=1 with two ackers, a proxy delivered only a part of one ack's TLS record. No write committed for 1.2 s, the gate closed, and 4 writes failed, in 4 of 4 runs.

**Cause.** One thread reads the acks of all replicas, and waits for the rest of that record.

**Fix.** If commits have made no progress for 0.2 s and that thread is reading, the agent sends it SIGALRM until the read fails. MySQL then stops polling that socket.
The longest stall was 0.2 and 0.3 s in two runs, and no write failed.

**Cost.** MySQL ignores that replica's acks until any acker connects or leaves, even if the rest of the record arrives. The agent therefore interrupts only while it has a spare acker.
It does not end that replica's session instead, because the server does not show which socket it reads.

**Test.** `test_partial_ack_does_not_block_the_acks_of_another` in `tests/conformance/test_mysql_ack_receiver.py`, on 8.4 and 9.6
