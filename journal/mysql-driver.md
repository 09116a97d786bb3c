# The MySQL driver

Figures are from MySQL 8.4.2 on a 32-core machine that other jobs shared (load average 20 to 67). They rank
options; none was repeated on a quiet machine.

## The switchover stall

The first switchover under sysbench through HAProxy stalled writes for 1.63 s, against a target of 1 s. I had
expected `CHANGE REPLICATION SOURCE` to be the cost; changing the source took 7 ms. The event log showed 1.03 s
between "make the primary read-only" and the promotion.

The cause is the plugin's ack receiver, which polls the replicas' sockets with a 1 s timeout and sees a change
only when the poll returns. On an idle primary three things wait for it:

| Waits for the poll | Change |
|---|---|
| `rpl_semi_sync_source_enabled = OFF` | The agent tries `super_read_only` first, and disables semi-sync only if that blocks. |
| The exit of a killed dump thread (1,011 ms) | Do not wait for the exit. `KILL` has closed the socket, so the replica cannot receive the next barrier. |
| The first ack of a new replica | None. Another replica's ack ends the poll. |

Starting 32 applier workers took 313 ms, so a primary now keeps an idle applier for its demotion. I made the
three changes together and did not time each alone. `benchmarks/mysql_switchover.py` then gave, in ms:

| Replicas, K | Stalls |
|---|---|
| 2, 1 | 446 327 219 224 224 277 |
| 2, 2 | 305 305 234 277 242 305 |
| 1, 1 | 287 218 340 214 282 1252 |

Through HAProxy the stall fell to 0.46 s. The 1,252 ms fits the same poll during the demotion: with one replica no socket is left to end it. I did not
trace that run, and found no statement that wakes the thread.

## The gate behind an account statement

`offline_mode = ON` blocked while a `CREATE USER` waited for acks, even on a session that was already open.
Reading variables, `KILL` and the semi-sync variables did not block. The statement checks a dynamic privilege,
which needs the ACL lock unless the session has an active role. An empty default role on the admin account fixed
it. The same lock blocks the replicas' logins, so nothing could ever ack that statement; the status now reports
blocked logins and the agent releases the commit.

## Reproducing Bug #109829

Two attempts failed. A commit group waits once, for its last transaction, so the subject must end its group. And
the ack array fills from the highest index, so every change of K reverses it. The test's order of acks follows
from both. It also waits 2 s after each ack, because of the poll above.

## Applier workers

`benchmarks/mysql_apply.py`, single-row transactions applied per second in three rounds of falling load:

| Workers | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 4 (MySQL's default) | 1,042 | 384 | 1,519 |
| 16 | 1,147 | 1,289 | 3,852 |
| 32 | 2,364 | 3,736 | 6,474 |
| 64 | 2,786 | 6,857 | 7,548 |

The default is 64. Local fleets use 32, where a server has 221 MiB resident. No round reached 20,000/s.

## Clone bursts

A clone limited to 8 MiB/s averaged about 20. I suspected the 4 MiB buffer, but 1 MiB changed nothing. The
thread count did. MiB copied in each second, one run each with a 1 MiB buffer:

| `clone_max_concurrency` | Samples |
|---|---|
| 16 (MySQL's default) | 31 19 16 9 8 80 19 9 0 9 18 17 |
| 4 (chosen) | 21 20 12 9 9 0 11 9 10 8 8 10 |
| 1 | 34 24 12 10 0 11 10 0 13 9 11 11 |

The initial burst remains at every setting.

## Other choices

| Choice | Alternative | Reason |
|---|---|---|
| Stop with SIGKILL | Close the gate, then SIGTERM | One path, also for a server that does not answer. The next start pays for recovery. |
| A fixed `server_id` and `replicate_same_server_id` | A new ID for each run | Acks are keyed by ID, so two runs of one replica would count twice. Without the second option a former primary with an old disk skips its own transactions. |
| Kill the applier to drop a partial transaction | `STOP REPLICA` | That waits 60 s for the rest. A plain `RESET REPLICA` afterward failed with error 1871; `ALL` works. |
| One deterministic certificate for each cluster | Distribute a CA | Agents already share the cluster secret. |
