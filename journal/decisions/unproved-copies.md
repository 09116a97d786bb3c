# A copy whose volumes cannot be proved takes no clients

**Problem.** [The check of InnoDB's GTIDs](innodb-gtids-after-a-crash.md) left three gaps. A rolled-back `DROP USER` was ignored, and the account existed again.
A primary with a separate redo volume, or with an undecided transaction, took writes during its comparison. A start by another service skipped the check.

## Accounts

InnoDB stores no GTID for an account statement that changes nothing, so a missing one is either that or a loss.

| Option | Result |
|---|---|
| Discard the copy | A repeated `GRANT` just before a power loss would discard every member. |
| Run the statement again, and see whether it changes anything | Not built. It would write to an intact copy if the recovery has committed a later statement. |
| Compare the accounts in every verification | Not built. Adopted servers can have local accounts, which would make sound replicas `diverged`. |
| Compare them only for an unproved copy (chosen) | Ten grant tables, without timestamps, grantors and the accounts that each agent manages. They were equal between a primary and its replica on 8.4 and 9.x. |

## The primary

| Option | Result |
|---|---|
| Resume and compare meanwhile, as before | Clients read wrong rows, and their writes spread them to every replica. |
| Block until an operator decides | A power loss of all members would not recover by itself. |
| Prove the redo volume, by a stamp that the guard writes before each checkpoint | Not built. It would remove the comparison after most crashes, but puts the guard into InnoDB's log path, and an older redo volume needs a second proof. |
| Prefer a proved copy, or else stay read-only until one replica is equal (chosen) | It reuses the read-only primary of rule 12, whose gate stays closed. |

Two unproved copies prove each other, since a rollback would have to remove the same changes from both. The cost is an outage of one comparison
if no proved copy holds the required set. With a separate redo volume, that follows every power loss of all members.
An adopted cluster whose local accounts differ then needs `verify --skip`.

**Wrong guess.** The modeled agents passed, and MySQL never finished. A restarted replica reported lag, so it was told to omit fsyncs. Such a copy is not compared,
and its catch-up ends only with a barrier, which a read-only primary does not write. No replica of an unproved primary omits fsyncs now.

**Found afterwards.**

- The preference for a proved copy ignored the primary's tail. If `ack_floor` needed the crashed primary, it recovered with that tail, became errant, and writes waited for its rebuild.
  If only it held the required set, writes waited for a comparison although a proved replica had caught up. It now stays read-only until such a replica has applied its log, and then fails over to it.
  Cutting the tail instead would not help after a power loss, when the tail can be acknowledged.
- A suspect for all tables inherits `doubts_reporter`, and the file is never pruned. Any later one therefore made a copy unproved again, however old its crash. It now names the sequence of that crash.
- The comparison that writes await yielded to the other clusters and jobs of its host. It now counts as a write outage.

**Tests.** `test_unproved_copies.py`, `test_mysql_account_tables.py`, `test_mysql_volume_rollback.py` and `test_mysql_log_volume.py`. The model checker has no unproved copies.
