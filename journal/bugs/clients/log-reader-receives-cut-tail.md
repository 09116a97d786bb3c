# A log reader receives commits that a failover discards

**Found by** an independent test of the clients (a model). [Failover marks](../../decisions/failover-marks.md) have since closed it.

**Symptoms.** 8 of 3,589 transactions that a reader had got from an isolated primary were absent from the cluster. It resumed on the successor without an error.

**Cause.** MySQL sends a transaction to every dump thread before its acks. The successor accepts a reader that has further GTIDs of another server.

**Attempt.** On 8.4.2, adding the discarded GTIDs to the successor's `gtid_purged` gave that reader no error either. It would only refuse the readers that lack them.
Keeping readers off the primary would not help, because a replica also logs a commit before it has K acks.

**Second attempt**, with `mysqlbinlog` on 8.4.2 and 9.6.0. MySQL makes two checks of a reader's set, and neither selects the affected readers:

| Variant | Result |
|---|---|
| The extra GTIDs have another UUID | Accepted |
| They have the server's UUID, as if the successor took over that UUID | Refused only until the server has committed as many, which the reader would then skip |
| The successor adds an unused GTID to `gtid_purged` | Every reader is refused, also one without a discarded commit |

The last variant would stop all change data capture at each failover. A fix needs a proxy that withholds commits until they have their acks.

**Test.** `test_log_reader_with_a_discarded_commit_gets_an_error_from_the_successor`
