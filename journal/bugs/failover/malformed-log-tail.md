# A malformed event kept a deposed primary down

**Found by** an independent test of the core (a model).

**Symptom.** With a truncated GTID event at the end of its log, the instance neither rejoined nor was rebuilt.

**Cause.** The scan of the tail raised `struct.error`, which failed every start.

**Fix.** It is an `EngineError`, so the cut is refused and the server recovers.

**Cost.** That instance is cloned again.

**Tests.** `tests/conformance/test_mysql_stray_files.py`.
