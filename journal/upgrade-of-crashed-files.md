# A new MySQL release destroyed a crashed replica

**Found by** an independent test of upgrades (a model).

**Symptom.** With 9.6 installed, a crash or host stop of an 8.4 replica left files that neither release started.

**Cause.** MySQL upgrades its system tables before it resolves prepared transactions. The applier's lock `mysql.slave_worker_info`, so the upgrade timed out.

**Fix.** If the program differs from the last one in `mysql_upgrade_history`, and the last run did not complete a shutdown, the agent first runs it with `--upgrade=MINIMAL` and an
init file that shuts it down. It repeats that after each crash until the new release has accepted the agent's session. An adopted server's former service does not do this.

The first fix missed a crash during the upgrade itself, which a second independent test found (a model). MySQL records the new release before it upgrades, and the upgrade's own open
transaction then keeps its locks. The marker is therefore written before the first start of a release, also after a clean shutdown.

**Cost.** One more start, which the status briefly shows as an exit. Each start runs `mysqld --version`.

**Tests.** `tests/conformance/test_mysql_crashed_upgrade.py`.
