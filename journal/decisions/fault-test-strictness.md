# Keeping fault tests strict

A test can pass for another reason than the one that it names. A model that wrote none of the code reviews the fault scenarios, and each change to one.

## Fault scenarios

| Scenario | Weakness | Change |
|---|---|---|
| 2 | The other replica is only 50 ms behind, so detecting an early removal depends on timing. | A second test partitions it. With the planner's removal checks and the guard disabled, that test fails. |
| 8, barrier | It asserted that no instance stops, which the partition alone guarantees. | It reads the record. With a planner that passes the barrier without holders and no guard, the old test passed and the new one fails. |
| 10 | A write that was refused at once also "never succeeds". | It asserts that the commit waits. |
| 12 | Any errant set passed; heartbeats suffice for one. | A second test finds the unsent transaction in the export. |
| Blocked failover | It accepted exit codes 0 and 1. | It requires 0. |

The first mutation runs proved nothing: the guard refused the mutated steps, and the tests waited until they
were interrupted. A mutant of the planner reaches a scenario's assertions only with the guard disabled.

Scenario 15 is the benchmark `no-spare-acker`, not a test. Scenario 4 crashes before and after storing each
kind of step, not between two sends of one stored record. Scenario 1 reaches K=2 on MySQL, not 3.

## Changed fault tests

- **MySQL power loss.** Sparing the fsynced header of a relay log was right, but the change spared 4 KiB, and
  the header has about 200 bytes: a short log lost nothing. The fault now keeps exactly the header. Six cuts of
  logs of 321 to 2,007 bytes all recovered without a clone.
- **Ordered failovers in campaigns.** Excluding them from rounds with data loss hid a planner defect and was
  less strict. The planner now fences the primary first, and the generator equals its earlier version.
- **Old disk of a deleted instance.** The test now waits until the record drops the instance. Its assertions
  are the same. The earlier window, in which the deletion is only sent again, was reached by a race and has no
  test with real processes in that file.

## A second check of those changes

| Change | Result |
|---|---|
| Scenarios 2, 8, 10 and 12 | Only assertions were added, and one accepted exit code was removed. With the planner's checks before a removal and a barrier deleted, the original test of scenario 2 passed and the new one failed; both versions of scenario 8 failed. |
| Scenario 10 | It accepted any error, also a refusal. It now requires an unknown outcome. |
| The power loss of a relay log | It never keeps more than before. Its header size of 198 bytes equals the offset of the third event in `mysqlbinlog`. |
| The orphan test | Its wait for readiness became a wait for the record, which is what an orphan needs. The experiment's end still requires readiness. |
| The crash test | No `await` lies between the plan and the copy of its step kinds, and the required crash points are the same. |
| The simulator's gate test | One wait was added, and no assertion changed. |

## Fault tests changed since 0.2.0

| Test | Finding | Change |
|---|---|---|
| `test_random_schedules_with_restores` | Its new assertion also holds without any restore. | It requires a refusal for a missing host, and recoveries with and without a primary. |
| Recovery of the secret | The assertion was dropped, and the fixture gave record and agents the same secret. | A test with different secrets. |
| A second instance with a listed name | The test was deleted together with the behavior. | Both are back; the instance is now an orphan. |
| The model's exemption for K unnoticed rollbacks | It also covers a healthy primary, and so hid the first fault above. | The guard refuses that promotion, and a directed schedule tests it. The exemption now needs a failed primary. |
| The mutant that trusts a backup's hosts | Its search took minutes. | A directed schedule. |
| Scenario 12 | The primary recovers before the failover, so that its tail stays. The assertions are the same, and the rejoin tests cover the cut. | None |
| Scenario 14 | Two clones need two declarations to get two donors. The assertions are the same. | None |
| Loss of the primary's agent | It now causes a failover by design. The replacement waits longer, and a planner test covers a restart of the agent. | None |
| Scenario 4; stalled clones; first recovery; a write to a deposed primary after the heal | They follow the new behavior, and are as strict or stricter. | None |
| Paced links in the clone tests; waits for a stopped applier and for a statement's text; the small disk on MySQL | Each removes a race or sizes a fixture, and keeps its assertions. | None |
| The throttle's threshold in `test_rate_control.py` | The expected values follow the product's factor, which rose from 1.3 to 1.5. | None |
| The model's checks of forks, failure counts and orphans | They exempt only schedules with an accepted data loss, or concern liveness. | None |
| The rebuild hold | One fixture grew from four hosts to six, because the loss of most hosts now holds all. Its assertions are the same, and the tests kill seven of seven mutants of the hold. | None |
| The promise check's isolated replica | Its bound had grown from 4.75 s to 45 s, although replicas stopped within 6.5 s. | The documented 7 s, plus the check's margin of 1.5 s. |
| The promise check's regrowth | Any reason in the status excused a clone, so a product that reused nothing would have passed. | Only the zone of the removed copy does. |
| The promise check's unsynced copy, and its writes to a restarting replica | The first is stricter: any clone used to satisfy it. The second exempts only an instance that is detached for its restart. | None |
| The disk pressure test | It writes in smaller steps, and the bound after each step fell from 96% to 95.1%. | None |
| The chain's removals | A slow sender now keeps its copy by design. The bounds on the duration are the same or tighter. | None |
| The controller's memory test | Its limit is a third as high, and one retained event for each resize exceeds it 13 times. It also counted other tests' records, and so timed out in the whole suite. | It ignores the records that precede it. |

## The last changes before 0.4.0

Another model read every removed or changed line of the tests, the model and the checker after commit 0d65abc. Only the first row was tested with mutants.

| Test | Finding | Change |
|---|---|---|
| The model's purge check excuses a lost replica with a stalled applier that does not ack | `docs/disk-space.md` ends that hold. The excuse relies on the planner's `LOST`, but a mutant that ends the hold as soon as the applier fails is still caught, by the 37th schedule. A mutant that also ends an acker's hold survived 913 schedules; `test_log_retention.py` kills it. | The first mutant is now a test. |
| The model drops the abandoned backlog from the acknowledged writes | Only after accepted data loss, where the check of promise 1 already excused every write. The liveness check no longer resets the damaged replica for the product, which is stricter. | None |
| The model's checks of reuse, elections and failed replicas; the checker's discarded relay logs; the mutants of the tail cut | Each excuses less than before. | None |
| First seeds of four mutants, and one of a recovery mutant | They only start a search, which must still find a violation. | None |
| `test_acks_that_a_kill_has_blocked_are_reported` | The test's own new session could inherit the killed descriptor. Waiting until the receiver reads makes the fault more likely, and the assertions are the same. The stall on a reused descriptor needs a preloaded library, so [it was measured](mysql-ack-receiver.md#two-hangs-of-the-detectors-test) and has no test. | None |
| `test_backlog_tuning_keeps_syncs_and_commit_order_and_ends` | The suite runs it on 8.4, where it asserts the same. On a 9.x server whose default is OFF, it checks only the scheduling policy. | None |
| The only acker with an unmounted volume | The volume returns after the assertions, because a primary resumes only once every instance is reachable (`docs/safety.md`). The variant `empty` still ends without that acker. | None |
| The primary that loses its log volume | `replace_after` is 10 s, because a missing volume now counts as a lost host (`docs/mysql.md`). A new scenario covers the late mount. | None |
| Slow clones in the agent tests | The donor's directory is hidden from all of them, so they transfer more. None of them asserted anything about a basis; the scenarios do. | None |
| The rotation guide | It waits for the state `cloning` instead of reading it once. It still requires exactly one clone, no failover and no failed write. | None |
| The SIGTERM scenario; the kills and the failed batch of `test_mysql_batches.py` | They gained a variant, a kind of kill and tables. The retry delay is still zero. | None |
| Rate control, catch-up pacing, log retention and disk tests | Only names changed. | None |
| The corrupted retained copy in `test_bases.py` | It waits until the copy is reusable instead of until it has a size, so the corruption follows the clean stop. The assertions are the same. | None |
| The promise check's barrier may omit announced no-ops | The product subtracts them from a barrier too. The check trusts the event `accept_no_ops`, but durability and convergence are checked from the clients' own history, and a new test rejects any other gap. | None |
| The promise check's clone rate on MySQL rose from 3 to 8 MiB/s | The campaign now loads 12 MiB more, and the chain's fault still waits for a running clone. | None |

**A fault that did not happen.** A scenario of the damaged relay log timed out once in the whole suite, waiting for the applier to fail. The power loss halves
the last relay log, and no transaction remained in it. MySQL's error log shows that its sanitization then removed that file, went on to the
damaged one, and truncated it at the damage. The test had waited for 20 successes of the load, which can have committed before the rotation. It now also
commits a write of its own, and waits until the file has doubled. The faults and assertions are the same. No scenario causes that truncation on purpose.

## Two tests that failed with 24 workers

| Test | Cause | Change |
|---|---|---|
| An exposure while the agent was stopped | It compared the exposure with a later report, which held one more heartbeat. That heartbeat followed the restored settings. | It compares with the engine's set from before the agent's start, which has every write without acks. |
| The controller's memory | It grew by 194 blocks, against a limit of 160. Ten more runs gave -191 to 8, and no line of ackctl grew with the resizes. The noise was as large as the limit, so it could hide a leak too. Its source is not known. | Three times the resizes, with the same limit of one block for each. |

## A second review of the checks that changed after a failure

A model that wrote none of these changes read them. It ran a mutant only where the row says so.

| Change | Verdict |
|---|---|
| The delta test raises `answer_timeout` (b71ea0e) | Its byte limit is stricter, but it no longer covers production's 1 s. A late relay costs bytes, never data. `test_bases.py` bounds the link's bytes at the default timeout, and `test_clone_codec.py` tests the expiry. Kept. |
| The memory test's limit tripled | So did its resizes, so a leak per resize is found as before: a mutant that keeps each report grew by 6,487 blocks, for a limit of 480. A one-time growth may be three times as large. Kept. |
| The independent check accepts a halted restart (7dd0dd6) | **Less strict.** It believed the product's message "may have lost power" after any random fault. It now requires a power loss that the run has injected into that copy. Counting error 1184 as a refusal is stricter. |
| A batch test waits for the reply to `COMMIT` (6dcc916) | The old test required durability of an unsynced copy, which rule 14 does not promise. Another test covers a crash in each phase of the commit. Kept. |
| `test_queue_behind_a_proxy_is_found` is deleted | Its feature is gone, and `docs/clones.md` states the limit. |
| Seed 400146170 | The model changed, not its check. `test_demotion.py` shows on the real agent that a refused demotion leaves the gate open, and a forced one ends the waiting write. Kept. |
| Seed 1517079864 | It excuses a block, never a loss, and only after two injected faults at K=1. Kept. |
| The batch scenario passes a build that skips stored statements, if only the worker is killed | That scenario is unchanged. The suite catches the same build: `test_batch_is_atomic_after_a_crash_in_each_phase_of_its_commit` failed with it on 8.4 and 9.x. |
| A subnet for each independent fleet (c51fbca) | No fault or assertion changed. `test_local_commands.py` still covers the first `local up`. Kept. |

## Changes since 0.4.0

The same model read every removed or changed line of the tests, the model and `docs/safety.md` after 82f6450.

| Test | Finding | Change |
|---|---|---|
| The table of errant sets | It moved to an unattached replica, and so no longer covered an attached one's own GTIDs. | A test of that case. |
| The deletion of a released cluster | It made an agent unreachable, but asserted no wait for it. | It asserts the wait. |
| Table shapes that left the batches' allow list | They were compared only with another replica. | Their rows are compared with the primary's again. |
| The model's operator permits the deletion of an unexamined copy | It did so whenever the product asked. | Without an accepted data loss, that is a violation. |
| Ackers that exit without their agent; an adopted primary that is killed with its agent | They expect a block where they expected a promotion. That is the fixes' cost in availability. The checks of acknowledged writes are the same, and other tests keep the promotion with an agent. | None |
| The model excuses a block after an unobserved exit | It still needs more than K failures. It reads the product's `is_outdated`, which `test_log_continuity.py` checks in both directions. | None |
| Three filter tests clear `init_replica`; the unobserved rollback pauses the agent | Each passes a new protection to reach its old assertions. That protection has its own test. | None |
| A damaged state file, a read-only primary's lease, the preparation of a promotion, redaction, mass failures, `cancel`, a reverted rollout, recovered records, format versions | They assert the new behavior as exactly as the old. | None |
| Rule 17 deletes a cluster whose silent members are on retired hosts; rule 11 names what a rollback needs | The first needs two orders of an operator. The second narrows the text, for availability only. | None |
