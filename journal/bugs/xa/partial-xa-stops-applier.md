# A partial XA transaction stopped every applier

**Found by** two independent tests, of failovers and of clients' histories (models).

**Symptoms.** After 4 s of packet loss, or a password rotation, appliers failed with error 1399 at every retry, and kept acking. When the
primary was lost, 1,500 writes were only in relay logs, and `failover --accept-data-loss` blocked too.

**Cause.** After a reconnection the coordinator ends a partly received transaction with a plain `ROLLBACK`, which XA rejects. 8.4.2 and 9.6.0 both do.

| Option | Result |
|---|---|
| Discard the relay log | It needs a source, and the relay log can be the only copy. |
| Apply without workers | It passes on 8.4.2, but 9.6.0 has no such mode. |
| Set `RELAY_LOG_POS` | It excludes `SOURCE_AUTO_POSITION`, and restoring that deletes the relay log, also with `relay_log_purge = OFF`. Acks would stop until the backlog is applied. |
| Cut the part from its file | **Chosen.** A reconnection begins a new file, so the part is the end of a closed one. |

**Fix.** Before it restarts an applier that has this error, the driver truncates each such file at the transaction's GTID event. It does so only
if the transaction begins with `XA START`, has no prepare event, reaches the exact end of the file, and does not continue in the next.

A fenced applier that has failed twice at one transaction, for any cause, is now reported like a damaged relay log. Accepted data loss can
therefore abandon its backlog under the existing rule, which names the loss and keeps the files.

**Cost.** The applier shows the error until its next restart, after at most 5 s.

**Tests.** `test_mysql_partial_transactions.py` and `scenarios/test_mysql_failed_backlog.py`.
