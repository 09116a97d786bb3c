# After a power loss, a replica's channel never started again

**Found by** an independent test of the core (a model).

**Symptom.** A replica lost power seconds after a restart. Every `START REPLICA` then failed with error 1872, and the intact copy waited for `replace_after` and a clone. With both replicas hit, writes stopped.

**Cause.** MySQL's start deletes the last relay log files if they have no complete transaction, also the one that the applier had reached. The agent replaced a relay log only after an error in reading it.

**Fix.** That failure, error 13124 in the channel's status, counts as a damaged relay log too, under the same conditions. The original case now stops writes for 4.4 s.

**Test.** `test_relay_log_is_replaceable_if_the_appliers_file_is_missing`, on 8.4 and 9.
