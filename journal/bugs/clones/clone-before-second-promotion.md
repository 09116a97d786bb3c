# A needless clone started between two promotions

**Found by** `test_candidate_whose_log_serves_the_lagging_replica_takes_the_writes[mysql]`, which once started a clone.

**Cause.** The primary can die after sending its last transaction only to the replica whose log is purged. That replica is
rightly promoted, and hands over once the one with the log has received that transaction. In between, the planner found the
lagging replica behind the log and began its rebuild. The model's test of this case had no free host, so it could not see that.
The failed run's events were not kept, so this is the cause that the model reproduces.

A second path follows from the code: the election valued a clone by its copy time alone, which for a small cluster is less than the wait for a backlog.

**Fix.** For up to 30 s after a promotion, no instance is added while the gate is closed and such a replica catches up. A clone costs at least 5 s in an election.

**Cost.** If that replica does not catch up, the rebuild starts up to 30 s later.

**Test.** `tests/model/test_successor_choice.py`.
