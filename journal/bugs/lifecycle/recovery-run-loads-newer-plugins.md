# The recovery run of an adopted server loaded the new release's plugins

**Found by** an independent test of the operator's tools (a model).

**How it showed.** With `--plugin-dir` under a link that had moved to 9.6, the 8.4 program aborted at each attempt to recover a crash.

**Cause.** The recovery run replaced only `basedir`.

**Fix.** If `plugin_dir` leads to the new release's own directory, the recovery run gets that of the crashed release, as an argument or in the links of an encrypted server. Any other directory stays, because it can have the user's plugins.

**Cost.** None.

**Test.** `test_crashed_release_recovers_with_its_own_plugins` in `tests/conformance/test_mysql_adopted_upgrade.py`
