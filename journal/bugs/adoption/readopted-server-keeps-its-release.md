# Servers that were released and adopted again could not be upgraded

**Found by** an independent test of the operator's tools (a model).

**How it showed.** An encrypted server exited at each start after its own path had been linked to 9.6. An unencrypted one had no link to move.

**Cause.** The adoption stored ackctl's earlier values as the operator's: the former instance's links to the plugins of 8.4, and the target of `mysqld_path`.

**Fix.** A `plugin_dir` in a former instance's links is replaced at each start with the plugins of the program that starts. An unencrypted server that an agent created follows `mysqld_path` again, if it runs that program at its adoption.

**Regression.** A test of this fix (a model) found that the replacement dropped the user's own libraries, so a trigger with a loadable function failed every write after a restart. Files that the new directory lacks are now linked too.

**Cost.** An encrypted server's own path remains the former instance's `run/installation/bin/mysqld`, because the manifest beside it locates the keys that the first start imports. The operator must move that link.

**Test.** `tests/conformance/test_mysql_adopted_upgrade.py`
