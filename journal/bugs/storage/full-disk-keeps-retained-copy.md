# A full disk never freed its retained copy

**Found by** an independent test of clones (a model).

**Symptom.** With no free block, the ordered deletion of a retained copy never began.

**Cause.** The agent stores an order before it acts, and that needed a new file.

**Fix.** A stopped copy has a preallocated `state.reserve`, which the agent overwrites in place and renames. If the trash directory cannot be written, it deletes in place.
A copy-on-write file system can still refuse that write.

**Cost.** A few KiB for each stopped copy.

**Tests.** `tests/agent/test_storage_faults.py`.
