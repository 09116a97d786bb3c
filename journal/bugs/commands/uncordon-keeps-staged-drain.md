# A staged drain continued after `uncordon`

**Found by** an independent test of the commands (a model).

**How it showed.** The clone finished, and the primary on the uncordoned host was switched over and removed.

**Cause.** A rollout drains by requesting replacements, which looked like an operator's own.

**Fix.** They are marked, and `uncordon` withdraws them. The rollout's commit compares the host's revision, so none follows
the `uncordon`.

**Cost.** A replacement that an older controller has requested has no mark, and needs `cancel`.

**Test.** `tests/rollouts/test_repeated_commands.py`
