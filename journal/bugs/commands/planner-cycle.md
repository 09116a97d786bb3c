# A cycle in the planning of a shrink stopped every step

**Found by** an independent test of the commands (a model).

**Symptom.** After a shrink during `replace --to-host` of every replica, each pass ended with an error and stored nothing.
One replica's crash then stopped writes, and the passes delayed other clusters.

**Cause.** The shrink discarded a successor, and the open request added it again. Any exception dropped all steps of the pass.

**Fix.** A successor on a requested host is not surplus until its predecessor leaves. After an exception or a cycle, the
pass is repeated with only the operations that writes depend on, and the cluster is `blocked` (`planning_restricted`).
A cycle is found by the count of one type of step, about 100 for a small cluster, instead of after 1,000 steps.

**Cost.** Such a shrink finishes every requested clone before it removes one.

**Test.** `tests/protocol/test_planner_failures.py`.
