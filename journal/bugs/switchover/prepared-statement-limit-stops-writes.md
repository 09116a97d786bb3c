# A reader's prepared statements stopped all writes in a switchover

**Found by** an independent test of the primary's fixes (a model).

**Symptom.** A reader had reached `max_prepared_stmt_count` on the target. After the promotion no replica could attach, and nothing was rolled back.

**Cause.** [Account statements on a read-only server](../acks/definer-writes-on-a-read-only-server.md) use `PREPARE`. Their failure in the preparation did not
hold the switchover back, because the agent confirmed its version without a blocker.

**Fix.** The driver raises the limit while the statements run. The agent reports any failed preparation as `preparation_error`, and the planner
then takes another target or gives up after 30 s. `skip-wait` does not override that: it ends the target's lock holders, and the preparation follows.

**Cost.** Clients can exceed the limit during an account change.

**Tests.** `test_account_change_succeeds_at_the_prepared_statement_limit`, `tests/agent/test_preparation.py` and `tests/protocol/test_unprepared_target.py`.
