# A repeated idempotency key lowered a newer cluster's floor, or failed

**Found by** an independent test of the commands (a model).

**How it showed.** A repeated `resize 'pay*' --ack-floor 1` changed a cluster that was created in between. A repeated
`retire`, and a repeated `--ready-by +6h`, were refused.

**Cause.** Results were stored by cluster, so a new match looked like the rest of an interrupted request. `retire` looked the
host up before the stored result. The CLI turned a relative time into a new absolute one in each run.

**Fix.** The selected names are stored before the first change, and later attempts keep to them. `retire` checks the host in
its edit. The controller resolves relative times.

**Cost.** One more read and transaction for a pattern or label. Relative times need an upgraded controller.
A key that 0.4.0 has stored has no selection, so its repetition is refused if it would change a further cluster.

**Test.** `tests/rollouts/test_repeated_commands.py`, `tests/cli/test_outcomes.py`
