# Stopping MySQL under systemd

## Problem

On SIGTERM, `mysqld` reports success for commits that wait for acks, and systemd sends SIGTERM by default. The
units had only been read, and their commands run by hand.

## Method

Five `systemd-nspawn` containers (Debian 12, systemd 252) on one machine, installed as `docs/deployment.md` says:
MySQL 8.4.2, two replicas, K=1. Eight closed-loop clients recorded each insert. To make commits wait, the agent
was stopped and both replicas got SIGSTOP, so any success during the stop is one without acks. Each case ran once
unless noted, and ended by reading every acknowledged row from all members. None was missing.

A first version left the agent running, and found nothing: the agent takes 1.2 s to exit, so its `commit_timeout`
of 1 s closed the gate first.

## Results

| Case | At d203f1e | Now |
|---|---|---|
| Stop of `ackctl-instances`, or power off | SIGKILL without closing the gate (from reading) | The gate closes first; 8 of 8 commits fail |
| Power off with a typo in `agent.toml` | `ExecStop` fails, the final SIGTERM arrives, **8 of 8 commits succeed** | `ExecStopPost` kills the agent's cgroup; 8 of 8 fail |
| Power off of an adopted primary | Its former unit sends SIGTERM: an exposure in 2 of 2 runs. SIGKILL arrived before a false success. | A drop-in orders that unit last and sets SIGKILL; no exposure |
| `listen_address` resolves 2 s late | Exit code 2, never restarted | Restarted |

The adopted case ran with the gate change already in place, and only the drop-in differed. The first two cases were
repeated at c12c840 with K=2, after a rolling upgrade from d203f1e that failed none of 30,422 writes.

## Options

| Option | Result |
|---|---|
| Only SIGKILL | Safe, because it answers no client. Kept as the fallback after 2 s, and when `ExecStop` fails. |
| Close the gate, then SIGKILL | Chosen. It also covers a SIGTERM from elsewhere that arrives after the gate has closed. |
| Close the gate, then SIGTERM | Not built. It would save crash recovery, but the agent could no longer treat every logged shutdown as an exposure. |
| `KillSignal=SIGKILL` with `KillMode=control-group` on the agent | Not built: every agent restart would kill the databases. |
| Keep an adopted server's former unit enabled, so that it creates `/run/mysqld` | Works, but it would start an instance that was removed. The agent's drop-in creates the directory instead. |

## Not covered

Power loss, AppArmor and SELinux, cgroup v1, other systemd versions, and a distribution's own MySQL package: the
former unit was written to resemble one.

## The shutdown guard

The units cover only a stop through systemd. A SIGTERM from elsewhere, during a partition, lost 6 to 15 acknowledged writes in 6 of
6 runs, because the report of the exposure could not reach the controller.

| Option | Result |
|---|---|
| Block or ignore the signal before `exec` | Not built: `mysqld` blocks it itself, and fetches it with `rt_sigtimedwait`. |
| A seccomp filter that fails that call | No false success, against 8 of 8. A clean shutdown then needs another start without the filter, and statement timeouts use the same call. |
| A filter that suspends the call, and a guard process that continues it for all threads but the signal thread | Chosen. The signal stays pending in `/proc`, and the agent can permit a clean shutdown. |

With the guard, one run each: 0 of 8 waiting commits succeeded after SIGTERM, and the partitioned primary lost none of 789 writes.
The stop of a host now also flushes a replica that catches up without fsyncs. It rejoined in the run that used to wipe it.

The guard suspends every signal of that thread. On 8.4.2 and 9.6.0, SIGHUP and SIGUSR1 therefore reopen no log, and they do not count as a request to stop.
The manual names the statement for logrotate. A failed start also waits for that thread (`unireg_abort` in 8.4.8), which the agent already permits.

## The scenario passed without the guard

With a guard that permits every shutdown, the scenario that sends SIGTERM to an isolated primary still had no false success. MySQL gives its client threads about 2 s before it
ends the dump threads, and the agent's lease closes the gate after 1.75 s. The original reproduction had terminated the agent too. The scenario now has that variant, in which the mutant reports success.
