# Whether a replica still has what it acknowledged

## Problem

Rule 9 counts a fenced acker, or one that has only restarted, as a witness of every write that it acknowledged. In 0.3.0 two faults made that false
unnoticed: a snapshot that was rolled back in place while the agent was down, and a `RESET REPLICA` that discarded only transactions which the agent had not seen.

## Options

| Question | Option | Outcome |
|---|---|---|
| Where the agent keeps its last observed position | In memory, as before | It is lost with the agent. |
| | In the state file | Not built. It changes with every poll, so each would need an fsync, and a rollback can include that file. |
| | In the service's runtime directory, without fsync | Chosen. A reboot loses it, but a reboot ends the continuity anyway. |
| A process that ended while its agent was down | Never count it | Tried in 0.3.0 and dropped: it blocked every failover after a crash of an agent with its server. |
| | Count it if the last poll is at most 30 s old | Chosen for 0.4.0, and [withdrawn](../bugs/failover/unobserved-exit.md). |
| A discard of unobserved transactions | Compare the held set | It does not shrink if the replica has applied all that the agent saw. |
| | Compare `Retrieved_Gtid_Set` | Chosen. It only grows until the relay log is discarded, also through a purge or a restart. |
| When such a replica counts again | After a restart and a catch-up | Not built. It would cost an acker for a loss that the next reconnect repairs. |
| | Once it holds what its source held after the discard | Chosen. The agent asks the source's agent. Only a second, different answer is sure to be newer than the discard. |

## What the model showed

The model first ran only `find_predecessors`. It now also damages and discards relay logs, and runs the agent's other decisions.

- The first version needed an exemption: after a discard and a crash between two polls, the new incarnation held all that the agent had seen, and counted.
  Comparing `Retrieved_Gtid_Set` across the restart closed that, and the exemption is gone. Without that comparison, MySQL 8.4 promoted such a replica too.
- Mutants survived while the directed schedules destroyed the primary, since a loss after more than K failures breaks no promise. They now partition it.
- A mutant that forgets the set which the agent itself discards survives. The model reads a status and discards in one step, so the next comparison finds the
  same set. On MySQL the receiver continues between the two.

## Limits that stay

`test_loss_of_unobserved_acks_leaves_no_evidence_without_the_primary` runs two worlds at K = 1, and cuts off the primary in both.

| World A | World B | Result |
|---|---|---|
| The acker acknowledges two writes, and is rolled back to a snapshot from after the last poll | It never receives them, and its process crashes | Both are promoted |
| The acker acknowledges two writes and loses power | It never receives them, and loses power | Both block |

In each row the record, every observation and the agent's stored position are equal, although only A has acknowledged writes that the replica lacks.
No controller can therefore both fail over in B and keep the writes of A. Each world has more than K failures. A power loss is common and always visible, so it blocks.
A rollback to a snapshot of the last seconds is rare, and looks like a common crash, so it does not. Only a record of each ack outside the replica's disk would separate
the worlds, and that would be on the commit path.

A relay log that begins and is discarded between two polls leaves no evidence either. The agent also cannot tell an administrator's reset from the driver's own
during a change of the role.

**Later.** [The guard](syscall-guard.md) keeps the relay log's offset, which reveals a rollback of files after the last poll.
