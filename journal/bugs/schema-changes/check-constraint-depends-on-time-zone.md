# A CHECK constraint stops every applier (open)

**Found by** an independent test of the clients (a model).

**Symptom.** A session in another time zone inserted a row under `CHECK (expires_at > created_at)`, with a `DATETIME` and a `TIMESTAMP`. Every applier stopped with error 3819, and a failover blocked.

**Cause.** The applier evaluates the constraint again, and [the log often lacks the time zone](generated-column-depends-on-time-zone.md).

**Attempts.** On 8.4 the error stayed with an empty `sql_mode` and with `replica_exec_mode = IDEMPOTENT`. `SET GLOBAL time_zone` with the writer's zone applied the row. The agent does not know that zone,
and a guess could change generated values. `NOT ENFORCED` on replicas alone would need a check of the whole table at each promotion.

**Mitigation.** The status names such tables beforehand, unless the constraint only compares two `TIMESTAMP` columns. The manual repair is documented.

**Test.** `tests/conformance/test_mysql_check_constraints.py`, whose second case is expected to fail.

**Later.** Partly superseded by [a later decision](../../decisions/refusing-diverging-ddl.md).
