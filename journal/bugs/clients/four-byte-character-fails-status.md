# A client's statement with an emoji made a MySQL 9 server unresponsive

**Found by** an independent test of the clients (a model), on MySQL 9.6.

**Symptom.** While any statement contained a 4-byte character, every status read failed. A primary was reported as unresponsive, and a replica stopped acking.

**Cause.** 9.6 fails a read of `information_schema.processlist` or `innodb_trx` with error 3854 if it cannot convert any thread's statement to utf8mb3. Bytes that are
invalid in the client's character set, such as a binary literal, do the same. 8.4 answers. No other table that the agent reads failed with such text in
statements, XIDs, savepoints, user variables, keys, definitions or the names of pending logins.

**Fix.** Both tables are still read first, so 8.4 runs the same queries as before. After error 3854:

- `Session.query_processlist` reads `SHOW PROCESSLIST`, sends the rows back as JSON, and runs the same query on a `JSON_TABLE` with the same collation.
  Every condition and join therefore keeps its meaning, and a batch keeps the order of its reads. With `performance_schema_show_processlist` that statement could omit threads, so the agent turns it off.
- `query_transactions` derives the transactions that wait for rows from `performance_schema.data_lock_waits`.

**Rejected.** `performance_schema.threads` and `processlist` can omit threads, and the gate must see all. `DO`, `SET` and `CREATE TABLE ... IGNORE SELECT` fail like `SELECT`.

**Cost.** Only on 9.x, and only while such a statement runs. Medians of 11 calls in ms, on an overloaded machine:

| Sessions | `list_threads` | With an emoji | Status read | With an emoji |
|---|---|---|---|---|
| 100 | 0.8 | 2.8 | 6 | 9 |
| 1,000 | 5.6 | 19 | 14 | 27 |
| 4,000 | 22 | 90 | 32 | 68 |

A closure of the gate with 2,000 sessions took 1.2 to 1.3 s, against 0.8 to 1.8 s. A condition on statement text receives every running statement whole, but
[keeps only its start](../acks/comment-hides-a-running-statement.md).
The first fix read `data_locks`, which scans every locked row. An independent test (a model) showed that 4 million such rows rolled back 6 of 6 switchovers.
With 2 million, that read took 4.4 to 5 s, and `data_lock_waits` 1 ms with one waiter, 24 ms with 200 and 0.4 s with 900. The latter does not name the thread that has inserted a row,
so a demotion's deadlock over such a row ends only with the general check after 0.5 s.

**Test.** `tests/conformance/test_mysql_client_text.py` and `test_mysql_transaction_text.py`. With the `JSON_TABLE` forced for every read, 64 tests of the gate, sessions, acks and XA passed on 9.6.
