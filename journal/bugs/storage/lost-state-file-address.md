# A lost state file erased an instance's address

**Found by** an independent test of clones (a model).

**Symptom.** The status gave an empty address for a running primary.

**Cause.** Only `state.json` had the port.

**Fix.** Without that file, the agent reads the port from the engine's option file.

**Cost.** None.

**Tests.** `tests/agent/test_storage_faults.py`.
