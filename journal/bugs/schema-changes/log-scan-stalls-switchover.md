# The scan for renumbered rows stalled a switchover

**Found by** an independent test of recent fixes (a model).

**Symptom.** With 120 MB of small events in the current log and a harmless `ALTER TABLE` every 0.5 s, a switchover stalled writes for 2 to 4.5 s instead of 0.5 s. With 256 MB it was rolled back.

**Cause.** A switchover [waits for the scan](switchover-precedes-the-mark.md), and each scan walked every event from the start of the file, because it knew no other event boundary.

**Fix.** A scan records the first event of each MiB. Later ones start at the last such event before the 16 MiB that they need, if the file still has its header there.

**What remains.** The first scan of a file walks all of it, and later ones walk 17 MiB. A switchover just after an `ALTER TABLE` waits for that.

**Tests.** `tests/conformance/test_mysql_scan_checkpoints.py`.

**Later.** Partly superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
