# A clone ran an old `DROP TABLE IF EXISTS` again

**Found by** an independent test of the core (a model).

**Symptom.** A migration ran while a clone ended. The new replica lacked whole tables, with the primary's GTID set.

**Cause.** A statement that changes nothing in InnoDB has no redo record. Its GTID reaches a clone only through one flush, and the redo copy ends later. The clone had the
later `CREATE TABLE` but not the GTID of the `DROP`, and auto-positioning fetched it.

**Fix.** Before the first status, the agent looks for gaps that the checkpoint lacks. A clone has a prefix of its donor's commits, and a primary numbers its transactions in that
order. A gap in the primary's GTIDs that the donor has applied is therefore added to `gtid_purged`. With a gap of another origin, or a donor that does not answer in 5 s, the
clone is discarded. Always discarding was rejected: with frequent `CREATE TABLE IF NOT EXISTS` no clone would ever finish.

The last GTIDs of a former primary leave no gap, but the checkpoint has them. A clone that lacks them is discarded if it has begun another origin that is the primary's or is
incomplete too. An origin of which the donor has more than the checkpoint is exempt: a client replays it, and would otherwise fail every clone.

A review (a model) noticed that the recipient's manifest can be older than the promotion. The planner gives it no new version during its first recovery, and its agent can be disconnected.
The donor's manifest cannot be, because the donor is attached to the successor before it applies anything from it. A clone with GTIDs that its own manifest does not explain is
therefore judged by the donor's manifest, if that names a later primary. This was shown on the planner and on real agents with a given GTID set, not with a clone of MySQL.

**Cost.** Rarely, a second clone. That includes one whose check follows the end of a replay and a barrier, and one with unexplained GTIDs whose donor does not answer.

**Tests.** `tests/agent/test_clone_gaps.py`. The original reproduction closed a gap and lost none of 2,075 tables in four clones.
