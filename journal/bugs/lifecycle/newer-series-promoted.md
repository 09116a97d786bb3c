# MySQL 9.6 was promoted over a primary that stayed on 8.4

**Found by** an independent test of recovery, and one of the operator's tools (a model).

**Symptom.** It happened in `restart` with an adopted primary, and in a `switchover` while `restart` was blocked. The cluster was then `ready`.

**Cause.** The check of the primary's next version skipped adopted servers, whose stored program also had its links resolved. Any switchover assumed that a pending restart would upgrade the primary.

**Fix.** An adoption keeps the link. The agent reports the version of an adopted server's program, which the check uses. Only the restart's own switchover may promote a newer series.

**Cost.** A server that an earlier release adopted keeps its resolved path, so it blocks the upgrade until it is replaced. The model has no engine versions, and is unchanged.

**Tests.** The first two in `tests/protocol/test_pending_starts.py`, and `test_program_keeps_its_link_and_replica_follows_a_changed_option`.
