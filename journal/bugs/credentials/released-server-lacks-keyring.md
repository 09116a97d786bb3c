# Released servers started without their keys

**Found by** an independent test of the operator's tools (a model).

**Symptom.** With encryption pending at the release, the reported command aborted. Adopted servers started on a shared keyring file that had lost their keys.

**Cause.** Only the agent's own starts prepared the instance's keyring.

**Fix.** The handover prepares it for a server that has none. That would be wrong for a server that still runs on the installation's file: a key that it creates after the release would never reach its own keyring. The release is therefore blocked until such servers have restarted, which also stops the set-up of that reproduction. The first version also blocked a server on the keyring of its earlier release, which no other server shares.

**Cost.** One rolling restart before the release of an adopted cluster with a keyring file.

**Tests.** `tests/conformance/test_mysql_released_start.py`, `test_release_needs_each_server_on_its_own_keyring`, and the last in `tests/takeover/test_completion.py`.
