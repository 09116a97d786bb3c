# A snapshot from the time of a hung agent matched the other volumes

**Found by** reading the stamp writer (a model).

**Symptom.** While a process held the agent's lock and renewed nothing, the stamp stayed the same for the 120 s of the test. One
volume could then return to any snapshot from that time unnoticed.

**Cause.** The stamp writer left the renewals to any agent that held its lock.

**Fix.** It ignores that lock after two intervals without a renewal by the agent, and until the next one. It does not for an instance that is
being stopped, whose fingerprint a late stamp would void.

**Open.** A snapshot that is newer than the last stamp still matches: a second, or up to 3 s when the agent has just hung. Only MySQL
could stamp every commit. An agent that is suspended inside a renewal holds the directory's lock, which the writer must respect.

**Failed attempt.** InnoDB's system tablespace has a field for a binary log position, which could serve as that stamp. On MySQL 8.4, `ibdata1` held no log name
after a crash, a recovery and a clean shutdown, in three cases. In one the data directory had returned to a snapshot: it had 3 of 5 rows, and all 5 GTIDs.

**Cost.** The writer reads the stamp and the state file every second.

**Test.** `tests/mysql/test_stamp_writer.py`. The last test of `tests/mysql/test_log_directories.py` shows the open window (`xfail`).

**Later.** Partly superseded by [a later decision](../../decisions/innodb-gtids-after-a-crash.md).
