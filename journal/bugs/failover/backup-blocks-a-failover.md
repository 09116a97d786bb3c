# A backup of the primary blocked a later failover

**Found by** an independent test of suspected faults (a model).

**Symptom.** An acker was lost during a backup of the primary. When the primary failed 40 s later, the failover blocked, although the other replica had every write.

**Cause.** The backup lock blocks account statements, so the agent deferred the denial, and the lost acker stayed in `ack_set`.

**Fix.** The agent ends the backup once a replica that it must deny has been disconnected or silent for 3 s. A resize of healthy replicas still waits.

**Cost.** That backup fails. The agent cannot tell an acker from another replica, so the denial of any failed one ends it.

**Test.** `test_backup_ends_when_a_lost_acker_must_be_denied`.
