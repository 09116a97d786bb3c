# A CALL whose thread woke late got error 1290 after its commit

**Found by** a developer (a model), through a random failure of `test_call_of_one_transaction_keeps_its_session` on an overloaded machine.

**Symptom.** In 1 of about 730 repetitions, a demotion ended sessions that it had seen as blocked, although their `CALL`s had since completed.
With one thread held by strace, a `CALL` with a privileged definer committed and then got error 1290 in 3 of 3 runs.

**Cause.** The demotion sets `read_only` and then `super_read_only`, and [examines the blocked `CALL`s](refused-call-has-committed.md) for each.
A thread that the first assignment has blocked keeps that state until it is scheduled, although its lock has been granted. The second examination
took it for blocked.

**Fix.** Each assignment begins only when no thread shows that state.

**Cost.** One more query for each assignment, on a server that has run a `CALL`.

**Test.** `test_call_that_wakes_late_between_the_two_assignments_is_not_refused`.
