# Servers that 0.4.0 adopted ignored their linked path

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After the link had moved to 9.6, `restart --wait` exited with 0, and every member still ran 8.4.

**Cause.** 0.4.0 stored the link's target as the server's program.

**Fix.** When the agent connects to a server that was started through a link to the stored program, it stores the link. Each start reads the stored program again.

**Cost.** The link is unknown if 0.4.0 has restarted the server. The operator then sets `program` in `run/adopted.json`.

**Test.** `test_link_that_an_earlier_adoption_resolved_is_restored` in `tests/conformance/test_mysql_adopted_upgrade.py`
