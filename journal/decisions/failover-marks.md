# A log reader resumed with commits that a failover had discarded

## Problem

MySQL sends a commit to every reader before its acks, and a successor accepts a reader with further GTIDs of another UUID. [No check of a dump](../bugs/clients/log-reader-receives-cut-tail.md) selects the affected readers.

## Decision

Fail closed. An unused GTID in `gtid_purged` refuses every reader, and `resume-reader` hands it to those whose set is within the cluster's.

| Question | Choice | What lost |
|---|---|---|
| Who sees a mark | The driver reports marks apart from all other sets. | As ordinary GTIDs they would make a replica errant, incomplete or behind the purged log, in each rule that compares sets. As no-ops they would need a log entry, which a reader would receive. |
| How it reaches a member | In the manifest, before the member gets a source or the primary's role. A recovery reads it there. | A fenced member may be errant, and a snapshot of it with the mark would pass. |
| Its UUID | A hash of the cluster's ID and the epoch, with a counter. | One UUID for all would repeat a mark after a lost store or a new adoption. One for each failover would lengthen every GTID set. |
| When none is needed | The fenced primary's set, or the last GTID in the log of a crashed one, is in the successor. | A scan of that log from its start takes seconds. The last MiB is searched instead, and a longer last transaction proves nothing. |
| Whether a reader was connected at all | Not used. | A reader can connect between two polls. |

A proxy that withholds each commit until its acks would stop no reader. Its prototype had no TLS and ran below 2,000 commits/s, and direct readers would still need the mark.

## Restarts

A restarted replica whose log fills a gap in the primary's log used batches anyway if its lag did not fall for a minute, which left a gap in every log. It now does so only while the primary has fewer ackers than
declared. Otherwise the restart waits, with the event `batches_withheld`.

## What stays

A reader can act on a commit before it is refused. After a reboot of the primary's host the readers are stopped although its log is usually complete, because its disk may be an older snapshot.
A privileged reader that returns to a deposed primary after its check can get that primary's tail.

**Tests.** `tests/protocol/test_failover_marks.py`, `tests/conformance/test_mysql_failover_marks.py` and `tests/scenarios/test_mysql_log_readers.py`.
