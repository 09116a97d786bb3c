# An acker that was rolled back without its agent still counted

**Found by** an independent test of suspected faults (a model).

**Symptom.** With its agent down for under 30 s, an acker was rolled back in place to a snapshot from after the last poll. The
primary's host failed too, and the failover silently lost 100 acknowledged writes.

**Cause.** A new agent continued the log of a process that had ended without it, if the last poll was at most 30 s old.

**Fix.** A log is continued only if the same agent has seen the exit, and has not found the files missing since.

**Cost.** If ackers crash together with their agents, and the primary's host is lost before the next barrier, the failover
blocks although nothing is lost. That takes more than K failures.

**Still open.** A rollback of a mounted volume between two polls of a running agent [cannot be told from a crash](../../decisions/log-continuity.md#limits-that-stay).

**Tests.** `tests/model/test_unobserved_copies.py`, `tests/agent/test_log_continuity.py`.
