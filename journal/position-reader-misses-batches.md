# A log reader that resumes by position missed batched transactions

**Found by** an independent test (a model), as a lead from [the fix for GTID readers](log-readers-miss-batches.md).

**Symptoms.** `mysqlbinlog` with a file and position from before a replica's batches got the later transactions, none of the batched ones, and no error, on 8.4 and 9.6.

**Cause.** MySQL compares `gtid_purged` only with a reader's GTID set. Nothing in the log itself showed the gap.

**Fix.** After a run that has committed a batch, the agent rotates the log and removes the last byte of the closed file's `Rotate` event. A dump thread sends
every earlier transaction and then error 1236. A reader whose GTID set has the batches starts in a later file. `.ackctl-batches` in the data directory has
`gtid_executed` from before the run, so the next connection does this after a crash of the agent or the server.

| Rejected | Why |
|---|---|
| Log an anonymous transaction, which a dump thread refuses | Tried. It needs `gtid_mode = ON_PERMISSIVE`, which `replicate_same_server_id` forbids (error 3111). |
| Purge the files before the gap | Not built. It deletes history for point-in-time recovery and errant transactions before their export. A backup lock or a reader prevents it, and a rolling restart could no longer tell which log to keep whole. |

**Cost.** One more log file for each run. A tool that reads the closed file reports a truncated last event. A replica or reader that has the batches but lacks
an earlier transaction of that log gets the error once, after that transaction.

**Limit.** A reader with `CONNECTION_ADMIN` can pass between the rotation and the truncation. The agent repeats both if it then finds a new reader, up to five times.
It misses one that also disconnects in those milliseconds.

**Test.** `test_mysql_log_gap.py`.

**A regression**, found by an independent test of this fix (a model): the export of errant transactions took the truncated event for a failure and retried forever, if any GTID was in no log.
It now reports those GTIDs as missing, which keeps the copy (`test_export_passes_a_gap_and_names_the_batched_transactions`).
