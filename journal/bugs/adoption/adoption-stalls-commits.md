# An adoption without a blocker stalled every commit, or stopped half-way

**Found by** an independent test of security, and one of suspected losses (a model).

**Symptom.** Commits waited for minutes if the primary had fallen back to async, if a released cluster's replicas used another account, or if an agent died in `move_replica`. `replica_preserve_commit_order = OFF` and relative TLS paths failed a step at every repetition.

**Cause.** `prepare` made commits wait without ackers, and then rotated the log behind them. A released cluster was recognized only by its channels' accounts, so its IDs were changed and accounts with old passwords were kept. A stopped receiver was a blocker even if the adoption had stopped it. The last two conditions were checked only by the steps.

**Fix.** A primary with fewer than K ackers keeps its fallback until every replica has moved and a barrier has passed. A blocker was tried first, but it once refused a test's cluster just after a restart of its replica. `prepare` rotates the log only at its first attempt and with K ackers, and a repeated adoption passes its first barrier after the last move. Counting the ackers alone failed in 6 of 6 runs, because the dump thread of a stopped receiver stays until its next heartbeat. Instance numbers skip every reserved server ID, and a released server loses the replica accounts that the adoption will use. A repeated adoption keeps its recorded primary and accepts stopped receivers. The two options are blockers.

**Cost.** An operator must turn on `replica_preserve_commit_order` before the adoption. If an agent dies while it moves a needed acker, commits still wait until the command is repeated.

**Tests.** The first three in `tests/takeover/test_completion.py`.
