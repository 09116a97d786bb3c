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

**A race in that fix.** A reader with `CONNECTION_ADMIN` could pass between the rotation and the truncation. The agent repeated both if it then found a new reader, which
missed one that had also disconnected. It now sets `server_id = 0`, at which MySQL refuses every new dump, then kills the running dumps, rotates, truncates and restores the ID.
`.ackctl-batches` also has that ID, so after a crash of the agent dumps stay refused until the next one has finished.
Hiding or damaging the open file before the rotation was not built, because a crash would then leave a log with which MySQL cannot start.

A reader that connects in those milliseconds gets error 1236 even if it needs no batch. The first events of the new file have server ID 0, and so have the statements of
an administrator's session that has logged in meanwhile.

**Tests.** `test_mysql_log_gap.py`. `test_reader_that_connects_before_the_truncation_gets_an_error` shows the race: without the fix `mysqlbinlog` ends with no error, on 8.4 and 9.6.

**A regression**, found by an independent test of this fix (a model): the export of errant transactions took the truncated event for a failure and retried forever, if any GTID was in no log.
It now reports those GTIDs as missing, which keeps the copy (`test_export_passes_a_gap_and_names_the_batched_transactions`).
