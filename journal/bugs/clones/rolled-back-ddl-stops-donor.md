# A clone under DDL can stop its donor's applier for good (open)

**Found by** an independent test of clones (a model), once, and reproduced twice in about 45 clones on 9.6 with encryption and up to 12 DDL statements a second.

**Symptom.** After the clone, every restart of the donor's applier failed at one transaction: with error 1280 for an `ADD KEY`, with 3185, or with 3030, which only says that another worker has failed.
The donor still acks, and stays `stalled` until it is replaced.

**Cause**, from the log of the case with 1280. The clone blocked the `ADD KEY`, and the agent [broke that deadlock](../../decisions/provisioning.md#the-deadlock-under-xa) by killing a queued worker.
That also fails the earlier workers. The statement was rolled back, but InnoDB still had its index.

**Attempts.** 26 forced rollbacks of five kinds of DDL, with and without a clone, compression, encryption or a purge backlog, left no such state. The further condition is unknown.

| Option | Why it was not built |
|---|---|
| End the clone instead, as for `ALTER TABLESPACE` | In that log the clone blocked the index build from its page copy on, so regular DDL could fail every clone. |
| Restart the donor | Without a spare acker that fails writes, which the stalled applier does not. |

**Test.** `test_end_of_a_queued_worker_rolls_back_no_earlier_ddl` is expected to fail. It shows the rollback, but not the rare state after it.
