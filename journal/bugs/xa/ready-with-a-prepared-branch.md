# A cluster was `ready` while its former primary refused clients

**Found by** an independent test of deletions and their cancellation (a model).

**How it showed.** A former primary with a prepared XA branch refused logins with error 3032, as it must. The status
showed it as `serving`, with a warning, and the cluster as `ready`.

**Cause.** The closed gate is part of that replica's confirmed role, and its report had the cause only as a warning's text.

**Fix.** The report has `own_branch_count`. The replica is `withheld`, and the cluster is `degraded` with the code
`xa_transactions_unresolved`. The planner gives that reason only when nothing else is left, so it delays no step.
Such a replica also no longer counts as the fresher one for which a lagging replica is drained.

**Cost.** `ackctl wait` waits until the branches are resolved. `--wait` does not, as with lag, because the operator may
resolve them only after the command. It returns up to 1 s later if they remain.

**Test.** `tests/protocol/test_prepared_branches.py`, and `tests/scenarios/test_mysql_xa_commits.py`, which had waited
for `ready` in this very state.
