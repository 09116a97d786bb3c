# A process that mysqld waits for

**Problem.** A full `tmpdir`, an `XA COMMIT` at a rotation, an unsynced key and a rolled-back relay log were each found by a poll, and each had an expected
failure that showed the window. Stock MySQL has no hook at these points, but each makes a system call that the seccomp filter of the shutdown guard can suspend.
That puts a Python process into the server's path, so its failure came first.

## Its death

| Option | Result |
|---|---|
| `mysqld` keeps the listener, as in 0.5.0 | The next rotation hangs until an agent notices, and forever on a released server. |
| `mysqld` does not keep it | Each call fails with `ENOSYS`. DDL and spills fail one by one, and the timer thread spins. |
| A second process restarts the guard | More memory, and the relay log's offset and the open cache files are lost anyway. |
| **A pipe with `F_SETSIG(SIGKILL)`** | The kernel kills the server when the guard's end closes. It needs no process and no agent. |

The price is that a killed guard costs a failover even if no call was pending.

## Its hang

The agent probes a socket twice a second, and kills the server after ten silent intervals. It counts intervals, not seconds, so a paused host kills nothing. It
counts none while the server is stopped too. `PR_SET_PDEATHSIG(SIGCONT)` resumes a stopped guard when its server exits, so it still writes its last report.
A deadline for each call was rejected: a hook blocks only on SQL, which has timeouts, or on a volume on which the server would block too.

## Repeated calls

A signal cancels a suspended call, and the kernel can drop even an answer that it has accepted. A guard that performed a write in the server's stead could
therefore append it twice. Every hook is idempotent instead, and lets the server make its own call. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` needs Linux 5.19, and
would also keep the suspended signal thread from stopping. A test sends SIGSTOP and SIGCONT every millisecond during spills and rotations, and compares the replica's rows.

Idempotence was not enough for the keyring, which is opened with `O_TRUNC`. The thread of a cancelled call could open it after the repetition had written the keys. Under a SIGSTOP every millisecond on busy cores,
2 of 3,838 key rotations left an empty keyring. A hook now opens a file under its lock, and only while the call is pending: 0 of 11,448. A cancelled rotation likewise stops waiting, or it would disconnect the commits of the next file.

## Concurrency and size

Several threads block in the receiving `ioctl`, and one that takes a call starts another if none is idle. No call crosses a queue. The guard's own queries
can therefore create files without a deadlock. An exemption by thread ID was rejected, because MySQL reuses the thread of a killed session for a client.

A suspended write of 8 KiB took 57 to 74 µs of CPU time, against 6 µs without the filter, and a creation 76 to 89 µs against 12. With a single thread the write took 37 µs, because every idle
thread wakes in the kernel. A limit of two idle threads instead of three took 102 to 125 µs, probably since threads then start and exit all the time. Parking the surplus threads has not been tried.

| SQL client | Peak RSS of its import | Time |
|---|---|---|
| asyncmy with asyncio | 36 MB | 0.21 s |
| PyMySQL | 29 MB | 0.08 s |
| **The whole guard, with PyMySQL, without `site`, `ssl` and `cryptography`** | 13 MB when running | 0.08 s |

The guard empties `sys.meta_path` once it runs, so a lazy import fails in every test and not only after an upgrade.

## Account statements

The guard's account has a default role, which lets the agent [avoid the ACL lock](../bugs/acks/account-statement-keeps-the-gate-open.md). For the guard it did the opposite. A `GRANT` invalidates the cache of roles, and the next
one holds the lock while its commit waits for a hook. On a replica that checks XA commits, each of 31 account statements stalled the applier for the query's timeout of 2 s, and on a primary
a rotation stalled all commits and went unchecked. The guard's sessions now run `SET ROLE NONE`, and its queries of variables and `performance_schema` need no lock. The test took 69 s before and 10 s after.

The price is that the watchdog cannot close the gate while an account statement hangs on the volume, so it kills that server after 7 s. A login still needs the lock, so a guard that has lost its sessions is blocked until the next other commit.

## The keyring

The guard opens the keyring and its backup with `O_SYNC`, and syncs their directory. On an ext4 image without `chattr +S`, shut down without a flush just after a
rotation, the guarded server read its table and the unguarded one did not start (one run each). That needs root and a loop device, so the test checks the descriptor's flags.

## The relay log

The guard opens each relay log file for the server and keeps a duplicate descriptor, whose offset follows every write at no cost. It writes that offset to a file
at the server's exit, and the agent compares it with the relay log just before the next start. A later comparison would be wrong, since a start can cut a partial
transaction. Without a report, as after the guard's death, the restarted acker does not count.

A size alone misses a server that keeps writing after the rollback, so the stored bytes end at the first hole. What stays unseen is a snapshot that includes
the machine's memory, a rollback during the next start, and a hole that covers no whole block. The simulated engine has no guard; the model has both kinds of rollback.

**Wrong guess.** `O_CREAT` on a log's name does not mean a rotation, so the hooks act only on a file that is missing or empty.

**Tests.** `tests/conformance/test_mysql_syscall_guard.py`, `test_mysql_keyring_writes.py` and `test_mysql_relay_log_end.py`, `tests/scenarios/test_mysql_guard_faults.py` and `tests/upgrade/test_old_guard.py`.
