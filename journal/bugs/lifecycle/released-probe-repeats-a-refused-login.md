# A released instance logged in with its old password forever

**Found by** an independent test of the operator's tools (a model).

**How it showed.** After a release and a second adoption, `connection_control` delayed the new instance's login by about 19 s. A restart of the agent then caused a failover.

**Cause.** The released instance probed the server each second, with an account whose password the adoption had changed.

**Fix.** The probe does not repeat a login that the server has refused.

**Cost.** After one refusal, the released instance's health checks fail until its agent restarts.

**Test.** `tests/conformance/test_mysql_released_probe.py`
