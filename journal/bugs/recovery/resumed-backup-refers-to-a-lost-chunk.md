# A resumed backup referred to a chunk that the bucket had lost

**Found by** the scenario `lost_object` of `tests/independent` (a model), whose bucket confirms one PUT without storing it.

**Symptom.** The first attempt failed, correctly, because its chunk 1 did not exist. The second attempt completed, and the status showed a backup. Its restore was `blocked` (`restore_failed`) by the same chunk.

**Cause.** A resumed attempt omits the pages that any index lists, and the lost chunk's index existed. The check before the manifest covers only the chunks of the last attempt.

**Fix.** An attempt ignores each index whose chunk is not listed, and so stores those pages again.

**Remaining.** Only a restore finds an earlier attempt's chunk that disappears after that listing, as for any object of a complete backup.

**Test.** `tests/backup/test_chunks.py`, and that scenario, which now requires the restore to succeed.
