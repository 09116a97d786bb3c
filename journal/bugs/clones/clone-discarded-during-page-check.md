# A finished clone was discarded during the check of its pages

**Found by** two failures of `test_clone_that_finishes_without_its_agent_is_kept_as_the_only_second_copy[mysql]`.

**Wrong guess.** That the copy had not ended within the agent's absence. The test gained a wait for the recipient's exit, and failed again.

**Cause.** During the new page check the agent reports a clone that is not yet in recovery. With its order withdrawn, the planner took that for an unfinished copy, and discarded the only second one.

**First fix.** A clone whose activity read `page check` counted as usable. That missed three moments. An agent adds the withdrawal's `accepted_version` to its
last report before it acts, and the copy can finish in between. An agent that fails in the check reports no activity. A process can answer, and exit or hang before a controller has registered it.

**Fix.** A recipient counts as usable until its agent reports that the attempt is discarded or has failed. The agent stores that phase, so it survives a restart.

**Cost.** Without K ackers, a discard waits for one more report.

**Test.** `tests/protocol/test_discard.py`. The model's clones can now finish after their withdrawal.
