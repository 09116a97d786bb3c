# Noticing a rollback during a start, and a machine that is restored with its memory

## During a start

The agent measured the relay log before the start, and checked the token after it. A rollback in between passed both.
The agent now renews the token before the measurement. A snapshot from before the renewal has the old token, and a later one has all that was measured.

## With the machine's memory

The incarnation, the guard's offset and the agent's position all return with the snapshot. The known issue named only snapshots from after the last poll,
but any age passed, up to the last barrier. The evidence must come from outside, and before the acker confirms a fence.

| Evidence | Outcome |
|---|---|
| What the primary saw acknowledged | It is unreachable in the failover that matters. It reports the loss when it returns, and its copy is kept. |
| A broken stream to the source | Every failover has that, so none would be possible. |
| A broken stream to the controller | Every restart of a controller and every partition has that. The token below tells them from a restore. |
| A VM generation ID | Not built. As far as I know, Linux gives a process only a uevent, in recent kernels, and no test here could produce one. |
| The last token that a controller received (chosen) | A token that the agent never sent proves a restore, whatever the clocks do. |
| A controller's monotonic clock (chosen) | A token and its echo bound the offset from above, and each reading bounds it from below. No delay can make them cross. |
| A forward step of the wall clock (chosen) | It needs no controller, but can come after the fence. |

Both frames are WebSocket control frames, which the previous release ignores. The reading precedes each batch of configurations.
The result is the unknown loss that [a discarded relay log](log-continuity.md) already has. A paused machine or a clock step causes a false result,
which lasts until the source has reported twice. A failover in that time has one witness fewer.

## What cannot be noticed

Take a snapshot of an acker, and cut off the primary soon after. In world A the acker acknowledges a write and is then restored. In world B the write never reaches it,
and the machine is paused for the same time. If no controller that is still running has heard from it since the snapshot, every reachable memory is equal in both worlds.
Only the pause can be seen, and only by a clock that stopped. If the hypervisor advances both of the guest's clocks, it looks like a slow agent.
If the guest's clocks stop, only a controller that knew their earlier offset can tell, unless wall clocks are trusted. To distrust those cases too would block every failover
that follows a slow agent or a controller's restart.

| Case | Failed copies | Promise 1 |
|---|---|---|
| K = 1: the acker is restored, and the primary is lost | 2 | More than K. With evidence the failover blocks. Without, the promotion is wrongly taken as lossless. |
| The primary is only cut off, or K is at least 2 and the other holder is unreachable | At most K | With evidence the failover waits. Without, the write stays on those copies and is reported at their return, but the successor lacks it. |

The unnoticed cases are [a limit](../../docs/limits.md#restored-machines): the acker withdraws an ack without a restart, which is not a crash failure.
A second reading found only one more source of evidence, a synchronous record of each ack outside the primary and the acker, and that is one more acker. A restored primary is restarted only on the token's proof, and can reuse GTIDs before that.

**Tests.** `test_clock_exchange.py`, `test_restored_machine.py` and `test_log_continuity.py`. They restore the agent's evidence, not a real virtual machine.
