# An unsynced copy was trusted after it had lost redo

**Found by** an independent test of the catch-up (a model).

**Symptom.** A replica had GTIDs without their rows, and a switchover lost them. Its redo volume had failed under a running agent, or its former service had started it after a power loss.

**Cause.** The agent trusted the marker of an unsynced copy once it had seen any process run on it, for as long as the agent lived.

**Fix.** The agent stores the boot ID, PID and start time of each process that it has started or checked. Another process on an unverified marker is killed, and the copy is
`wiped`. The trust also ends when a volume is absent, a stamp cannot be written, or InnoDB logs an error.
The lab's power loss still drops only relay logs, so the tests check the agent's decision and not the rows.

**Cost.** Such a copy is cloned again even if it has lost nothing.

**Tests.** `tests/agent/test_storage_faults.py`.
