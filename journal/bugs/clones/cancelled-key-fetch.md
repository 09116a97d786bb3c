# A cancelled key fetch left a clone on its donor

**Found by** cancelling fetches at random times under DDL. After one of 46 cancellations, three `ALTER` statements stayed in `Waiting for clone PAGE_COPY state`, and the donor logged that it would wait 30 minutes for the recipient.

**Cause.** A timeout or SIGTERM that arrived while the fetch closed its connections skipped the `KILL` of the donor's session. Only the controller's abort of an abandoned clone, or the next clone, then ended it.

**Fix.** The commands on the ACK connection run in order in tasks that no cancellation reaches. A cancelled caller waits 1 s for them, so a suspended donor still cannot block a relay's exit.

**Test.** `tests/mysql/test_cancelled_key_fetch.py` cancels the fetch in each of its commands. It failed at index 10.

**Open.** In 2 of 128 cancellations on 8.4, and none of 63 on 9.6, the donor then refused clones (`failed to abort idle clone`) for 15 s and 65 s. In the one log that was kept, the `KILL` arrived as the file stage began.
Each later step of three sessions' DDL waited 5 s in `Waiting for clone state transition`, which presumably kept the aborted clone pinned. It ended when the DDL did. No complete fetch caused it.
