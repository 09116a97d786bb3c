# Timeouts at 2 TB

**Problem.** Every constant was chosen on clusters of megabytes. I listed the numeric constants and literal timeouts
in `agent/`, `engines/`, `controller/` and `protocol/`, and asked of each: does the thing that it bounds grow with the
data, the write rate or the length of a statement? This page is reasoning from the code, except where it names a
measurement. The write gate and failure detection, the applier, and disk space have their own pages.

## Those that did not hold

| Constant | What happened at full size | Now |
|---|---|---|
| `URGENT_REPLACEMENT_TIMEOUT`, 10 s, for a new copy | The agent's failure to connect during recovery counted as an error, and a finished copy was deleted after 12 s. | A start that progresses has no error and no timeout. |
| The same, and `replace_after`, for a member | A replica in crash recovery was replaced by a clone of 3 hours. | As above. Its health timer starts after the recovery. |
| `MIN_RECOVERY_TIMEOUT`, 300 s, doubling | At 26 MiB/s it covered 8 GB of redo, and each miss cost a clone. | Removed. |
| `clone_stall_timeout`, 60 s | The agent discarded hours of copying after a pause of the network, or during the final sync. | It only reports. The planner waits as long as the copied bytes took. |
| `replace_after`, 600 s, for a clone's recipient | An agent that was away for 10 minutes lost a clone that had kept running. | It gets as long as the clone has run, unless writes are stopped. |
| MySQL's redo capacity, 100 MiB | At 20,000 writes/s of 1 to 2 kB that is 3 to 5 s. The log writer waits 1 s for the archiver and then aborts it. | 2 GiB, about a minute. A crash recovery can replay that much: up to about 80 s. |
| MySQL's resume window, 5 minutes | Shorter than the wait that a clone of hours justifies. | Its maximum, 30 minutes. |
| `DATA_SIZE_INTERVAL`, 5 s | The scan of the data directory ran inside the status read, which has 2 s. It grows with the number of tables and log files. | It runs beside the status reads. |

## Those that hold

| Constants | Why |
|---|---|
| Stall timeout of a start, 60 s; `MIN_CPU_UTILIZATION` | It runs only without I/O and CPU use. A stall starts `replace_after`, and progress ends that. |
| `BLOCKED_TIMEOUT_FACTOR`, 30 | It is a lower bound. After 2 TB the wait is the 2.8 hours of the copy. |
| `MAX_STARTUP_EXIT_COUNT`, `MAX_RECIPIENT_START_COUNT`, `MAX_CLONE_ATTEMPTS`, `MAX_PROVISIONING_FAILURES` | They count failures, not time. |
| `OPERATION_TIMEOUT`, 10 s; `UNRESPONSIVE_TIMEOUT`, 2 s; `SHUTDOWN_GATE_TIMEOUT`, 2 s | They bound status reads and settings, which touch no table data. Initialization, clones, exports and the exit of a process have no timeout. An expired operation is retried. |
| `STABLE_UPTIME`, 5 s, and the retry delays of the agent and the controller | They limit the rate of retries, which never end. |
| Poll, report, keepalive and resend intervals, 2 ms to 30 s | Their cost follows the number of instances. A report's size follows the number of GTID intervals. |
| `REPLICATION_TIMEOUT`, `FAILURE_GRACE_PERIOD`, 3 s | A source sends heartbeats, and it scans at most one log file of 128 MiB for a new connection. |
| `ACK_RETRY_DELAYS` | They space out attempts after failures. |
| `LOGIN_TIMEOUT`, 0.5 s; the import's `LOCK_TIMEOUT`, 5 s, and `STEP_TIMEOUT`, 60 s | An import copies nothing. A step that meets a long statement fails, and can be repeated. |
| A donor's `wait_timeout` | The clone's second connection is idle for hours. Measured: a clone completes with `wait_timeout = 1`. |
| `MAX_RATE_MIB`, 4,095 | Twenty times the default cap. |
| The donor monitor's 2 s and `MAX_KEEPALIVE_BYTES` | A clone at its lowest rate sends 1 MiB/s. A wrong guess costs a restart of the applier. The scan for obstacles runs at most 60 s apart. |
| `PRUNING_INTERVAL`, `MAX_NOTICE_COUNT`, `MAX_WATCH_COUNT` | They bound counts that do not depend on the data. |
| `FENCE_TIMEOUT`, 1 s; `FAILOVER_TIMEOUT`, 5 s; `HOST_RETURN_TIMEOUT`, 10 s | They bound round trips to agents. None makes an unsafe promotion possible, and a primary's recovery has no limit. |
| The switchover's `TARGET_TIMEOUT`, 30 s, and `GATE_TIMEOUT`, 5 s | The gate closes only when the target has almost no lag. Expiry rolls back. |
| `MASS_FAILURE_WINDOW`, 60 s; `RECOVERY_GRACE_PERIOD`, 120 s | The second covers only the return of agents, since a recovering instance is not replaced. |
| The controller's store, peer, inventory and lease timeouts, its batch sizes, `MAX_FRAME_SIZE`, `MAX_STEPS_PER_ADVANCE` | They follow the number of clusters and instances. A clone of 3 hours takes as many steps as one of 3 s. |
| `IDEMPOTENCY_KEY_RETENTION`, 24 hours | It covers the retry of a request, which returns before the resize. |
| The dry run's `MAX_STEP_COUNT` | Virtual time jumps to the next event. |

## One structure

The constants that depend on each other stood in 13 modules, and only the grant was derived from another. `protocol/timeouts.py` now has them,
and `tests/protocol/test_timeouts.py` has their inequalities, each named by what it protects. A second test scales each value by 100 both ways and
requires a violation, so no value in the structure is unconstrained. All inequalities held at the existing values. I did not derive one value
from another, because most relations have slack that a derivation would hide.

A second pass over the constants of `protocol/`, the agent and the reconciler found five more with such a relation: the election's penalty for a
rebuild, the preemption of locks, the gap that ends a log's continuity, the age of a long write, and the renewal of a controller's lease. Their
six inequalities held too. The agent's `ROUTING_DELAY` depends on HAProxy's configuration, not on a value here, and stays beside its code.

## Open

- The throttle's baseline is frozen while a clone runs. If load rises over 3 hours, the clone can stay at `MIN_SHARE`,
  1/64 of its cap. That delays it and discards nothing. Its other constants describe a queue of milliseconds.
- The export of errant transactions reads binary logs from the newest until it has found them all. For a transaction
  that is only in a relay log it reads every file. It has no timeout, so this only delays a deletion.
- `INSTANCE_START_TIMEOUT`, 30 s, is shorter than a recovery. It applies only to the recovery of a store from instances
  that have no manifest yet.
- A process that spins without ever answering counts as progressing.
