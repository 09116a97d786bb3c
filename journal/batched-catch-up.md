# Catch-up in batches

## Problem

[Tuning MySQL's applier](fast-catch-up.md) ended at about 10,000 transactions/s on 8 cores, and no growth at 10,000 writes/s had completed.
The cost is for each transaction: a GTID, a position update, a log write and a commit. A prototype that sent 500 transactions in each
`BINLOG` statement on one session reached 43,000 to 49,000/s.

The measurements that were taken while the first version was built are lost. Every figure here is from a later run.

## Decisions

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where do the events come from? | A dump connection of the worker's own, which never acks | The relay log can be encrypted, and MySQL would own its position. |
| Who decodes the rows? | MySQL. The worker regroups events and removes their checksums after verifying them. | Generated SQL would need every type's semantics, and would fire triggers. |
| How are the GTIDs recorded? | Each batch inserts them into `mysql.gtid_executed` in its own transaction. The end of a run adds them to `gtid_purged`. | Recording them only at the end would cost the copy after any killed process, which at 2 TB is hours. |
| What keeps both appliers from running? | The run removes the channel, and the worker's session holds a user lock. | With a stopped channel, one `START REPLICA` would apply transactions again. |
| How is cold data handled? | Read-only sessions look up each batch's keys first. | Several writing sessions would lose the single commit of rows and GTIDs, and need a dependency analysis that sees cascades. |
| What if replicas cannot follow afterwards? | An outpaced replica that has caught up once and received the barrier lets K rise. | Waiting for its lag never ends, and an ack needs only the receiver. |

## What the proof found

The differential test applies seeded transactions with both appliers on 8.4 and 9.6, and compares rows, checksums, auto-increment counters and
`CHECK TABLE`. It also asserts which GTIDs were batched, so that a fallback cannot pass for a batch.

- An applier computes stored generated columns again, so a batch must restore each transaction's `sql_mode`, time zone and `lc_time_names`.
  A change of these, or of a row event's flags, starts a new `BINLOG` statement inside the batch.
- `BINLOG` clears the protocol's flag of further results, which would hide the error of a later statement. It therefore ends its query.
- **A review found lost GTIDs.** The insert wrote an interval only if the batch had its last GTID. A log can have GTIDs out of order, such as
  that of a replica that release 0.3 caught up without commit order and later promoted. A batch that only filled a gap then committed rows
  without their GTIDs. The seeded transactions had ascending GTIDs, so they could not show it. A test now has them out of order.
- A prefetch query counts no row for an `ENUM` that is given by number. The handler counters show that the index entries are read, and
  that only the filter rejects them, so the prefetch works.

