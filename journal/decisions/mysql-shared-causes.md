# Causes that affect every copy

**Problem.** The protocol assumed that copies fail independently, and that equal GTID sets mean equal data. One table or statement breaks both.
All runs are on 8.4.2, in `tests/scenarios/test_mysql_shared_causes.py`.

## Data that a clone omits

With a MyISAM table, two replacements deleted the last rows, and both removals had proofs.

| Option | Result |
|---|---|
| Forbid `disabled_storage_engines = ""` | Not built. It breaks fleet files, and covers no imported server or tablespace. |
| Check the donor before a clone | Kept, but not enough: the table can change during the clone, and a scan can be a minute old. |
| Check the recipient before its first status | Chosen too. It sees exactly what was copied. |
| Refuse removals while any member reports such data | Chosen too, in the guard, because an earlier clone may lack the rows. |

A tablespace with an absolute path inside the data directory turned out to be the same kind. The repair test passed, and only one
failed clone in its log (error 1086) showed it. The recipient writes the file to the donor's path, and on one machine replaces the donor's
file with it. With redo for that file the recipient did not start; without, it counted as a copy. After one restart of the donor a clone was
correct, so I refused only tablespaces of the current run. After another restart it was not, so every such path is refused.

## Every replica is errant

The first read of a MEMORY table after a start logs a `TRUNCATE`, which is now a no-op. For any other local write, the last `ack_floor`
ackers stay until their replacements ack: their relay logs still hold what they ack. Two errors in the first version:

- The model found a switchover whose target wrote just before its promotion. The guard refused the step. A target is now marked errant at once.
- Such an acker stayed the donor of a running clone, whose copy was errant too. That clone now fails at once.

A review noted that such an acker counts in a removal proof. That stays: its log holds the barrier, a surplus replica that is leaving is
attached again instead, and a refused proof could keep the slot or the space that the replacement needs.

## Every applier fails

| Symptom | Cause | Change |
|---|---|---|
| A replica could not change its source | That statement deletes the relay log unless the applier runs. | `init_replica` keeps a started applier asleep while a lock is held. |
| The test of that took 69 s | `IS_USED_LOCK` returns NULL for a free lock, and `NULL AND SLEEP()` sleeps. | `IS_FREE_LOCK() OR SLEEP()` |
| No replacement in 180 s | Each retry looked healthy for one poll, which restarted the timeout. | A second failure at one transaction is reported until the applier passes it. The replacement followed 11 s after the restart. |
| Ackers reconnected every 5 s | A retry restarted the receiver too. | It starts only the applier. |

## Drains

`information_schema.user_privileges` shows every account to a user with `SELECT ON *.*`, and no privilege of a role, so the drain's
`init_connect` judged both wrongly. The agent now lists the exempt accounts, with a recursive query of `role_edges`.

A restart drained the former primary before its agent knew which sessions had come to write, and closed them as idle readers. With one
connection for each write, 5 of 6 restarts had writes with an unknown outcome. The drain now waits 1.2 s after a demotion, and 0 of 6 had.
