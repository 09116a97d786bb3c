# Whether the regression tests of 0.4.0 can fail

A model that had written none of them disabled each fix in a copy of the tree, mostly by an early return or a reverted hunk, and ran that fault's test once.

| Area | Disabled | Result |
|---|---|---|
| Lost writes | The shutdown guard, the block on omitted data, the own keyring, the tail decision, the drain's accounts, HAProxy's deposed servers, both rollout estimates, the loss bound, the foreign key warning | All failed. [The SIGTERM scenario](systemd-shutdown.md#the-scenario-passed-without-the-guard) needed a second variant for that. The HAProxy test hangs in a login until the suite's timeout of 600 s. |
| Outages | The election by logs, the denied acker, the restart's drain, the last errant acker, the MEMORY table, the repair of all appliers, the stop timeout, the deposed primary's return, the isolated primary | All failed. Only the scenario covers the drain's wait for writers; `test_reader_drain.py` passes without it. |
| Restored scenarios | The wait for a newer hold, the position file, the restart after a discard | All failed. |
| Resizes | The redo capacity, the XA deadlock, the recipient's options, the flush at a shutdown, the donor's keys, the silent donor, the requested host, the completion beside a repair, the reuse in the primary's zone, the compressed tail | All failed. Reuse that considers only the declared K passes its tests. |
| Operators | The dashboard of 0.3.0, the commit histogram, the health of a new replica, the report's change, `hold --wait` | All failed. No test parsed a fleet file with `binlog_encryption`, and now one does. |
