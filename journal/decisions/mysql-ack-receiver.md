# Ending an acker's connection on MySQL

## The problem

`test_rolling_upgrade_from_8_4_to_9` failed once with a closed gate. From the moment at which the primary killed a detached acker's dump thread, it
logged "Got an error reading communication packets" about 170,000 times a second for 4 s, and read no ack of the other replica.

The 8.4.8 source explains it (`semisync_source_ack_receiver.cc`, `viossl.cc`, `sql_class.cc`, `net_serv.cc`):

1. One thread reads the acks of all replicas. It reads an ack in two calls, the header and then the payload.
2. `KILL CONNECTION` calls `SSL_shutdown` from the killing session, with no lock that the reader holds. Every later `SSL_read` fails.
3. The reader repeats its read, also after an error, while `SSL_pending` reports data. After a KILL between the two calls, that is forever.

The 9.x source was not read, but 9.6.0 behaves the same.

## Measurements

"Real replicas" is one primary with three TLS ackers at K=1 and about 700 writes/s, of which two are denied and attached again in a loop. The
"batching acker" (`tests/support/batching_acker.py`) sends 700 stale acks in each TLS record, so the reader nearly always has buffered data.

| Disconnects that caused the loop | `KILL CONNECTION` | `KILL QUERY` first |
|---|---|---|
| Real replicas, 8.4.2 | 2 of 3,072 | 0 of 2,126 |
| Batching acker, 8.4.2 | 9 of 10 | 0 of 100 |
| Batching acker, 9.6.0 | 10 of 10 | 0 of 100 |

The first row alone proves little. A denial of two ackers took 57 ms instead of 38 ms (medians, side by side on an overloaded machine).

## Options

| Option | Result |
|---|---|
| Stop the replica's receiver before the denial | Not built. It needs another step in the protocol, and does not cover an unreachable replica or a foreign acker. |
| `KILL QUERY`, then wait for the thread's exit | **Chosen.** The dump thread checks its flag before each event, unregisters from the reader, and only then closes the connection. MySQL ends a reconnected replica's old thread in the same way. |
| Recover by disabling semi-sync behind the closed gate | Built first, and wrong. It worked twice, and then crashed mysqld in 2 of 2 runs with SIGSEGV in the reader. `Ack_receiver::stop` also wakes the dump thread, which frees the connection during a read. |
| Recover by SIGKILL | **Chosen.** It is an ordinary crash, after which the primary rejoins without a clone. In one run the successor was promoted about 2 s after the KILL. |

## Each way in which the connection ends

| End | Path |
|---|---|
| Removal, restart, failed acker, import | `KILL QUERY`. SIGALRM ends the reader's poll, which would delay the exit by up to 1 s. |
| Demotion | Semi-sync is off, so no reader exists and `KILL CONNECTION` adds no wait. |
| The replica stops its receiver, crashes or reconnects | By the source, the dump thread ends itself in the safe order. |
| A paused or partitioned replica with a full socket | The thread is blocked in a write and gets `KILL CONNECTION` after 0.5 s. Such a replica sends no acks. |
| A foreign acker | `offline_mode` is a `KILL CONNECTION`, so the driver ends the ackers that it knows first, waiting at most 0.1 s. |
| An administrator's `KILL`, or anything missed above | A killed dump thread that waits while the reader reads, in 4 samples over 0.5 s, makes the agent stop the primary. |

A partition in the middle of one TLS record [blocks the reader too](../bugs/acks/partial-ack-stops-writes.md).

## Two faults in the cut-off of foreign ackers

- The driver killed the acker, revoked its privilege, and then killed every newer session of that account in case the acker had reconnected.
  It now revokes first, and ends only the sessions that ack.
- The agent closes the gate before it cuts off an acker. That disconnected any acker without `CONNECTION_ADMIN`, so the driver then found none and
  revoked nothing. The driver now reports such an acker until it has been denied.

## Two hangs of the detector's test

The test of the last row above once hung for 120 s, with a single read error in the log, at the moment when the test closed its connections.
The 8.4.8 source of the reader, its socket listener, `vio_shutdown` and `THD::awake` was read again.

**The reader can read another client's socket.** KILL closes the descriptor while the reader may be inside `SSL_read`, and the next connection
reuses its number. The test opened a connection right after its KILL, and never reached its status read. 40 runs with the reader on a busy CPU did not
show this. A preloaded library that delays the reader's `read` by 20 ms did, on 8.4.2:

| The new session | Result |
|---|---|
| Sends a query | It lost its connection in 5 of 6 runs. In the other it hung, with the same single error in the log. |
| Stays idle | The reader blocked on its Unix socket and a commit waited. The detector reported it at the sixth sample, 0.1 s apart, in 4 of 4 runs. |

So that stall is detected. The original hang left no stack, so its cause is inferred from the log. The test now opens its session before the KILL.
It also waits until the reader reads: without that, a run could need over 180 attempts.

**The agent fell behind the error log.** One run of that experiment never ended, and wrote 19 GB of errors in 325 s (59 MB/s). Each status read
scanned the new part with five regular expressions at 27 MB/s, on the event loop. So each read took longer than the last, and the detector needs four.
A search for three literals now comes first, in blocks of 256 KiB: 700 MB/s on the same file.

The read of a client's socket is still open, since only MySQL can keep the descriptor until its reader is done. An `xfail` test in
`tests/conformance/test_mysql_known_issues.py` holds the reader at its `read` with strace, and finds another socket behind that descriptor after the KILL.
