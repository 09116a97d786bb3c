# Three wrong details of the status

**Found by** the lab's campaigns and the multi-zone runs.

**How it showed.** A lost replica whose successor was queued was still to be "replaced after replace_after". A starting
replica showed a password rotation that had long ended. The log size of a stopped instance included its redo.

**Cause.** The next action was a fixed text. A server confirms its passwords after each start, and that wait preceded the
catch-up. Everything on a log volume counted as log.

**Fix.** The next action says when the replacement has begun. After a rotation's last phase, a replica that is not ready
shows its catch-up. Logs are measured by their base names. A controller that skips events of a shared revision needs no fix:
0.4.0 already numbers them.

**Cost.** None.

**Test.** `tests/protocol/test_status_reasons.py`, `tests/agent/test_stopped_disk_usage.py`
