# Drains ended the wrong sessions

**Found by** an independent test of clients (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A removal ended readers in a transaction. | The check before each `KILL` looked only for a running statement. | It looks for a transaction too. One that begins between that check and the `KILL` still ends. |
| A lag drain killed a running statement under `READ COMMITTED`. | Only autocommit statements and snapshots were spared. | Every statement that precedes the drain is spared. |
| A kept session stayed open after its refused write. | Later reads evicted the refusal from the statement history. | The agent also compares each session's count of failed writes between two polls. |
| The same if its transactions began with `SELECT ... FOR UPDATE`: up to 47 of them failed in a row. | Only failures of DML were counted. | Those of `SELECT`, `DO`, `SET` and `LOCK TABLES` count too, so a kept session that fails one for another cause also reconnects. |
| The same with `START TRANSACTION READ WRITE`: up to 140 transactions failed in a row, for 41 s. DDL was missed too. | The counted kinds of statement were a list, which was incomplete again. | Every failure counts, except that of a `SHOW` and a syntax error. |
| The same after a restart of the agent. | The drain existed only in memory. | `state.json` stores its timeout. |

A first refusal can still go unnoticed, if it precedes the first count and leaves the history. The next one ends the session.

**Cost.** The counts take at most a tenth of the time while kept sessions exist. After its restart, an agent takes every session of a former primary
that is still draining for a kept one.

**Test.** `test_refused_lock_counts_as_a_failed_write`, `test_refusal_of_any_statement_counts_as_a_failed_write`, `tests/conformance/test_mysql_client_sessions.py` and `tests/scenarios/test_mysql_kept_sessions.py`.
