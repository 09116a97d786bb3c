# Accepted options broke the next failover

**Found by** an independent test of security, and one of the operator's tools (a model).

**Symptom.** `apply` accepted `loose_ssl_cert` without `ssl_ca`, an RSA-only `ssl_cipher` under TLS 1.2, `performance_schema_instrument = "wait/%=OFF"` and a shared `innodb_temp_tablespaces_dir`. The first two stopped replication, the third hid a backup that blocked a promotion, and the last crashed the other server on the host.

**Cause.** The validation compared names only, and the TLS rule ignored prefixes.

**Fix.** `apply` and `adopt` refuse these values. From a reading of `mysqld --verbose --help` for 8.4 and 9.6 they also refuse, without a reproduction, the other consumers and sizes that the agent reads, TLS versions and suites that no member could use, `max_prepared_stmt_count = 0`, mandatory compression, `no-threads`, and options that end a start. The agent starts a stored spec without the refused value, except for TLS restrictions and relative TLS paths, which it keeps. A resize or rollout validates a stored spec by the earlier rules, so it still works.

**Cost.** A fleet file with such a value must drop it. Temporary tablespaces cannot have their own volume. An instrument that a DBA disables at run time is still not detected.

**Tests.** `test_value_is_refused_unless_it_is_stored_already`, and `tests/conformance/test_mysql_policies.py`.
