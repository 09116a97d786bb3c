# Deleting an adopted cluster erased other clusters

**Found by** an independent test of adoption (a model).

**Symptom.** The agent's state directory was inside an adopted `datadir`. `delete` erased every instance on those hosts.

**Cause.** The agent emptied the linked directory without looking at what else was in it.

**Fix.** An adoption is blocked if `datadir` contains the agent's state, keys or credentials, or a directory of another instance. A deletion skips those paths, which
also covers earlier adoptions and log directories that are declared later.

**Cost.** Such a layout must be changed before an adoption.

**Tests.** `tests/agent/test_storage_faults.py`, `tests/takeover/test_unsafe_layouts.py`.
