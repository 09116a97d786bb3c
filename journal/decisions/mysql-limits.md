# MySQL's ways to lose a write

**Problem.** `docs/limits.md` listed actions inside MySQL that lose a write. Each had to be closed, or shown to be out of any
controller's reach. The experiments ran on 8.4.2, and are the tests in `tests/conformance/test_mysql_manual_changes.py`.
A discarded relay log has [its own entry](log-continuity.md).

## Closed

| Limit | How |
|---|---|
| SIGTERM, `SHUTDOWN` | [The shutdown guard](systemd-shutdown.md#the-shutdown-guard) |
| A retry that changes no row | The entry was wrong. The gate opens only after a later marker has K acks, and until then the first attempt holds its row lock. `tests/scenarios/test_mysql_retries.py` recovers an unacknowledged row, and its retry is refused until the replica is back. |
| K or the wait point, changed and restored between two polls | `variables_info` keeps the time and the user of the last assignment. Switching the plugin off and on already raised `no_times`. |
| A filter that came and went | Its row stays in `replication_applier_filters`, with an empty rule, a new time and a counter of 0. |

The query of `variables_info` took 1.6 ms against 0.3 ms for `SELECT 1` (mean of 100, busy machine), so it runs every 0.5 s and not in each poll.

I first wanted no state: an assignment by another user would count until the agent repeats it. An adopted primary has
such assignments from its former tools, so an upgrade would have closed its gate. A file now holds the last accepted time.

Both checks err toward safety. Assigning the present value is an exposure, and removing an unused filter by hand costs a clone,
because neither can be told from the harmful case. They miss a filter that is replaced by another rule of the same kind, which resets its
counter, and one that is followed by `RESET REPLICA ALL` or a restart before the next poll.

## Those that stay

| Limit | Experiment | Why no controller can close it |
|---|---|---|
| Semi-sync is switched off | One `SET GLOBAL` as root released a waiting commit with success. An application's account was denied, and so was `UNINSTALL PLUGIN` as root. | The statement itself answers the clients, before any poll. Revoking the privilege from root does not help, because an administrator can grant it again. |
| `sql_log_bin = OFF` | An insert succeeded at K=1 without a replica. The log position, the GTID set and every semi-sync counter stayed the same. | Nothing records the row. `variables_info` shows the last session that set the variable, but not whether it wrote, and the agent's sessions set it too. |
| A foreign acker | A new account with `REPLICATION SLAVE` released a waiting commit on its first connection. | The plugin reads a user variable that the session sets after its login. An agent that revoked the privilege from all others would end change data capture on the primary, and still be one poll behind each `GRANT`. |

All three need an administrator's privilege or grant. Only a server plugin or a proxy on every connection could refuse them. Later, [the guard did](foreign-ackers.md) for a foreign acker.

## Why 0.3.0 kept these limits

| Limit | Why |
|---|---|
| A foreign replica's acks count until the next poll | Any account with `REPLICATION SLAVE` can set the user variable that the plugin reads. Revoking that from all accounts would end change data capture. It needs semi-sync enabled on the foreign server, and the exposure then holds every failover until a barrier passes. |
| `sql_log_bin = OFF`, a replica's read of a waiting commit | They happen inside the engine, with no point at which the agent could intervene. This review listed SIGTERM and a write that changes no row too, [wrongly](mysql-limits.md). |
