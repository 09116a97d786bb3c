# A finished clone was discarded during the check of its pages

**Found by** two failures of `test_clone_that_finishes_without_its_agent_is_kept_as_the_only_second_copy[mysql]`.

**Wrong guess.** That the copy had not ended within the agent's absence. The test gained a wait for the recipient's exit, and failed again.

**Cause.** During the new page check the agent reports a clone that is not yet in recovery. With its order withdrawn, the planner took that for an unfinished copy, and discarded the only second one.

**Fix.** A clone in its page check counts as usable. **Cost.** None.
