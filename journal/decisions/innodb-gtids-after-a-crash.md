# Finding an older data volume by InnoDB's own GTIDs

**Problem.** [The stamps](log-volumes.md) miss a snapshot from the last seconds before a failure. With such a data volume and the current binary log,
MySQL starts with every GTID and without the rows. InnoDB stores each GTID in its undo log, but a regular start adds those of the binary log before anyone can read them.

| Option | Result |
|---|---|
| One start with `--skip-log-bin`, and a replay of the rest from the server's own log | Worked as a prototype. That start rolls back the prepared transactions, so every ordinary crash would depend on the replay, and `mysqlbinlog` cannot read an encrypted file. |
| The log position in InnoDB's system page | Not tried. As far as I know, InnoDB updates it only during a clone. |
| A recovery with the log that aborts before it adds the GTIDs, and then a start without the log (chosen) | MySQL's own recovery decides every transaction, and ackctl writes no data. |

The first run has `log_bin = /dev/null/binlog` and the real files in its index. It recovers, cannot create its next file, and shuts down cleanly. On a small server it
took 1.9 to 2.5 s and the second run 1.7 s. Only a server whose binary log or redo log is outside its data directory pays that, and only after a crash.

InnoDB has no GTID for a transaction that the recovery has committed. In six crashes under 8 writers, on 8.4.2 and 9.6.0, its set lacked exactly as many as the error log
said it had committed: 0 to 8. The check therefore permits that many, and marks the copy as `wiped` at one more.

**Wrong guesses.** I took an XID in the log for proof that InnoDB stores the GTID. Of about 50 kinds of statement, an account statement that changes nothing and `DISABLE KEYS`
have an XID and no stored GTID, which discarded an intact copy in the first test. They are now ignored, so a rollback that loses only account statements goes unnoticed.
The first run also failed on an index with relative names, which MySQL resolves in the directory of `log_bin`. It now gets a copy with absolute ones.

**Intact copies were discarded.** The first version marked a copy as `wiped` whenever it could not explain a GTID. One power loss reaches every member, so that could discard them all.

| Trigger | Cause | Now |
|---|---|---|
| A second power loss during the first run | Its commits are durable, and their count in the error log is not. | The state counts the runs, and a repeated run proves nothing. |
| `ANALYZE TABLE` as the last transaction, with a tagged GTID or a log whose key is on a key server | An unreadable transaction counted as one with rows. | It proves nothing. |
| `ALTER TABLE t DISABLE KEYS, ALGORITHM = INPLACE` | The pattern expected the statement to end after `KEYS`. | Ignored. No other of about 90 statements had an XID without a stored GTID, on 8.4 and 9.6, on a primary or a replica. |

Without a proof, the copy suspects all of its tables, as with a separate redo volume. A search through `SHOW BINLOG EVENTS` could read any log, but must start at the beginning of a file of 1 GB, and was not built.

**An older log volume** needs no check. The server then claims exactly the rows that it has, and reports those that its log lacks as purged.

**A separate redo or undo volume.** A redo log that is newer than the data files skips changes of any page, which no GTID shows. Refusing that layout would break existing
clusters, and a rebuild after each crash would leave no copy after a power loss of all hosts. Such a copy instead suspects all of its tables, and is not promoted until a comparison of the rows has decided. A primary can resume, because it may be the only holder of a write.

**Test.** `test_mysql_volume_rollback.py`.
