# Comparing rows at one position, without a lock on the primary

**Problem.** Equal GTID sets do not prove equal rows. A replica with a wrong balance was cloned and reported `ready`, and clones copied pages that the page check cannot judge.
A comparison needs two snapshots of the same transactions, at 20,000 writes/s, and must not delay a commit.

## The position

| Option | Result |
|---|---|
| Checksums as `STATEMENT` events, as in `pt-table-checksum` | Not built. It locks each chunk on the primary, so it can deadlock with a client, and needs a privilege that bypasses the row log. |
| `LOCK TABLES ... READ` on the primary, and a locked marker row on the replica | Prototype: no false difference in 50 comparisons, but each snapshot stalled the table's writers for a median 6 to 9 ms, and up to 124 ms. |
| Two markers around the primary's snapshot | Not built. A hot row changes several times between them, so its value stays undecided. |
| `START REPLICA UNTIL` | Not built. It stops the applier, which the agent repairs and a hold relies on, and stays in effect if the agent dies. |
| **Own the next GTID on a replica, and retry the read view on a primary** | Chosen. It writes nothing, locks nothing on the primary, and ends with its connection. |

**The primary.** InnoDB commits a group's transactions one by one, and `gtid_executed` changes after the last. An unchanged `gtid_executed` around the view therefore proves nothing alone.
The group's leader holds the commit lock from its wait for acks until that change. If a thread waits for acks after the view, or no GTID is owned, and `gtid_executed` is still unchanged, no group was half committed.

**Wrong guess: the state of a thread.** The background thread that receives acks shows "Waiting for semi-sync ACK" too, which made that condition nearly always true. A run of 1,000 comparisons
had no false difference even so, because each mismatch is confirmed. A test that counts the rows of each view found it. With foreground threads only, 539 of 539 views were exact at 1,700 and 3,400 commits/s.
A view took 2 to 3 attempts, a median 2 to 4 ms, and at most 120 ms on a saturated machine.

**Wrong guess: moving the pause.** The first version moved the replica's pause with a plain `SET gtid_next`. During a pause, other workers begin later transactions and own their GTIDs, so the move waited for a worker
that waited for the first pause. It ended after 2 s, at `wait_timeout`. The move now fails at once if the GTID is owned, and the reference picks a later position. One that is more than
`replica_parallel_workers` transactions ahead is always free.

**DDL.** A metadata lock for a snapshot's whole life would queue every write behind a waiting `ALTER TABLE`. `ROLLBACK TO SAVEPOINT` releases it after each chunk, on the server, so also under a suspended agent.
The table's definition can then be newer than the snapshot. A mismatch is therefore only a suspicion, which new snapshots confirm that take the lock at their position.

## The checksum

- `MD5` and `SHA1` left the server in 9.6. A sum of CRC-32 values is too linear: by calculation it misses about one in 10,000 exchanges of a value between two rows, which is what a renumbering does. A second CRC-32 of the decimal digits removes that.
- `CONCAT_WS` skips NULL, and returns NULL beyond `max_allowed_packet`. Each string is hashed by itself.
- The text of a `FLOAT` has six digits. That of a `DOUBLE` had at most 22 characters in `CONCAT`, and hid a change of the last bit. `POINT(value, 0)` has the exact bits.

## The ends of chunks

A test counts the rows that are read for 20,000 rows in about 50 chunks. The minimum is 40,000.

| Query | Rows read, worst key |
|---|---|
| One disjunction with `ORDER BY` | Quadratic for a key that starts with NULL (a scan from the index's start) and for an `ENUM` (a sort) |
| One query for each interval, with `ORDER BY` | 86,000 with all key parts, and 178,000 without the constant ones: sorts |
| **One query for each interval, without `ORDER BY` unless the table is partitioned** | 40,000 |

Any key within the range is a correct end, so the order affects only the size of a chunk.

## Damaged pages

Tests damage an encrypted donor and clone it, on 8.4 and 9.x: a zeroed and a changed page of a large value, a changed page of rows, and one of a secondary index. The page check without the key
accepts all four, and the comparison reports each as unreadable. Secondary indexes are compared for that reason, and because an index on a virtual column can differ alone.

The reference first began its own scan 10 s after the replica's. InnoDB reads a damaged page 100 times before it crashes, which took 15 s on a busy machine, so the donor crashed too. It now waits 100 s.

The page check compared LSNs with `<`. A page whose LSN equals the checkpoint's is flushed too, and that is the usual state of an idle `mysql.ibd`. With `<=` it finds zeroed pages there and in undo tablespaces.
It still misses them if their descriptor page has changed since the checkpoint, and in `ibdata1`.

## Rate and latency

`docs/performance.md` has the figures. Narrow rows miss the target of 400 MB/s on 4 cores. The row's text costs most: 2.4 µs for 8 columns, of which 0.27 µs is the scan.
`BIT_XOR` without the second CRC-32 took 2.2 µs, and binary literals gained about 5%, so neither was taken.

With workers on up to 90% of the cores and a start at a quarter of the lanes, p99 was 2.3 to 7.3 times its baseline. The limits are now 75% and a sixteenth.
Other load on the machine spoiled the measurement of that change. It had also spoiled the first run of `accuracy`, in which 1,130 writes failed at a load average of 100 to 320.
