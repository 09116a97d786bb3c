# Bases: which old pages a clone may use

**Problem.** The relay can omit a page that the recipient's host already has, but 0.3.0 kept none. MySQL deletes the files
of a failed clone, the agent wiped the rest, and a retained copy helped only by replaying its log. Under random power
loss, 14 of 28 clones did not finish.

## Keeping the pages of an interrupted clone

| Option | Result |
|---|---|
| Rename the data directory after the failure | Not built. MySQL has unlinked the files by then. |
| Let the relay write a second copy | Not built. It doubles the writes and the space. |
| Hard links to the received files, and `fdatasync` twice a second (chosen) | No extra space or write. The links survive MySQL's cleanup, and the syncs a power loss. |

MySQL creates every file empty at the start and writes it from front to back, so a file's size is its received prefix.
The agent punches that prefix out of each older basis that it owns. Any number of attempts then occupy about one copy, and
so does a retained copy whose deletion was ordered. A file with a second link is never punched.

A hard link changes a file's ctime, which is part of a retained copy's fingerprint. A retained copy is therefore only
referred to by a symbolic link. Its files are linked when its deletion is ordered, under the same path, so the relay does not notice.

## Why clones did not finish

Lost pages were only one cause. A recipient that returned from a power loss reported the error of its attempt, and an
instance with an error was replaced 10 s after it became unhealthy. That time had passed during the outage, so it was
discarded at once. Five failures replaced it too, however far each had come. Now only attempts that add less than 5% count.

## The donor of a retry

Two replicas apply the same rows into different pages, so a retry from an unrelated donor sends everything again. The planner
knows from which donor each copy came. Without a related donor it waits for the lost one, by the same rule as for a stall: at
most as long as the copied part took. An unreachable host gets a tenth of that, because it may never return.

That wait also applied to a donor that would never be chosen again: the primary, or a replica whose applier had failed. In a planner
test, a clone that failed after 2 hours did not restart. Such a donor is no longer awaited.

A review suspected that the deletion of a basis under a running relay, as at high disk pressure, would fail the clone. It does not: a
member keeps each verified block in memory from its answer until the frame arrives.

That bound also applied to a donor that was still serving the rest of the chain. In one run a recipient waited 62 s, and started from
an unrelated donor 5 s before its own was free. A running clone's remainder is known, so the retry now waits to its end or not at all.

A silent donor host used to cost 120 s, two stall timeouts. The planner now needs an idle stream and an unreachable agent
together, because a relay outlives its agent. With a clone of 10 s on the simulator, the retry was ordered after 6.9 s.

## The estimate

Each agent compresses 32 blocks of its files, again whenever the size has changed by a tenth. On the payments schema that
gave a share of 0.26 to 0.28, where the clone sent 0.25. A delta is assumed to send half of that until one is measured.
A disk reservation counts only on a rate that a clone has measured, because too small a reservation fills a disk.
