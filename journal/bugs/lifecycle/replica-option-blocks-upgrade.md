# An option that only adopted replicas had kept them down after an upgrade

**Found by** an independent test of the operator's tools (a model).

**How it showed.** The replicas had `replica_parallel_type`, which 9.6 lacks. They exited at each start, although no spec or option file had the option.

**Cause.** A replica keeps its own option until the declared value changes, and a spec cannot remove what it does not have.

**Fix.** The adoption stores such an option with the prefix `loose_`, so a release that lacks it ignores it.

**Cost.** Earlier adoptions keep the plain name, because a new one would show as a pending restart. Declaring the option with `loose_` in the spec replaces it.

**Test.** `test_option_that_only_a_replica_has_is_ignored_by_a_release_that_lacks_it` in `tests/takeover/test_options.py`
