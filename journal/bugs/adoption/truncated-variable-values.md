# Adoption truncated values at 1,024 bytes

**Found by** an independent test of the operator's tools (a model).

**How it showed.** The spec got the first 1,024 bytes of a persisted `init_connect`. After `restart`, each member refused
the application's logins while the status was `ready`.

**Cause.** `SHOW VARIABLES` and `performance_schema.global_variables` truncate values. The comparison of the members'
settings had the same defect. Their other uses read only names, numbers and switches.

**Fix.** Both readers select `@@global.NAME` for each value that can have been truncated.

**Cost.** One more statement for each such value. A spec that holds a truncated value must be corrected with `apply`.

**Test.** `tests/conformance/test_mysql_global_variables.py`
