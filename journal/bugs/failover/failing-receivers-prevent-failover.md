# Receivers that failed at each retry prevented the failover

**Found by** independent tests of the clients and of the core (models).

**How it showed.** An `UPDATE` of a 560 MB row logged an event of over 1 GiB, which no dump thread sends. The gate stayed closed,
the replicas started and stopped acking in turn, and no failover began. A [damaged log](../storage/full-disk-damages-binary-log.md) had the same effect.

**Cause.** Each retry of a receiver counted as connected until its error arrived, which restarted the 5 s of `planner/isolation.py`.
`ReceiverProgress` forgot its count whenever the receiver stopped.

**Fix.** A receiver that errors have stopped twice since its last transaction is reported as disconnected during its retries too.
That ends with a received transaction, another source, or 3 s of a connection that does not stall. In the same test the failover began 3.7 s after the gate had closed.

**Cost.** After two such errors, an idle replica counts as connected up to 3 s later. The old primary needs a clone, and `mysqlbinlog` cannot export that event.

**Test.** `tests/agent/test_failing_receiver.py`
