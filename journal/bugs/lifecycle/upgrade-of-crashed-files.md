# A new MySQL release destroyed a crashed replica

**Found by** an independent test of upgrades (a model).

**Symptom.** With 9.6 installed, a crash or host stop of an 8.4 replica left files that neither release started.

**Cause.** MySQL upgrades its system tables before it resolves prepared transactions. The applier's lock `mysql.slave_worker_info`, so the upgrade timed out.

**Fix.** If the program differs from the last one in `mysql_upgrade_history`, and the last run did not complete a shutdown, the agent first runs it with `--upgrade=MINIMAL` and an
init file that shuts it down. It repeats that after each crash until the new release has accepted the agent's session. An adopted server's former service does not do this.

The first fix missed a crash during the upgrade itself, which a second independent test found (a model). MySQL records the new release before it upgrades, and the upgrade's own open
transaction then keeps its locks. The marker is therefore written before the first start of a release, also after a clean shutdown.

That test also showed that recovering with the new series was wrong. `--upgrade=MINIMAL` still rewrites the data dictionary before prepared transactions are resolved. A prepared
`CREATE TABLE` left files that neither release started, and a prepared `CREATE PROCEDURE` kept its GTID without the procedure, on a copy that `restart` then promoted.
The agent now records the executable of each server that it connects to, and recovers with that one if the series differs. If it is gone, the agent starts nothing and names the
next action. The new release recovers only within a series, or if the upgrade began after a complete shutdown. The recovery run ends with a slow shutdown, because a fast one
left a transaction open for the upgrade. That upgrade still succeeded, so this is a precaution.

Keeping a copy of the program was rejected: it needs its plugins and shared libraries too, and a hard link needs the file's owner and volume.

**Cost.** One more start, which the status briefly shows as an exit, and its complete rollback and purge. Each start runs `mysqld --version`.
After an installation of another series in place, a crashed instance needs the operator. So does one that crashed before this agent first connected to it.

**Tests.** `tests/conformance/test_mysql_crashed_upgrade.py`.
