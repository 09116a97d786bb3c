# The command of a released server ran a newer MySQL

**Found by** an independent test of the operator's tools (a model).

**How it showed.** A cluster that ran 8.4 was released from hosts whose `mysqld_path` led to 9.6. After a crash, the reported command gave the primary a DDL's GTID without its procedure.

**Cause.** The command names the installed program, and only the agent's own start has a recovery run.

**Fix.** The release is blocked (`release_needs_upgrade`) while a member's next start would run another version. Naming the running program would not do, because an upgrade in place removes it.

**Cost.** Such a cluster needs a `restart` first, also for a patch release. A program that changes in the last seconds of the release, or after it, is not detected.

**Test.** `test_release_needs_the_restart_that_upgrades_mysql` in `tests/protocol/test_pending_starts.py`
