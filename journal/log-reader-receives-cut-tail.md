# A log reader receives commits that a failover discards

**Found by** an independent test of the clients (a model). **It is open.**

**Symptoms.** 8 of 3,589 transactions that a reader had got from an isolated primary were absent from the cluster. It resumed on the successor without an error.

**Cause.** MySQL sends a transaction to every dump thread before its acks. The successor accepts a reader that has further GTIDs of another server.

**Attempt.** On 8.4.2, adding the discarded GTIDs to the successor's `gtid_purged` gave that reader no error either. It would only refuse the readers that lack them.
Keeping readers off the primary would not help, because a replica also logs a commit before it has K acks.

**Test.** `test_log_reader_with_a_discarded_commit_gets_an_error_from_the_successor` is expected to fail.
