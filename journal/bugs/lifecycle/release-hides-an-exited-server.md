# `release --wait` succeeded although the primary had exited

**Found by** an independent test of the operator's tools (a model), in 4 of 4 runs on MySQL 8.4.

**Symptom.** The primary was killed between the final step of the release and its handover. The command exited with 0, no write succeeded, and nothing restarted the server.

**Cause.** An agent confirms the release of a server that has exited, and the command checked only the cluster's state.

**Fix.** Each confirmation follows a new probe of the server. If one has failed, the command exits with 1 and names the instance and the event with its start command.
The agent does not start the server, because the release is final: no controller would check that its log is complete, or fail over.

**Cost.** The operator starts that server, as after any later exit.

**Test.** `test_release_fails_if_a_server_has_exited_before_its_handover` in `tests/cli/test_outcomes.py`.
